package dev.throng.server.admin;

import dev.throng.protocol.node.Redundancy;
import dev.throng.protocol.node.WorldStatus;
import io.prometheus.metrics.expositionformats.PrometheusTextFormatWriter;
import io.prometheus.metrics.instrumentation.jvm.JvmGarbageCollectorMetrics;
import io.prometheus.metrics.instrumentation.jvm.JvmMemoryMetrics;
import io.prometheus.metrics.instrumentation.jvm.ProcessMetrics;
import io.prometheus.metrics.model.registry.MultiCollector;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import io.prometheus.metrics.model.snapshots.CounterSnapshot;
import io.prometheus.metrics.model.snapshots.GaugeSnapshot;
import io.prometheus.metrics.model.snapshots.Labels;
import io.prometheus.metrics.model.snapshots.MetricSnapshot;
import io.prometheus.metrics.model.snapshots.MetricSnapshots;
import io.prometheus.metrics.model.snapshots.UnknownSnapshot;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Renders a {@link NodeStatus} and the JVM's statistics in the Prometheus text format. */
final class Metrics {
    /** The help texts of the world's totals. Its other values are exported as statistics. */
    private static final Map<String, String> COUNTER_HELP = new TreeMap<>(Map.of(
            WorldStatus.HANDOFFS, "Handoffs between regions",
            WorldStatus.REPARTITION_MOVES, "Handoffs caused by splits and merges",
            WorldStatus.SPLITS, "Region splits",
            WorldStatus.MERGES, "Region merges",
            WorldStatus.TICKS, "Ticks of led regions",
            WorldStatus.TICK_OVERRUNS, "Ticks longer than 50 ms",
            WorldStatus.REFUSALS, "Refused logins and teleports",
            WorldStatus.STATE_DIVERGENCES, "State hashes that differed from the leader's"));

    private final PrometheusRegistry registry = new PrometheusRegistry();
    private final PrometheusTextFormatWriter writer = PrometheusTextFormatWriter.create();
    private final TelemetryMetrics telemetryMetrics = new TelemetryMetrics();

    Metrics(NodeControl node) {
        JvmMemoryMetrics.builder().register(registry);
        JvmGarbageCollectorMetrics.builder().register(registry);
        ProcessMetrics.builder().register(registry);
        registry.register((MultiCollector) () -> convert(node.getStatus()));
        registry.register((MultiCollector) () -> convertRedundancy(node.findRedundancy()));
    }

    Response scrape() throws IOException {
        var bytes = new ByteArrayOutputStream();
        writer.write(bytes, registry.scrape());
        return new Response(writer.getContentType(), bytes.toByteArray());
    }

    private MetricSnapshots convert(NodeStatus status) {
        WorldStatus world = status.world();

        List<MetricSnapshot> metrics = new ArrayList<>(List.of(
                createGauge("ready", "1 if every shard can commit", world.ready() ? 1 : 0),
                createGauge(
                        "serving",
                        "1 if the node reaches a shard that can commit",
                        world.health().serving() ? 1 : 0),
                createGauge(
                        "unavailable_shards",
                        "Shards of the whole cluster that cannot commit",
                        world.health().unavailableShardIds().size()),
                createGauge(
                        "decommissioning",
                        "1 if a decommission has started and the node is not removable yet",
                        world.decommission() != null && !status.removable() ? 1 : 0),
                createGauge("removable", "1 if the node and its disk may be deleted", status.removable() ? 1 : 0),
                createGauge("draining", "1 if the node is draining", world.draining() ? 1 : 0),
                createGauge(
                        "capacity_avatars",
                        "The most avatars that the node is given",
                        world.node().capacity()),
                createGauge("load_avatars", "Owned avatars and reservations", world.load()),
                createGauge("avatars", "Avatars in the regions that the node leads", world.countAvatars()),
                createGauge("regions", "Led regions that have an area", world.countAreaRegions()),
                createGauge("sessions", "Client sessions", status.sessionCount()),
                createGauge(
                        "capacity_sessions",
                        "The session capacity of the gateway",
                        status.counters().getOrDefault(NodeStatus.SESSION_CAPACITY, 0L)),
                createGauge(
                        "under_replicated_shards",
                        "This node's part of the shards with fewer than five healthy replicas",
                        world.health().underReplicatedShardCount()),
                createGauge("tick_max_seconds", "The longest recent tick", world.maxTickMicros() / 1e6),
                createGauge(
                        "neighbour_skew_max_seconds",
                        "The greatest recent lead of a neighbour's clock",
                        Math.max(0, world.maxNeighbourSkewMicros()) / 1e6),
                createGauge(
                        "zookeeper_leader",
                        "1 if the embedded ZooKeeper member leads",
                        status.zooKeeperLeader() ? 1 : 0)));
        Map<String, Long> values = new TreeMap<>(status.counters());
        values.putAll(world.counters());
        COUNTER_HELP.forEach((name, help) -> metrics.add(CounterSnapshot.builder()
                .name("throng_world_" + convertToSnakeCase(name))
                .help(help)
                .dataPoint(CounterSnapshot.CounterDataPointSnapshot.builder()
                        .value(values.getOrDefault(name, 0L))
                        .build())
                .build()));
        values.keySet().removeAll(COUNTER_HELP.keySet());
        // Components report totals and gauges in one map, so these are untyped.
        var statistics = UnknownSnapshot.builder().name("throng_statistic").help("A total or gauge of a component");
        values.forEach((name, value) -> statistics.dataPoint(UnknownSnapshot.UnknownDataPointSnapshot.builder()
                .labels(Labels.of("name", name))
                .value(value)
                .build()));
        metrics.add(statistics.build());
        metrics.addAll(telemetryMetrics.convert(status.telemetry()));
        return new MetricSnapshots(metrics);
    }

    private static MetricSnapshots convertRedundancy(@Nullable Redundancy redundancy) {
        return redundancy == null
                ? new MetricSnapshots()
                : new MetricSnapshots(
                        createGauge("zones", "The zones that the cluster's nodes name", redundancy.zoneCount()),
                        createGauge(
                                "needed_nodes", "The nodes that the present load needs", redundancy.neededNodeCount()),
                        createGauge(
                                "needed_gateways",
                                "The gateways that the present load needs",
                                redundancy.neededGatewayCount()),
                        createGauge(
                                "survives_two_nodes",
                                "1 if the cluster would carry its load without any two servers",
                                redundancy.twoNodes().survivable() ? 1 : 0),
                        createGauge(
                                "survives_zone",
                                "1 if the cluster would carry its load without any one zone",
                                redundancy.zone().survivable() ? 1 : 0));
    }

    private static GaugeSnapshot createGauge(String name, String help, Number value) {
        return GaugeSnapshot.builder()
                .name("throng_" + name)
                .help(help)
                .dataPoint(GaugeSnapshot.GaugeDataPointSnapshot.builder()
                        .value(value.doubleValue())
                        .build())
                .build();
    }

    private static String convertToSnakeCase(String name) {
        return name.replaceAll("([a-z0-9])([A-Z])", "$1_$2").toLowerCase(Locale.ROOT);
    }
}
