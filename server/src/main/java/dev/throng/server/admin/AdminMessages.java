package dev.throng.server.admin;

import dev.throng.protocol.game.Limits;
import dev.throng.protocol.node.AdmissionStatus;
import dev.throng.protocol.node.NodeDescriptor;
import dev.throng.protocol.node.Rectangle;
import dev.throng.protocol.node.Redundancy;
import dev.throng.protocol.node.UnavailableShard;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The JSON bodies of the admin API, other than {@link NodeStatus}. */
public final class AdminMessages {
    private AdminMessages() {}

    /** The answer of {@code GET /api/cluster}. {@code gateways} are the dedicated ones. {@code redundancy} is null before the server has joined. The lists omit {@code pendingServerCount} servers that have not been asked yet. */
    public record ClusterStatus(
            long generatedAtMs,
            List<NodeStatus> nodes,
            List<NodeDescriptor> unreachableNodes,
            List<UnavailableShard> unavailableShards,
            List<Integer> removedNodeIds,
            List<NodeStatus> gateways,
            List<NodeDescriptor> unreachableGateways,
            @Nullable Redundancy redundancy,
            @Nullable AdmissionStatus admission,
            List<HealthHistory.Event> events,
            int pendingServerCount) {}

    /** The answer of {@code GET /api/map}: what a player may know of the cluster. */
    public record WorldMap(List<String> gatewayAddresses, List<MapRegion> regions) {}

    /**
     * A region that has an area, with the fields of {@code WorldStatus.ShardStatus}.
     *
     * @param occupied the bounds of the world's densest crowd if this region has it, and otherwise empty
     */
    public record MapRegion(
            int shardId, int leaderNodeId, List<Rectangle> area, List<Rectangle> occupied, int avatarCount) {}

    /** The request of {@code POST /api/items}. */
    public record ItemGrant(
            long avatarId, long itemId, @Nullable String requestId) {}

    /** The request of {@code POST /api/tokens}. {@code avatarId} 0 selects a random one. */
    public record TokenRequest(long avatarId, boolean performer, List<String> roles) {
        public TokenRequest {
            roles = roles == null ? List.of() : roles;
            if (roles.stream().anyMatch(Objects::isNull)) {
                throw new IllegalArgumentException("roles must be strings");
            }
        }
    }

    /** The answer of {@code POST /api/tokens}. */
    public record TokenResponse(long avatarId, String token, List<String> gatewayAddresses) {}

    /** The request of {@code POST /api/faults/partition}: the directions in which the node's traffic stops. */
    public record Partition(boolean inbound, boolean outbound) {}

    /** The request of {@code POST /api/faults/links}: the nodes to which nothing is sent, and the delay of the rest. */
    public record LinkFaults(List<Integer> unreachableNodeIds, int sendDelayMs) {
        private static final int MAX_SEND_DELAY_MS = 10_000;

        public LinkFaults {
            unreachableNodeIds = unreachableNodeIds == null ? List.of() : List.copyOf(unreachableNodeIds);
            Limits.requireRange("sendDelayMs", sendDelayMs, 0, MAX_SEND_DELAY_MS);
        }
    }

    /** The request of {@code POST /api/faults/clock}. */
    public record ClockSkew(long offsetMs, double driftPpm) {}
}
