package dev.throng.gateway.view;

import dev.throng.protocol.node.Directory;
import dev.throng.protocol.node.NodeEnvironment;
import dev.throng.protocol.node.Service;
import dev.throng.protocol.node.WorldNotice;
import java.util.Map;

/** The mirror and the views of one gateway. */
public final class ViewService implements Views {
    public ViewService(NodeEnvironment environment, Directory directory) {}

    @Override
    public View openView(WorldNotice.Attached attached, byte[] cursor, Owner owner) {
        throw new UnsupportedOperationException();
    }

    @Override
    public int findRegionId(long entityId) {
        return 0;
    }

    @Override
    public void onNotice(WorldNotice notice) {}

    @Override
    public Map<String, Long> getCounters() {
        return Map.of();
    }

    @Override
    public void onMessage(int senderNodeId, Service service, byte[] message) {}

    @Override
    public long poll() {
        throw new UnsupportedOperationException();
    }
}
