package dev.throng.server;

import dev.throng.gateway.EmbeddedGateway;
import dev.throng.gateway.Gateway;
import dev.throng.gateway.GatewayOptions;
import dev.throng.gateway.SessionWorker;
import dev.throng.protocol.node.ClusterDefinition;
import dev.throng.protocol.node.DutyCycle;
import dev.throng.server.admin.NodeStatus;
import dev.throng.server.net.ComponentLoop;
import dev.throng.server.net.PeerTransport;
import dev.throng.server.net.SessionThread;
import dev.throng.world.cluster.DirectoryTopology;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicLong;

/** A gateway and its threads. In a node, the cluster thread is also the only session thread. */
record RunningGateway(
        Gateway gateway, PeerTransport transport, List<SessionThread> sessionThreads, int sessionCapacity) {
    static RunningGateway startEmbedded(
            ServerContext context, ClusterDefinition definition, PeerTransport transport, GatewayOptions options) {
        EmbeddedGateway embedded = transport.startComponent(
                () -> new EmbeddedGateway(
                        context.createEnvironment(transport),
                        context.descriptor(),
                        definition,
                        context.tokens(),
                        options),
                created -> new DirectoryTopology(created.getGateway().getDirectory(), context.clock()));
        Gateway gateway = embedded.getGateway();
        var thread = new SessionThread(
                transport.getLoop(), context.counters(), embedded::acceptConnection, gateway::getSessionCount);
        // The thread sends the batches itself, and reads its sockets before each timer.
        thread.scheduleReads(() -> Long.MAX_VALUE);
        thread.setTicketAcceptor(embedded.createTicketAcceptor());
        return new RunningGateway(gateway, transport, List.of(thread), options.sessionCapacity());
    }

    static RunningGateway startDedicated(
            ServerContext context,
            ClusterDefinition definition,
            PeerTransport transport,
            GatewayOptions options,
            int sessionThreadCount) {
        ComponentLoop clusterLoop = transport.getLoop();
        Gateway gateway = transport.startComponent(
                () -> new Gateway(
                        context.createEnvironment(transport),
                        context.descriptor(),
                        definition,
                        context.tokens(),
                        options,
                        clusterLoop::wakeUp),
                created -> new DirectoryTopology(created.getDirectory(), context.clock()));
        DutyCycle inputSender = gateway.getInputSender();
        var nextBatchNs = new AtomicLong();
        transport.startOnIoThread(() -> {
            long dueNs = inputSender.poll();
            nextBatchNs.setRelease(dueNs);
            return dueNs;
        });
        Executor tokenExecutor = Executors.newSingleThreadExecutor(
                Thread.ofPlatform().daemon().name("token").factory());
        // Its thread would otherwise inherit the CPU affinity of a session thread.
        tokenExecutor.execute(() -> {});
        List<SessionThread> threads = new ArrayList<>();
        for (int index = 0; index < sessionThreadCount; index++) {
            ComponentLoop loop = context.createLoop("session-" + index);
            SessionWorker worker =
                    clusterLoop.call(() -> gateway.addWorker(loop::wakeUp)).join();
            loop.startDutyCycle(worker);
            threads.add(new SessionThread(
                    loop,
                    context.counters(),
                    connection -> worker.acceptConnection(connection, tokenExecutor),
                    worker::getSessionCount));
            threads.getLast().scheduleReads(nextBatchNs::get);
            threads.getLast().setTicketAcceptor(worker.createTicketAcceptor(tokenExecutor));
        }
        return new RunningGateway(gateway, transport, threads, options.sessionCapacity());
    }

    void setDraining(boolean draining) {
        transport.getLoop().execute(() -> gateway.setDraining(draining));
    }

    /** It calls every thread, so it throws if one has stalled. */
    Map<String, Long> readCounters() {
        Map<String, Long> counters = LoopCalls.callLoop(transport.getLoop(), () -> {
            Map<String, Long> values = new TreeMap<>();
            gateway.getCounters().forEach((name, value) -> values.put("gateway." + name, value));
            transport.getCounters().forEach((name, value) -> values.put("gateway." + name, value));
            return values;
        });
        counters.put("clientConnections", (long) gateway.getConnectionCount());
        counters.put("gatewayCycleMaxMicros", transport.getLoop().getRecentMaxCycleNs() / 1000);
        counters.put(NodeStatus.SESSION_CAPACITY, (long) sessionCapacity);
        counters.put("sessionThreads", (long) sessionThreads.size());
        for (SessionThread thread : sessionThreads) {
            ComponentLoop loop = thread.getLoop();
            LoopCalls.callLoop(loop, thread.getDatagramServer()::getCounters)
                    .forEach((name, value) -> counters.merge(name, value, Long::sum));
            counters.merge(
                    "udpSessions",
                    LoopCalls.callLoop(loop, thread.getDatagramServer()::countUdpConnections),
                    Long::sum);
            counters.merge(
                    "sessionCycleMaxMicros", LoopCalls.callLoop(loop, loop::getRecentMaxCycleNs) / 1000, Math::max);
            counters.merge("maxSessionsPerThread", (long) thread.getSessionCount(), Math::max);
        }
        return counters;
    }
}
