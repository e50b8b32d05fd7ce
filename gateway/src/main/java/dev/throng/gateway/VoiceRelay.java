package dev.throng.gateway;

import static dev.throng.gateway.GatewayTiming.UNLISTED_PEER_RETENTION_NS;
import static dev.throng.gateway.GatewayTiming.VOICE_LEAD_NS;
import static dev.throng.gateway.GatewayTiming.VOICE_REPLAY_WINDOW_NS;

import dev.throng.gateway.group.GroupSubscriptions;
import dev.throng.gateway.metrics.Counter;
import dev.throng.gateway.metrics.Counters;
import dev.throng.gateway.mirror.TickPhase;
import dev.throng.protocol.codec.ByteReader;
import dev.throng.protocol.codec.ByteWriter;
import dev.throng.protocol.game.Limits;
import dev.throng.protocol.node.Directory;
import dev.throng.protocol.node.GroupUpdate;
import dev.throng.protocol.node.NodeEnvironment;
import dev.throng.protocol.node.RunningClock;
import dev.throng.protocol.node.Service;
import dev.throng.protocol.node.WorldNotice;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.agrona.collections.Int2ObjectHashMap;
import org.agrona.collections.Long2LongHashMap;
import org.agrona.collections.Long2ObjectHashMap;

/**
 * Relays voice frames to a group's {@link VoiceLog} here, and to the other gateways that have members, in one batch per gateway and tick. It
 * learns those from the group's home shard. Recent frames are replayed to a session or gateway that has just
 * appeared, which covers the moment in which a migrating member is known nowhere.
 */
final class VoiceRelay {

    /** Holds a group's subscription past its last member, so the gateway that a speaker has left learns where to replay them. */
    private static final Consumer<GroupUpdate> SUBSCRIBER = _ -> {};

    private record HeldFrames(long releaseNs, List<VoiceFrame> frames) {}

    private static final class Group {
        final VoiceLog log = new VoiceLog();
        final Long2LongHashMap peerExpiriesNs = new Long2LongHashMap(Long.MIN_VALUE);
        int memberCount;

        /** Until then, a frame of the member that left last can be replayed. */
        long replayEndNs = Long.MIN_VALUE;
    }

    private final NodeEnvironment environment;

    /** Dates the frames and the peers, so that a step of the clock releases no frame before its listeners have had it. */
    private final RunningClock runningClock;

    private final Directory directory;
    private final GroupSubscriptions subscriptions;
    private final Counters counters;
    private final Long2ObjectHashMap<Group> groups = new Long2ObjectHashMap<>();
    private final Long2ObjectHashMap<HeldFrames> heldFramesBySpeakerId = new Long2ObjectHashMap<>();
    private final Int2ObjectHashMap<ByteWriter> batchesByGatewayId = new Int2ObjectHashMap<>();
    private long batchDueNs = Long.MIN_VALUE;

    VoiceRelay(NodeEnvironment environment, Directory directory, GroupSubscriptions subscriptions, Counters counters) {
        this.subscriptions = subscriptions;
        this.environment = environment;
        runningClock = new RunningClock(environment.clock());
        this.directory = directory;
        this.counters = counters;
    }

    /** Passes {@code member} the group's log. With {@code replay}, the member starts at the recent frames. */
    void addMember(long groupId, SessionVoice member, boolean replay) {
        Group group = getGroup(groupId);
        if (++group.memberCount == 1) {
            subscriptions.readStream(groupId, GroupSubscriptions.HEAD, SUBSCRIBER);
        }
        member.startListening(
                groupId,
                group.log,
                replay ? findReplayStart(group, runningClock.nanoTime()) : group.log.getEndSequence());
    }

    void removeMember(long groupId) {
        Group group = getGroup(groupId);
        group.memberCount--;
        group.replayEndNs = runningClock.nanoTime() + 2 * VOICE_REPLAY_WINDOW_NS;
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

    /** {@code batch} has the records of {@link VoiceFrame#write}. */
    void onBatch(byte[] batch) {
        long nowNs = runningClock.nanoTime();
        for (var reader = new ByteReader(batch); reader.hasRemaining(); ) {
            VoiceFrame frame = VoiceFrame.read(reader);
            getGroup(frame.groupId()).log.addFrame(frame, false, nowNs);
        }
    }

    /** Replaces the group's peers. One that is no longer listed is kept for a time, since a new home leader starts with a partial list. */
    void setGateways(WorldNotice.GroupGateways gateways) {
        long nowNs = runningClock.nanoTime();
        Group group = groups.get(gateways.groupId());
        if (group == null) {
            return;
        }
        group.peerExpiriesNs.replaceAllLong((_, expiryNs) -> Math.min(expiryNs, nowNs + UNLISTED_PEER_RETENTION_NS));
        for (int gatewayId : gateways.gatewayNodeIds()) {
            if (gatewayId != environment.nodeId()
                    && group.peerExpiriesNs.put(gatewayId, Long.MAX_VALUE) == group.peerExpiriesNs.missingValue()) {
                for (long sequence = findReplayStart(group, nowNs); sequence < group.log.getEndSequence(); sequence++) {
                    if (group.log.findEntry(sequence) instanceof VoiceLog.Entry recent && recent.local()) {
                        queueFrame(gatewayId, recent.frame());
                    }
                }
            }
        }
    }

    /** Expires old state. Call it once a second. */
    void refresh() {
        long nowNs = runningClock.nanoTime();
        batchesByGatewayId
                .keySet()
                .removeIfInt(gatewayId ->
                        batchesByGatewayId.get(gatewayId).size() == 0 && !directory.isGatewayLive(gatewayId));
        groups.entrySet().removeIf(entry -> {
            Group group = entry.getValue();
            group.peerExpiriesNs.values().removeIfLong(expiryNs -> nowNs >= expiryNs);
            boolean unused = group.memberCount == 0 && nowNs >= group.replayEndNs;
            if (unused) {
                subscriptions.removeReader(entry.getKey(), SUBSCRIBER);
            }
            return group.log.tryReleaseFrames(nowNs) && unused;
        });
    }

    /** Sends what is due, and returns when to call again. {@code tickTimeNs} is the time of any tick. */
    long poll(long nowNs, long tickTimeNs) {
        runningClock.nanoTime();
        if (nowNs >= batchDueNs) {
            // tickTimeNs varies with the region that was heard last, which must not cause a second batch in this tick.
            batchDueNs = TickPhase.findNextTimeNs(tickTimeNs - VOICE_LEAD_NS, nowNs + Limits.TICK_NS / 2);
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
            environment.transport().send(gatewayId, Service.SESSION, batch.toByteArray());
            counters.increment(Counter.VOICE_BATCHES);
            batch.clear();
        }
    }

    private void relayLocalFrame(VoiceFrame frame) {
        Group group = getGroup(frame.groupId());
        group.peerExpiriesNs.forEachLong((gatewayId, _) -> queueFrame((int) gatewayId, frame));
        group.log.addFrame(frame, true, runningClock.nanoTime());
    }

    private void queueFrame(int gatewayId, VoiceFrame frame) {
        frame.write(batchesByGatewayId.computeIfAbsent(gatewayId, _ -> new ByteWriter()));
    }

    private static long findReplayStart(Group group, long nowNs) {
        return group.log.findSequenceSince(nowNs - VOICE_REPLAY_WINDOW_NS);
    }

    private Group getGroup(long groupId) {
        return groups.computeIfAbsent(groupId, _ -> new Group());
    }
}
