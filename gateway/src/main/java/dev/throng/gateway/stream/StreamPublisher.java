package dev.throng.gateway.stream;

import dev.throng.protocol.node.NodeEnvironment;
import dev.throng.protocol.node.PublishedEntity;
import dev.throng.protocol.node.RegionStreams;
import dev.throng.protocol.node.Service;
import java.util.Collection;

/** Publishes the frames of a node's region replicas. */
public final class StreamPublisher implements RegionStreams {
    public StreamPublisher(NodeEnvironment environment) {}

    @Override
    public Stream openStream(int regionId, Collection<? extends PublishedEntity> entities) {
        throw new UnsupportedOperationException();
    }

    @Override
    public void onMessage(int senderNodeId, Service service, byte[] message) {}

    @Override
    public long poll() {
        throw new UnsupportedOperationException();
    }
}
