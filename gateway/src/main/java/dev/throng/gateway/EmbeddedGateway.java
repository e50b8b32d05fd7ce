package dev.throng.gateway;

import dev.throng.protocol.node.Clock;
import dev.throng.protocol.node.ClusterDefinition;
import dev.throng.protocol.node.Component;
import dev.throng.protocol.node.NodeDescriptor;
import dev.throng.protocol.node.NodeEnvironment;
import dev.throng.protocol.node.Service;

/** A {@link Gateway} and one {@link SessionWorker} on one thread, as a node runs them. */
public final class EmbeddedGateway implements Component {
    private final Clock clock;
    private final Gateway gateway;
    private final SessionWorker worker;
    private boolean gatewayWoken;
    private boolean workerWoken;

    public EmbeddedGateway(
            NodeEnvironment environment,
            NodeDescriptor node,
            ClusterDefinition cluster,
            TokenVerifier verifier,
            GatewayOptions options) {
        clock = environment.clock();
        gateway = new Gateway(environment, node, cluster, verifier, options, () -> gatewayWoken = true, true);
        worker = gateway.addWorker(() -> workerWoken = true);
    }

    public Gateway getGateway() {
        return gateway;
    }

    /** See {@link SessionWorker#acceptConnection}. */
    public ClientConnection.Handler acceptConnection(ClientConnection connection) {
        return worker.acceptConnection(connection);
    }

    public TicketAcceptor createTicketAcceptor() {
        return worker.createTicketAcceptor(Runnable::run);
    }

    @Override
    public void onMessage(int senderNodeId, Service service, byte[] message) {
        gateway.onMessage(senderNodeId, service, message);
    }

    @Override
    public void onFlushed() {
        worker.onFlushed();
    }

    @Override
    public long poll() {
        // Inputs go first, since they have a tick to meet.
        long inputsDueNs = gateway.getInputSender().poll();
        gatewayWoken = false;
        long gatewayDueNs = gateway.poll();
        workerWoken = false;
        long workerDueNs = worker.poll();
        if (gatewayWoken) {
            gatewayDueNs = gateway.poll();
        }
        return workerWoken ? clock.nanoTime() : Math.min(inputsDueNs, Math.min(gatewayDueNs, workerDueNs));
    }
}
