package dev.throng.gateway.stream;

import dev.throng.protocol.codec.ByteWriter;
import dev.throng.protocol.node.NodeEnvironment;
import dev.throng.protocol.node.PublishedEntity;
import dev.throng.protocol.node.RegionStreams;
import dev.throng.protocol.node.RunningClock;
import dev.throng.protocol.node.Service;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;

/** Publishes the frames of a node's region replicas to the gateways that subscribe to them. */
public final class StreamPublisher implements RegionStreams {
    private static final long EXPIRY_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(500);

    /** Times leases and retention. The times that gateways are told come from the node's own clock. */
    final RunningClock runningClock;

    final FrameEncoder encoder = new FrameEncoder();
    final FrameCutter cutter = new FrameCutter();

    private final NodeEnvironment environment;
    private final Map<Integer, RegionStream> streams = new LinkedHashMap<>();
    private final ByteWriter replyWriter = new ByteWriter();
    private long nextExpiryNs;
    private long tickTimeNs;

    public StreamPublisher(NodeEnvironment environment) {
        this.environment = environment;
        runningClock = new RunningClock(environment.clock());
        nextExpiryNs = nanoTime();
        tickTimeNs = nanoTime();
    }

    @Override
    public Stream openStream(int regionId, Collection<? extends PublishedEntity> entities) {
        var stream = new RegionStream(regionId, entities, this);
        streams.put(regionId, stream);
        return stream;
    }

    @Override
    public void onTick(long newTickTimeNs) {
        tickTimeNs = newTickTimeNs;
    }

    @Override
    public void onMessage(int senderNodeId, Service service, byte[] message) {
        StreamRequest request = StreamRequest.CODEC.decode(message);
        RegionStream stream = streams.get(request.regionId());
        if (stream != null) {
            stream.onRequest(senderNodeId, request);
        }
    }

    @Override
    public long poll() {
        long nowNs = nanoTime();
        if (nowNs - nextExpiryNs >= 0) {
            long runningNs = runningClock.nanoTime();
            streams.values().forEach(stream -> stream.expireState(runningNs));
            nextExpiryNs = nowNs + EXPIRY_INTERVAL_NS;
        }
        return nextExpiryNs;
    }

    long nanoTime() {
        return environment.clock().nanoTime();
    }

    long createSequence() {
        return environment.random().nextInt();
    }

    long getTickTimeNs() {
        return tickTimeNs;
    }

    void sendReply(int gatewayId, StreamReply reply) {
        replyWriter.clear();
        StreamReply.CODEC.write(replyWriter, reply);
        environment.transport().send(gatewayId, Service.MIRROR, replyWriter.toByteArray());
    }

    void flushReplies() {
        environment.transport().flush();
    }

    void removeStream(int regionId, RegionStream stream) {
        streams.remove(regionId, stream);
    }
}
