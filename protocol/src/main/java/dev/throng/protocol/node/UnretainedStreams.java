package dev.throng.protocol.node;

import java.util.Collection;
import java.util.List;

/** Streams that pass each frame to a listener and retain none, for a world that runs without gateways. */
public final class UnretainedStreams implements RegionStreams {
    /** Takes the arguments of {@link RegionStreams.Stream#publishFrame}. */
    public interface FrameListener {
        void onFrame(long frameNumber, int ownerNodeId, Iterable<? extends PublishedEntity> changedEntities);
    }

    /** Takes the arguments of {@link RegionStreams#openStream}. */
    public interface ListenerFactory {
        FrameListener createListener(int regionId, Collection<? extends PublishedEntity> entities);
    }

    private final ListenerFactory factory;

    public UnretainedStreams(ListenerFactory factory) {
        this.factory = factory;
    }

    @Override
    public Stream openStream(int regionId, Collection<? extends PublishedEntity> entities) {
        FrameListener listener = factory.createListener(regionId, entities);
        return new Stream() {
            @Override
            public void publishFrame(
                    long frameNumber, int ownerNodeId, Iterable<? extends PublishedEntity> changedEntities) {
                listener.onFrame(frameNumber, ownerNodeId, changedEntities);
            }

            @Override
            public void setLeader(boolean leader) {}

            @Override
            public List<byte[]> exportFrames() {
                return List.of();
            }

            @Override
            public void importFrames(long frameNumber, List<byte[]> chunks) {}

            @Override
            public void close() {}
        };
    }

    @Override
    public void onTick(long tickTimeNs) {}

    @Override
    public void onMessage(int senderNodeId, Service service, byte[] message) {}

    @Override
    public long poll() {
        return Long.MAX_VALUE;
    }
}
