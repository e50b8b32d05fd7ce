package dev.throng.server.net;

import dev.throng.protocol.game.Limits;
import dev.throng.protocol.node.Service;
import dev.throng.protocol.node.Transport;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.agrona.collections.Int2ObjectHashMap;

/** The {@link Transport} of one component. Only that component's thread may use it. */
public final class PeerTransport implements Transport {
    private static final long IDLE_TIMEOUT_NS = TimeUnit.SECONDS.toNanos(60);

    private final PeerNetwork.Context context;
    private final boolean fromGateway;
    private final ComponentLoop worldLoop;
    private final ComponentLoop gatewayLoop;
    private final Int2ObjectHashMap<PeerLink> links = new Int2ObjectHashMap<>();
    private final List<PeerLink> unflushedLinks = new ArrayList<>();
    private long idleCheckNs = System.nanoTime();

    PeerTransport(
            PeerNetwork.Context context, boolean fromGateway, ComponentLoop worldLoop, ComponentLoop gatewayLoop) {
        this.context = context;
        this.fromGateway = fromGateway;
        this.worldLoop = worldLoop;
        this.gatewayLoop = gatewayLoop;
    }

    @Override
    public void send(int nodeId, Service service, byte[] message) {
        Limits.requireRange("messageBytes", message.length, 0, MAX_MESSAGE_BYTES);
        boolean toGateway = service.isGatewayService();
        if (nodeId == context.node().nodeId()) {
            getLoop(toGateway).enqueue(nodeId, service, message);
            return;
        }
        int key = nodeId * 2 + (toGateway ? 1 : 0);
        PeerLink link = links.get(key);
        if (link == null) {
            link = new PeerLink(context, getLoop(fromGateway).getEventLoop(), fromGateway, nodeId, toGateway);
            links.put(key, link);
        }
        if (link.append(service, message)) {
            unflushedLinks.add(link);
        }
    }

    /** Writes each link's messages with one system call. */
    public void flush() {
        for (int index = 0; index < unflushedLinks.size(); index++) {
            unflushedLinks.get(index).flush();
        }
        unflushedLinks.clear();
        long nowNs = System.nanoTime();
        if (nowNs - idleCheckNs > IDLE_TIMEOUT_NS) {
            idleCheckNs = nowNs;
            links.values().forEach(PeerLink::closeIfUnused);
        }
    }

    private ComponentLoop getLoop(boolean gateway) {
        return gateway ? gatewayLoop : worldLoop;
    }
}
