package dev.throng.server.admin;

import dev.throng.protocol.node.Redundancy;
import dev.throng.protocol.node.WorldStatus;
import java.util.List;
import java.util.Map;

/** The health checks. They are public, so their answers name no server, zone or load. */
record HealthRoutes(NodeControl node) {
    Map<String, AdminServer.Route> createRoutes() {
        return Map.of(
                "GET /health", createRoute(node::checkHealth),
                "GET /ready", createRoute(this::requireReady),
                "GET /health/cluster", createRoute(this::requireHealthyCluster),
                "GET /health/redundancy", createRoute(this::requireRedundancy));
    }

    private static AdminServer.Route createRoute(Runnable check) {
        return _ -> {
            check.run();
            return Response.ofJson(Map.of("ok", true));
        };
    }

    /** An unavailable shard is the same on every node, so failing for it would make a load balancer drop them all. */
    private void requireReady() {
        WorldStatus world = node.getStatus().world();
        require(!world.draining(), "the node is draining");
        require(world.health().serving(), "the node has not joined a running world");
    }

    private void requireHealthyCluster() {
        List<Integer> unavailableIds = node.getStatus().world().health().unavailableShardIds();
        require(
                unavailableIds.isEmpty(),
                "unavailableShardCount=%d; GET /api/cluster lists the shards that cannot commit"
                        .formatted(unavailableIds.size()));
        require(
                getRedundancy().layoutProblems().isEmpty(),
                "too many replicas share a failure domain or zone; see redundancy in GET /api/cluster");
    }

    private void requireRedundancy() {
        Redundancy redundancy = getRedundancy();
        require(
                redundancy.healthy(),
                "survivesTwoNodes=%s survivesZone=%s; see redundancy in GET /api/cluster"
                        .formatted(
                                redundancy.twoNodes().survivable(),
                                redundancy.zone().survivable()));
    }

    private Redundancy getRedundancy() {
        Redundancy redundancy = node.findRedundancy();
        if (redundancy == null) {
            throw new ApiException(ApiException.UNAVAILABLE, "the node is waiting for the cluster definition");
        }
        return redundancy;
    }

    private static void require(boolean condition, String failureMessage) {
        if (!condition) {
            throw new ApiException(ApiException.UNAVAILABLE, failureMessage);
        }
    }
}
