package dev.throng.loadtest.run;

import dev.throng.loadtest.history.HistoryRecorder;
import dev.throng.protocol.node.NodeDescriptor;
import dev.throng.server.admin.AdminClient;
import dev.throng.server.admin.NodeStatus;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;

/** Records each server's status once a second. Each has its own thread, so a paused one delays no other. */
final class StatusSampler implements AutoCloseable {
    private final ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor();
    private final Map<String, NodeStatus> statusesByAddress = new ConcurrentHashMap<>();

    StatusSampler(AdminClient admin, List<String> adminAddresses, RunClock clock, HistoryRecorder recorder) {
        for (String address : adminAddresses) {
            threads.execute(() -> {
                try {
                    while (true) {
                        clock.sleepUntil(Math.max(0, Math.floor(clock.getSeconds()) + 1));
                        sampleNode(admin, address, recorder);
                    }
                } catch (InterruptedException _) {
                    // The sampler is closed.
                }
            });
        }
    }

    /** Returns the status of each node that answered its latest request. */
    List<NodeStatus> getStatuses() {
        return List.copyOf(statusesByAddress.values());
    }

    @Override
    public void close() {
        threads.shutdownNow();
        threads.close();
    }

    private void sampleNode(AdminClient admin, String address, HistoryRecorder recorder) {
        try {
            NodeStatus status = admin.fetchStatus(address);
            statusesByAddress.put(address, status);
            NodeDescriptor server = status.world().node();
            if (server.hasWorld()) {
                recorder.recordServerStatus(status.world(), status.cpuSeconds(), status.residentBytes());
            } else {
                recorder.recordGatewayStatus(
                        server.nodeId(), server.bootNonce(), status.cpuSeconds(), status.residentBytes());
            }
            recorder.recordGatewayCapacity(
                    server.nodeId(),
                    status.world().draining()
                            ? 0
                            : status.counters()
                                    .getOrDefault(NodeStatus.SESSION_CAPACITY, 0L)
                                    .intValue());
            recorder.recordServerCpus(server.nodeId(), server.peerAddress(), status.cpus());
            recorder.recordTelemetry(server.nodeId(), server.bootNonce(), status.telemetry());
        } catch (IOException _) {
            statusesByAddress.remove(address);
        }
    }
}
