package dev.throng.server.net;

import dev.throng.protocol.link.ComponentIds;
import dev.throng.protocol.link.LinkRouter;
import dev.throng.protocol.link.Packet;
import dev.throng.protocol.link.Topology;
import dev.throng.protocol.node.Component;
import dev.throng.protocol.node.DutyCycle;
import dev.throng.protocol.node.Service;
import dev.throng.protocol.node.Transport;
import dev.throng.server.fault.NetworkPartition;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Connects one component to the {@link PeerThread}s. Any thread may use it. They share the component's {@link LinkRouter} under this
 * object's lock, which is held only to number a packet and queue a reference to it: never for a copy or a system call.
 */
public final class PeerTransport implements Transport {
    private final PeerNetwork.Context context;
    private final PeerNetwork network;
    private final int componentId;
    private final ComponentLoop loop;
    private final LinkRouter router;

    /** The threads for which a message or a packet was queued since the last {@link #flush}. */
    private final List<ComponentLoop> loopsToWake = new ArrayList<>();

    private @Nullable Topology topology;
    private @Nullable Component replicationIo;

    PeerTransport(PeerNetwork.Context context, PeerNetwork network, boolean forGateway, ComponentLoop loop) {
        this.context = context;
        this.network = network;
        this.loop = loop;
        componentId = ComponentIds.of(context.node().nodeId(), forGateway);
        router = new LinkRouter(
                componentId, loop.getClock(), new SplittableRandom(new SecureRandom().nextLong()), this::sendPacket);
    }

    /** Creates the component on its thread and starts polling it. {@code topologyFactory} names its possible relays. */
    public <T extends Component> T startComponent(Supplier<T> factory, Function<T, Topology> topologyFactory) {
        Supplier<T> routedFactory = () -> {
            T component = factory.get();
            startRouting(topologyFactory.apply(component));
            return component;
        };
        return loop.start(routedFactory, this::finishCycle);
    }

    @Override
    public synchronized void send(int nodeId, Service service, byte[] message) {
        router.send(nodeId, service, message);
    }

    @Override
    public void flush() {
        for (ComponentLoop target = takeLoopToWake(); target != null; target = takeLoopToWake()) {
            target.wakeUp();
        }
    }

    @Override
    public synchronized @Nullable Transit takeTransit(int nodeId) {
        return router.takeTransit(nodeId);
    }

    /** Polls {@code sender} on the I/O thread that writes this component's messages to and from gateways. */
    public void startOnIoThread(DutyCycle sender) {
        network.listThreads().getLast().addDutyCycle(sender);
    }

    /** Polls {@code component} on the I/O thread between worlds, and passes it {@link Service#REPLICATION}, which it must only queue. */
    public synchronized void startReplicationIo(Component component) {
        replicationIo = component;
        network.listThreads().getFirst().addDutyCycle(() -> {
            long dueNs = component.poll();
            flush();
            return dueNs;
        });
    }

    public void wakeReplicationIo() {
        network.listThreads().getFirst().getLoop().requestCycle();
    }

    public ComponentLoop getLoop() {
        return loop;
    }

    public synchronized Map<String, Long> getCounters() {
        return router.getCounters();
    }

    int getComponentId() {
        return componentId;
    }

    /** The calling I/O thread's next cycle wakes the recipient. */
    synchronized void receivePacket(int hopId, Packet packet) {
        if (!router.receivePacket(hopId, packet)) {
            return;
        }
        int senderNodeId = ComponentIds.getNodeId(packet.sourceId());
        Service service = Objects.requireNonNull(packet.service());
        if (service == Service.REPLICATION && replicationIo != null) {
            replicationIo.onMessage(senderNodeId, service, packet.payload());
        } else if (loop.tryQueueRemoteMessage(senderNodeId, service, packet.payload())) {
            requestWakeUp(loop);
        } else {
            context.counters().peerMessagesDropped.increment();
        }
    }

    private synchronized void startRouting(Topology created) {
        topology = created;
        router.setTopology(created);
        network.listThreads().stream()
                .filter(thread -> thread.servesGateways() || !ComponentIds.isGateway(componentId))
                .forEach(thread -> thread.addDutyCycle(this::pollRouter));
    }

    /** It runs on the component's thread. */
    private long finishCycle() {
        flush();
        Objects.requireNonNull(topology).refresh();
        return Long.MAX_VALUE;
    }

    /** It runs on each I/O thread that has connections of this component. */
    private long pollRouter() {
        long deadlineNs;
        synchronized (this) {
            deadlineNs = router.poll();
        }
        flush();
        return deadlineNs;
    }

    private void sendPacket(int nextHopId, Packet packet) {
        int nodeId = ComponentIds.getNodeId(nextHopId);
        if (nodeId == context.node().nodeId()) {
            PeerTransport target = network.findTransport(nextHopId);
            if (target != null) {
                target.loop.queueLocalMessage(nodeId, Objects.requireNonNull(packet.service()), packet.payload());
                requestWakeUp(target.loop);
            }
            return;
        }
        NetworkPartition partition = context.sockets().partition();
        if (partition == null || !partition.isUnreachable(nodeId)) {
            PeerThread thread = network.getThread(componentId, nextHopId);
            thread.queuePacket(componentId, nextHopId, packet);
            requestWakeUp(thread.getLoop());
        }
    }

    private void requestWakeUp(ComponentLoop target) {
        if (!loopsToWake.contains(target)) {
            loopsToWake.add(target);
        }
    }

    private synchronized @Nullable ComponentLoop takeLoopToWake() {
        return loopsToWake.isEmpty() ? null : loopsToWake.removeFirst();
    }
}
