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
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.agrona.collections.Int2ObjectHashMap;
import org.agrona.collections.Long2LongHashMap;
import org.agrona.collections.Long2ObjectHashMap;

/**
 * Relays voice frames to a group's {@link VoiceLog} here, and to the other gateways that have members, in one batch per gateway and tick. It
 * learns those from the group's {@link RendezvousHosts}. Recent frames are replayed to a session or gateway that has just
 * appeared, which covers the moment in which a migrating member is known nowhere.
 */
final class VoiceRelay {
    private static final long REPLAY_WINDOW_NS = 3 * Limits.TICK_NS;

    /** Batches leave this long before the tick, and so arrive before its view frames are built. */
    private static final long LEAD_NS = TimeUnit.MILLISECONDS.toNanos(2);

    private record HeldFrames(long releaseNs, List<VoiceFrame> frames) {}

    private static final class Group {
        final VoiceLog log = new VoiceLog();
        final Long2LongHashMap peerExpiriesNs = new Long2LongHashMap(Long.MIN_VALUE);
        int memberCount;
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

    /** Passes {@code member} the group's log. With {@code replay}, the member starts at the recent frames. */
    void addMember(long groupId, SessionVoice member, boolean replay) {
        Group group = getGroup(groupId);
        if (++group.memberCount == 1) {
            queuePresence(groupId);
        }
        member.startListening(
                groupId,
                group.log,
                replay ? findReplayStart(group, environment.clock().nanoTime()) : group.log.getEndSequence());
    }

    void removeMember(long groupId) {
        getGroup(groupId).memberCount--;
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
        long nowNs = environment.clock().nanoTime();
        for (var reader = new ByteReader(batch.frames()); reader.hasRemaining(); ) {
            VoiceFrame frame = VoiceFrame.read(reader);
            getGroup(frame.groupId()).log.addFrame(frame, false, nowNs);
        }
    }

    /** Adds peers. They are removed only by expiry, because a new rendezvous starts with a partial list. */
    void onPlacement(PeerMessage.Placement placement) {
        long nowNs = environment.clock().nanoTime();
        Group group = getGroup(placement.groupId());
        for (int gatewayId : placement.nodeIds()) {
            if (gatewayId != environment.nodeId()
                    && group.peerExpiriesNs.put(gatewayId, nowNs + GroupRendezvous.EXPIRY_NS)
                            == group.peerExpiriesNs.missingValue()) {
                for (long sequence = findReplayStart(group, nowNs); sequence < group.log.getEndSequence(); sequence++) {
                    if (group.log.findEntry(sequence) instanceof VoiceLog.Entry recent && recent.local()) {
                        queueFrame(gatewayId, recent.frame());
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
            group.peerExpiriesNs.values().removeIfLong(expiryNs -> nowNs >= expiryNs);
            return group.log.tryReleaseFrames(nowNs) && group.memberCount == 0;
        });
        groups.forEachLong((groupId, group) -> {
            if (group.memberCount > 0) {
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
        group.log.addFrame(frame, true, environment.clock().nanoTime());
    }

    private void queueFrame(int gatewayId, VoiceFrame frame) {
        frame.write(batchesByGatewayId.computeIfAbsent(gatewayId, _ -> new ByteWriter()));
    }

    private static long findReplayStart(Group group, long nowNs) {
        return group.log.findSequenceSince(nowNs - REPLAY_WINDOW_NS);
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
