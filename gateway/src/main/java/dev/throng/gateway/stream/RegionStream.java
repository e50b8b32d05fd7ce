package dev.throng.gateway.stream;

import dev.throng.protocol.codec.ByteWriter;
import dev.throng.protocol.node.NodeEnvironment;
import dev.throng.protocol.node.PublishedEntity;
import dev.throng.protocol.node.RegionStreams;
import dev.throng.protocol.node.RunningClock;
import dev.throng.protocol.node.Service;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/** The stream of one region replica: it retains every frame, and serves gateways while the replica leads. */
final class RegionStream implements RegionStreams.Stream {

    /** The reported age of the latest frame before this replica has published one. */
    private static final long INITIAL_FRAME_AGE_NS = TimeUnit.SECONDS.toNanos(1);

    private final int regionId;
    private final Collection<? extends PublishedEntity> entities;
    private final NodeEnvironment environment;

    /** Times leases and retention. The ages that gateways are told come from the node's own clock. */
    private final RunningClock runningClock;

    private final Consumer<RegionStream> onClose;
    private final DensityReporter density;
    private final FrameLog log = new FrameLog();
    private final EncodedFrame frame = new EncodedFrame();
    private final ByteWriter writer = new ByteWriter();
    private final Map<Integer, Subscriber> subscribers = new LinkedHashMap<>();
    private boolean leader;
    private long frameTimeNs;

    RegionStream(
            int regionId,
            Collection<? extends PublishedEntity> entities,
            NodeEnvironment environment,
            RunningClock runningClock,
            Consumer<RegionStream> onClose) {
        this.regionId = regionId;
        this.entities = entities;
        this.environment = environment;
        this.runningClock = runningClock;
        this.onClose = onClose;
        this.density = new DensityReporter(regionId, entities);
        this.frameTimeNs = environment.clock().nanoTime() - INITIAL_FRAME_AGE_NS;
    }

    @Override
    public void publishFrame(long frameNumber, int ownerNodeId, List<? extends PublishedEntity> changedEntities) {
        frameTimeNs = environment.clock().nanoTime();
        long runningNs = runningClock.nanoTime();
        frame.encode(changedEntities, ownerNodeId);
        density.onFrame(frameNumber, frame.handedOff, leader, runningNs);
        for (Subscriber subscriber : subscribers.values()) {
            writer.clear();
            subscriber.filterFrame(frame, changedEntities, ownerNodeId, writer);
            sendUpdate(subscriber, true, List.of(), frameTimeNs);
        }
        log.appendFrame(frame.records.toByteArray(), frame.departureOffsets, runningNs);
    }

    @Override
    public void setLeader(boolean isLeader) {
        leader = isLeader;
        if (!isLeader) {
            subscribers.clear();
        }
    }

    @Override
    public List<byte[]> exportFrames() {
        return log.exportFrames();
    }

    @Override
    public void importFrames(List<byte[]> frames) {
        subscribers.clear();
        log.importFrames(frames, runningClock.nanoTime());
    }

    @Override
    public void close() {
        onClose.accept(this);
    }

    void onRequest(int nodeId, StreamRequest request) {
        if (!leader) {
            return;
        }
        switch (request) {
            case StreamRequest.Subscribe subscribe -> onSubscribe(nodeId, subscribe);
            case StreamRequest.Unsubscribe _ -> subscribers.remove(nodeId);
            case StreamRequest.Replay replay -> send(nodeId, log.replayVersions(replay, entities));
            case StreamRequest.Summarize _ -> environment.transport().send(nodeId, Service.MIRROR, density.getReply());
        }
    }

    void expireState(long runningNs) {
        subscribers.values().removeIf(subscriber -> subscriber.isExpired(runningNs));
        log.expireFrames(runningNs);
        density.expireHandoffs(runningNs);
    }

    private void onSubscribe(int nodeId, StreamRequest.Subscribe request) {
        Subscriber subscriber = subscribers.get(nodeId);
        if (subscriber == null || subscriber.subscriptionId != request.subscriptionId()) {
            subscriber = new Subscriber(nodeId, request.subscriptionId());
            subscribers.put(nodeId, subscriber);
        }
        writer.clear();
        subscriber.applyRequest(request, entities, log, runningClock.nanoTime(), writer);
        sendUpdate(subscriber, false, request.releasedIds(), environment.clock().nanoTime());
    }

    private void sendUpdate(Subscriber subscriber, boolean tick, List<Long> releasedIds, long nowNs) {
        send(
                subscriber.nodeId,
                new StreamReply.Update(
                        regionId,
                        subscriber.subscriptionId,
                        subscriber.nextSequence++,
                        subscriber.requestTimeMs,
                        TimeUnit.NANOSECONDS.toMillis(nowNs),
                        TimeUnit.NANOSECONDS.toMillis(nowNs - frameTimeNs),
                        tick,
                        releasedIds,
                        writer.toByteArray()));
    }

    private void send(int nodeId, StreamReply reply) {
        environment.transport().send(nodeId, Service.MIRROR, StreamReply.CODEC.encode(reply));
    }
}
