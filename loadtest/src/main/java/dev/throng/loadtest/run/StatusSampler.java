package dev.throng.loadtest.run;

import dev.throng.loadtest.history.HistoryRecorder;
import dev.throng.loadtest.history.Promise;
import dev.throng.protocol.node.NodeDescriptor;
import dev.throng.server.admin.AdminClient;
import dev.throng.server.admin.NodeStatus;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;

/** Records each server's status once a second. Each has its own thread, so a paused one delays no other. */
final class StatusSampler implements AutoCloseable {
    private static final String MEASURED_CAPACITY = "gateway.measuredCapacity";
    private static final String MIRRORED_AVATARS = "gateway.mirroredAvatars";
    private static final String BYTES_ACROSS_ZONES = "peerBytesSentAcrossZones";

    private final ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor();
    private final Map<String, NodeStatus> statusesByAddress = new ConcurrentHashMap<>();
    private final Set<String> silentAddresses = new ConcurrentSkipListSet<>();
    private final HistoryRecorder recorder;

    StatusSampler(AdminClient admin, List<String> adminAddresses, RunClock clock, HistoryRecorder recorder) {
        this.recorder = recorder;
        silentAddresses.addAll(adminAddresses);
        for (String address : adminAddresses) {
            threads.execute(() -> {
                try {
                    // The first sample precedes even a fault at time 0.
                    clock.sleepUntil(-1);
                    while (true) {
                        sampleNode(admin, address);
                        clock.sleepUntil(Math.floor(clock.getSeconds()) + 1);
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
        if (!silentAddresses.isEmpty()) {
            recorder.recordMissingEvidence(
                    List.of(Promise.P1.name(), Promise.P7.name(), Promise.P8.name()),
                    "the admin addresses %s never answered".formatted(silentAddresses));
        }
    }

    private void sampleNode(AdminClient admin, String address) {
        try {
            NodeStatus status = admin.fetchStatus(address);
            statusesByAddress.put(address, status);
            silentAddresses.remove(address);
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
                                    .getOrDefault(MEASURED_CAPACITY, 0L)
                                    .intValue());
            recorder.recordServerFanOut(
                    server.nodeId(),
                    status.counters().getOrDefault(MIRRORED_AVATARS, 0L),
                    status.counters().getOrDefault(BYTES_ACROSS_ZONES, 0L));
            recorder.recordServerCpus(server.nodeId(), server.peerAddress(), status.cpus());
            recorder.recordTelemetry(server.nodeId(), server.bootNonce(), status.telemetry());
        } catch (IOException _) {
            statusesByAddress.remove(address);
        }
    }
}
