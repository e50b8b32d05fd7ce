package dev.throng.gateway;

import dev.throng.gateway.metrics.Counter;
import dev.throng.gateway.metrics.Counters;
import dev.throng.gateway.mirror.TickPhase;
import dev.throng.protocol.codec.ByteReader;
import dev.throng.protocol.codec.ByteWriter;
import dev.throng.protocol.game.Limits;
import dev.throng.protocol.node.Advertisement;
import dev.throng.protocol.node.Directory;
import dev.throng.protocol.node.NodeEnvironment;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.agrona.collections.Int2ObjectHashMap;
import org.agrona.collections.Long2LongHashMap;
import org.agrona.collections.Long2ObjectHashMap;

/**
 * Relays voice frames to a group's sessions here, and to the other gateways that have some, in one batch per gateway and tick. It
 * learns those from the group's {@link RendezvousHosts}. Recent frames are replayed to a session or gateway that has just
 * appeared, which covers the moment in which a migrating member is known nowhere.
 */
final class VoiceRelay {
    private static final long REPLAY_WINDOW_NS = 3 * Limits.TICK_NS;

    /** Batches leave this long before the tick, and so arrive before its view frames are built. */
    private static final long LEAD_NS = TimeUnit.MILLISECONDS.toNanos(2);

    private record RecentFrame(VoiceFrame frame, boolean local, long receivedNs) {}

    private record HeldFrames(long releaseNs, List<VoiceFrame> frames) {}

    private static final class Group {
        final List<SessionVoice> members = new ArrayList<>();
        final Long2LongHashMap peerExpiriesNs = new Long2LongHashMap(Long.MIN_VALUE);
        final ArrayDeque<RecentFrame> recentFrames = new ArrayDeque<>(2);

        void dropOldFrames(long nowNs) {
            while (!recentFrames.isEmpty() && nowNs - recentFrames.getFirst().receivedNs > REPLAY_WINDOW_NS) {
                recentFrames.removeFirst();
            }
        }
    }

    private final NodeEnvironment environment;
    private final Directory directory;
    private final ClusterLink link;
    private final Counters counters;
    private final Long2ObjectHashMap<Group> groups = new Long2ObjectHashMap<>();
    private final Long2ObjectHashMap<HeldFrames> heldFramesBySpeakerId = new Long2ObjectHashMap<>();
    private final Int2ObjectHashMap<ByteWriter> batchesByGatewayId = new Int2ObjectHashMap<>();
    private final Map<Integer, List<Long>> queuedPresence = new LinkedHashMap<>();
    private RendezvousHosts hosts = new RendezvousHosts(List.of());
    private long batchDueNs = Long.MIN_VALUE;

    VoiceRelay(NodeEnvironment environment, Directory directory, ClusterLink link, Counters counters) {
        this.environment = environment;
        this.directory = directory;
        this.link = link;
        this.counters = counters;
    }

    void addMember(long groupId, SessionVoice member) {
        Group group = getGroup(groupId);
        group.members.add(member);
        if (group.members.size() == 1) {
            queuePresence(groupId);
        }
    }

    void removeMember(long groupId, SessionVoice member) {
        getGroup(groupId).members.remove(member);
    }

    void replayRecentFrames(long groupId, SessionVoice member) {
        Group group = getGroup(groupId);
        group.dropOldFrames(environment.clock().nanoTime());
        group.recentFrames.forEach(recent -> member.deliverFrame(recent.frame));
    }

    /** Delays a resumed speaker's frames until its previous gateway's last batch has left, since clients drop reordered frames. */
    void holdFrames(long speakerId, long resumeNs) {
        heldFramesBySpeakerId.putIfAbsent(speakerId, new HeldFrames(resumeNs + Limits.TICK_NS, new ArrayList<>()));
    }

    /** Relays the frame of a session on this gateway. */
    void publishFrame(VoiceFrame frame) {
        HeldFrames held = heldFramesBySpeakerId.get(frame.speakerId());
        if (held == null) {
            relayLocalFrame(frame);
        } else {
            held.frames.add(frame);
        }
    }

    void onBatch(PeerMessage.VoiceBatch batch) {
        for (var reader = new ByteReader(batch.frames()); reader.hasRemaining(); ) {
            VoiceFrame frame = VoiceFrame.read(reader);
            deliverFrame(getGroup(frame.groupId()), frame, false);
        }
    }

    /** Adds peers. They are removed only by expiry, because a new rendezvous starts with a partial list. */
    void onPlacement(PeerMessage.Placement placement) {
        long nowNs = environment.clock().nanoTime();
        Group group = getGroup(placement.groupId());
        group.dropOldFrames(nowNs);
        for (int gatewayId : placement.nodeIds()) {
            if (gatewayId != environment.nodeId()
                    && group.peerExpiriesNs.put(gatewayId, nowNs + GroupRendezvous.EXPIRY_NS)
                            == group.peerExpiriesNs.missingValue()) {
                for (RecentFrame recent : group.recentFrames) {
                    if (recent.local) {
                        queueFrame(gatewayId, recent.frame);
                    }
                }
            }
        }
    }

    /** Expires old state and renews every presence. Call it once a second. */
    void refresh(long nowNs) {
        hosts = new RendezvousHosts(directory.listGateways().stream()
                .map(Advertisement.Gateway::descriptor)
                .filter(gateway -> directory.isGatewayLive(gateway.nodeId()))
                .toList());
        batchesByGatewayId
                .keySet()
                .removeIfInt(gatewayId ->
                        batchesByGatewayId.get(gatewayId).size() == 0 && !directory.isGatewayLive(gatewayId));
        groups.values().removeIf(group -> {
            group.dropOldFrames(nowNs);
            group.peerExpiriesNs.values().removeIfLong(expiryNs -> nowNs >= expiryNs);
            return group.members.isEmpty() && group.recentFrames.isEmpty();
        });
        groups.forEachLong((groupId, group) -> {
            if (!group.members.isEmpty()) {
                queuePresence(groupId);
            }
        });
    }

    /** Sends what is due, and returns when to call again. {@code tickTimeNs} is the time of any tick. */
    long poll(long nowNs, long tickTimeNs) {
        if (!queuedPresence.isEmpty()) {
            queuedPresence.forEach((hostId, groupIds) -> link.sendToPeer(hostId, new PeerMessage.Presence(groupIds)));
            queuedPresence.clear();
        }
        if (nowNs >= batchDueNs) {
            // tickTimeNs varies with the region that was heard last, which must not cause a second batch in this tick.
            batchDueNs = TickPhase.findNextTimeNs(tickTimeNs - LEAD_NS, nowNs + Limits.TICK_NS / 2);
            releaseHeldFrames(nowNs);
            batchesByGatewayId.forEachInt(this::sendBatch);
        }
        return groups.isEmpty() ? Long.MAX_VALUE : batchDueNs;
    }

    private void releaseHeldFrames(long nowNs) {
        heldFramesBySpeakerId.values().removeIf(held -> {
            if (nowNs < held.releaseNs) {
                return false;
            }
            held.frames.forEach(this::relayLocalFrame);
            return true;
        });
    }

    private void sendBatch(int gatewayId, ByteWriter batch) {
        if (batch.size() > 0) {
            link.sendToPeer(gatewayId, new PeerMessage.VoiceBatch(batch.toByteArray()));
            counters.increment(Counter.VOICE_BATCHES);
            batch.clear();
        }
    }

    private void relayLocalFrame(VoiceFrame frame) {
        Group group = getGroup(frame.groupId());
        group.peerExpiriesNs.forEachLong((gatewayId, _) -> queueFrame((int) gatewayId, frame));
        deliverFrame(group, frame, true);
    }

    private void queueFrame(int gatewayId, VoiceFrame frame) {
        frame.write(batchesByGatewayId.computeIfAbsent(gatewayId, _ -> new ByteWriter()));
    }

    private void deliverFrame(Group group, VoiceFrame frame, boolean local) {
        long nowNs = environment.clock().nanoTime();
        group.dropOldFrames(nowNs);
        group.recentFrames.add(new RecentFrame(frame, local, nowNs));
        for (SessionVoice member : group.members) {
            member.deliverFrame(frame);
        }
    }

    private void queuePresence(long groupId) {
        for (int hostId : hosts.selectHostIds(groupId)) {
            queuedPresence.computeIfAbsent(hostId, _ -> new ArrayList<>()).add(groupId);
        }
    }

    private Group getGroup(long groupId) {
        return groups.computeIfAbsent(groupId, _ -> new Group());
    }
}
