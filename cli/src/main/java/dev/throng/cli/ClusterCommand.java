package dev.throng.cli;

import dev.throng.loadtest.cluster.ClusterManifest;
import dev.throng.loadtest.cluster.ClusterOptions;
import dev.throng.loadtest.cluster.CpuList;
import dev.throng.loadtest.cluster.LocalCluster;
import dev.throng.protocol.node.Redundancy;
import dev.throng.protocol.node.UnavailableShard;
import dev.throng.protocol.node.WorldStatus;
import dev.throng.server.admin.AdminClient;
import dev.throng.server.admin.AdminMessages;
import dev.throng.server.admin.NodeStatus;
import java.io.IOException;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Starts, inspects and stops a local cluster. */
@Command(
        name = "cluster",
        description = "Manages a local cluster with one process per node and gateway.",
        subcommands = {ClusterCommand.Up.class, ClusterCommand.Status.class, ClusterCommand.Down.class})
final class ClusterCommand {
    private ClusterCommand() {}

    private static String describeServers(List<Integer> serverIds) {
        long gatewayCount =
                serverIds.stream().filter(ClusterManifest::isGateway).count();
        return "%d nodes%s"
                .formatted(
                        serverIds.size() - gatewayCount,
                        gatewayCount == 0 ? "" : " and %d gateways".formatted(gatewayCount));
    }

    @Command(
            name = "up",
            description = "Starts the servers, and returns when the world accepts logins.",
            showDefaultValues = true)
    static final class Up implements Callable<Integer> {
        @Mixin
        StateDirectoryOption state = new StateDirectoryOption();

        @Mixin
        LocalNodeOptions nodes = new LocalNodeOptions();

        @Option(
                names = "--server-cpus",
                paramLabel = "LIST",
                description = "The CPUs of the nodes and gateways, such as 0-3,8.")
        @Nullable
        String cpuList;

        @Option(
                names = "--base-port",
                paramLabel = "PORT",
                description = "The first of 8 ports per node; gateways take those below it. 0 finds free ones.")
        int basePort;

        @Option(names = "--fault-injection", description = "Enables the /api/faults endpoints.")
        boolean faultInjection;

        @Option(
                names = "--zookeeper",
                paramLabel = "HOST:PORT,...[/CHROOT]",
                description = "An external ZooKeeper ensemble, instead of the embedded one.")
        @Nullable
        String zooKeeper;

        @Override
        public Integer call() throws IOException {
            LocalCluster cluster = LocalCluster.start(new ClusterOptions(
                    state.directory,
                    nodes.count,
                    nodes.gatewayCount,
                    nodes.zoneCount,
                    nodes.capacity,
                    CpuList.parseOptional("--server-cpus", cpuList),
                    nodes.tls,
                    nodes.rulesJar,
                    basePort,
                    faultInjection,
                    zooKeeper));
            cluster.detach();
            System.out.printf("%s accept logins.%n", describeServers(cluster.listServerIds()));
            System.out.println("Clients:     " + String.join(",", cluster.getClientAddresses()));
            System.out.println("Viewer:      " + cluster.getViewerUrl());
            System.out.println("Console:     " + cluster.getConsoleUrl());
            System.out.println("Credentials: " + cluster.getCredentials().directory());
            return 0;
        }
    }

    @Command(
            name = "status",
            description =
                    "Prints one line per server, home shard and unavailable shard. Exits with status 1 unless all are ready.")
    static final class Status implements Callable<Integer> {
        private static final String READY_STATE = "ready";
        private static final String ROW_FORMAT = "%-5s %-15s %7s %8s %9s %8s %7s  %-23s %s%n";

        @Mixin
        StateDirectoryOption state = new StateDirectoryOption();

        @Override
        public Integer call() throws IOException {
            ClusterManifest manifest = state.readManifest();
            List<Integer> runningNodeIds = LocalCluster.listRunningNodeIds(state.directory);
            Map<Integer, NodeStatus> statuses = new HashMap<>();
            List<UnavailableShard> unavailableShards = List.of();
            List<Integer> removedNodeIds = List.of();
            Redundancy redundancy = null;
            try (var admin = new AdminClient(ClusterManifest.getCredentials(state.directory))) {
                admin.fetchStatuses(runningNodeIds.stream()
                                .map(manifest::getAdminAddress)
                                .toList())
                        .forEach(status -> statuses.put(status.world().node().nodeId(), status));
                Optional<WorldStatus> source = statuses.values().stream()
                        .map(NodeStatus::world)
                        .max(Comparator.comparing(world -> world.health().serving()));
                if (source.isPresent()) {
                    AdminMessages.ClusterStatus cluster =
                            admin.fetchClusterStatus(source.get().node().adminAddress());
                    unavailableShards = cluster.unavailableShards();
                    redundancy = cluster.redundancy();
                    removedNodeIds = cluster.removedNodeIds().stream()
                            .filter(nodeId -> !runningNodeIds.contains(nodeId))
                            .toList();
                }
            }
            System.out.printf(
                    ROW_FORMAT,
                    "NODE",
                    "STATE",
                    "REGIONS",
                    "AVATARS",
                    "SESSIONS",
                    "CPU (s)",
                    "RSS (M)",
                    "ADMIN",
                    "ROLE");
            for (int nodeId : manifest.listServerIds()) {
                NodeStatus status = statuses.get(nodeId);
                if (status == null) {
                    String stoppedDescription = removedNodeIds.contains(nodeId) ? "removed" : "stopped";
                    String description = runningNodeIds.contains(nodeId) ? "unreachable" : stoppedDescription;
                    System.out.printf(
                            ROW_FORMAT,
                            nodeId,
                            description,
                            "-",
                            "-",
                            "-",
                            "-",
                            "-",
                            manifest.getAdminAddress(nodeId),
                            ClusterManifest.getRoleName(nodeId));
                } else {
                    printRow(status);
                }
            }
            for (int nodeId : manifest.listServerIds()) {
                Optional.ofNullable(statuses.get(nodeId)).map(NodeStatus::world).ifPresent(Status::printHomeShards);
            }
            unavailableShards.forEach(Status::printUnavailableShard);
            if (redundancy != null) {
                redundancy.listProblems().forEach(problem -> System.out.println("Redundancy: " + problem));
            }
            List<Integer> unreadyNodeIds = manifest.listServerIds().stream()
                    .filter(nodeId -> Optional.ofNullable(statuses.get(nodeId))
                            .filter(status -> describeState(status).equals(READY_STATE))
                            .isEmpty())
                    .toList();
            boolean layoutValid =
                    redundancy == null || redundancy.layoutProblems().isEmpty();
            return layoutValid && unavailableShards.isEmpty() && removedNodeIds.containsAll(unreadyNodeIds) ? 0 : 1;
        }

        private static void printHomeShards(WorldStatus world) {
            for (WorldStatus.ShardStatus shard : world.shards()) {
                WorldStatus.HomeStorage storage = shard.storage();
                if (storage != null && storage.modulus() != 0) {
                    System.out.printf(
                            "Home shard %d has 1/%d of the accounts%s: avatarCount=%d byteCount=%d leaderNodeId=%d%n",
                            shard.shardId(),
                            storage.modulus(),
                            storage.splitting() ? " and is splitting" : "",
                            storage.avatarCount(),
                            storage.byteCount(),
                            world.node().nodeId());
                }
            }
        }

        private static void printUnavailableShard(UnavailableShard shard) {
            System.out.printf(
                    "%s %d cannot commit: avatarCount=%d lastLeaderNodeId=%d memberNodeIds=%s%n",
                    shard.home() ? "Home shard" : "Region",
                    shard.shardId(),
                    shard.avatarCount(),
                    shard.lastLeaderNodeId(),
                    shard.memberNodeIds());
        }

        private static void printRow(NodeStatus status) {
            WorldStatus world = status.world();

            System.out.printf(
                    ROW_FORMAT,
                    world.node().nodeId(),
                    describeState(status),
                    world.countAreaRegions(),
                    world.countAvatars(),
                    status.sessionCount(),
                    "%.1f".formatted(status.cpuSeconds()),
                    status.residentBytes() >> 20,
                    world.node().adminAddress(),
                    ClusterManifest.getRoleName(world.node().nodeId()));
        }

        private static String describeState(NodeStatus status) {
            if (status.world().decommission() != null) {
                return status.removable() ? "removable" : "decommissioning";
            }
            if (status.world().draining()) {
                return status.drained() ? "drained" : "draining";
            }
            if (status.world().ready()) {
                return READY_STATE;
            }
            return status.world().health().serving() ? "degraded" : "not ready";
        }
    }

    @Command(name = "down", description = "Stops the servers. The world stays on disk, and 'up' resumes it.")
    static final class Down implements Callable<Integer> {
        @Mixin
        StateDirectoryOption state = new StateDirectoryOption();

        @Override
        public Integer call() throws IOException {
            System.out.printf("Stopped %s.%n", describeServers(LocalCluster.stop(state.directory)));
            return 0;
        }
    }
}
