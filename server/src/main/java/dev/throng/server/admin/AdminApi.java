package dev.throng.server.admin;

import com.fasterxml.jackson.databind.DeserializationFeature;
import dev.throng.gateway.token.JwtTokens;
import dev.throng.protocol.game.Identity;
import dev.throng.protocol.game.Ids;
import dev.throng.protocol.game.Limits;
import dev.throng.protocol.game.Roster;
import dev.throng.protocol.node.AdmissionStatus;
import dev.throng.protocol.node.NodeDescriptor;
import dev.throng.server.Json;
import dev.throng.server.security.Credentials;
import dev.throng.world.entity.SharedObject;
import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The routes of the admin API. */
public final class AdminApi {
    private static final Logger LOG = LoggerFactory.getLogger(AdminApi.class);
    /** The lifetime of a login token that an operator issues for the viewer. */
    public static final Duration TOKEN_LIFETIME = Duration.ofHours(12);

    /** They are asked concurrently, so servers that do not answer delay a report by one timeout. */
    private static final int MAX_CONSOLE_POLL_COUNT = 64;

    private final WaitingRequests waiting = new WaitingRequests();
    private final NodeControl node;
    private final DuplicateProcessGuard guard;
    private final JwtTokens tokens;
    private final ClusterStatusCache clusterStatus;
    private final ClusterStatusCache consoleStatus;
    private final WorldMapCache worldMap;
    private @Nullable Metrics metrics;

    public AdminApi(NodeControl node, DuplicateProcessGuard guard, JwtTokens tokens, Credentials credentials) {
        this.node = node;
        this.guard = guard;
        this.tokens = tokens;
        clusterStatus = new ClusterStatusCache(node, credentials, Integer.MAX_VALUE);
        consoleStatus = new ClusterStatusCache(node, credentials, MAX_CONSOLE_POLL_COUNT);
        worldMap = new WorldMapCache(node, clusterStatus::getClient);
    }

    public Map<String, AdminServer.Route> createRoutes(boolean faultInjection) {
        Map<String, AdminServer.Route> routes = new HashMap<>(new SettingsRoutes(node, waiting).createRoutes());
        routes.putAll(new AvatarRoutes(node, waiting).createRoutes());
        routes.putAll(new ObjectRoutes(node, waiting).createRoutes());
        routes.putAll(new ListingRoutes(node).createRoutes());
        routes.putAll(new CueRoutes(node, waiting).createRoutes());
        routes.putAll(new HealthRoutes(node).createRoutes());
        routes.put("POST " + FeedRoutes.PATH, new FeedRoutes(node));
        routes.put("GET /metrics", _ -> getMetrics().scrape());
        routes.put("GET /api/status", _ -> Response.ofJson(node.getStatus()));
        routes.put("GET /api/admission", _ -> Response.ofJson(requireAdmissionStatus(node)));
        routes.put("GET /api/cluster", _ -> clusterStatus.get());
        routes.put("GET /api/cluster/rotating", _ -> consoleStatus.get());
        routes.put(AdminServer.MAP_ROUTE, _ -> worldMap.getMap());
        routes.put("GET /api/peer/map", _ -> worldMap.collectMap());
        routes.put("POST /api/drain", _ -> run(() -> node.setDraining(true)));
        routes.put("POST /api/undrain", _ -> run(() -> node.setDraining(false)));
        routes.put("POST /api/servers/ID/drain", (AdminServer.IdRoute) (serverId, _) -> forwardDrain(serverId, true));
        routes.put(
                "POST /api/servers/ID/undrain", (AdminServer.IdRoute) (serverId, _) -> forwardDrain(serverId, false));
        routes.put("POST /api/decommission", _ -> run(() -> node.setDecommissioning(true)));
        routes.put("POST /api/recommission", _ -> run(() -> node.setDecommissioning(false)));
        routes.put("POST /api/items", accept(AdminMessages.ItemGrant.class, this::grantItem));
        routes.put(
                "POST /api/tokens", body -> Response.ofJson(issueToken(parse(body, AdminMessages.TokenRequest.class))));
        routes.put("GET /api/peer/identity", _ -> Response.ofJson(guard.getIdentity()));
        routes.put("POST /api/peer/fence", accept(ProcessIdentity.class, guard::stopIfFenced));
        if (faultInjection) {
            routes.put("POST /api/faults/partition", accept(AdminMessages.Partition.class, node::setPartition));
            routes.put("POST /api/faults/links", accept(AdminMessages.LinkFaults.class, node::setLinkFaults));
            routes.put("POST /api/faults/clock", accept(AdminMessages.ClockSkew.class, node::setClockSkew));
        }
        return routes;
    }

    /** Metrics are created on the first scrape, to keep them out of a node's start. */
    private synchronized Metrics getMetrics() {
        if (metrics == null) {
            metrics = new Metrics(node);
        }
        return metrics;
    }

    /** The console can reach only the server that served it. */
    private Response forwardDrain(long serverId, boolean draining) throws IOException {
        String address = node.listKnownNodes().stream()
                .filter(server -> server.nodeId() == serverId)
                .map(NodeDescriptor::adminAddress)
                .findFirst()
                .orElseThrow(
                        () -> new ApiException(ApiException.NOT_FOUND, "serverId=%d is unknown".formatted(serverId)));
        try {
            // The address can be outdated, or that of the original from which this world was restored.
            NodeStatus status = clusterStatus.getClient().fetchStatus(address);
            if (status.clusterId() != node.findClusterId()
                    || status.world().node().nodeId() != serverId) {
                throw new IOException("another server has its address " + address);
            }
            clusterStatus.getClient().setDraining(address, draining);
        } catch (IOException e) {
            throw new ApiException(ApiException.UNAVAILABLE, "serverId=%d: %s".formatted(serverId, e.getMessage()));
        }
        return Response.ofJson(Map.of("ok", true));
    }

    private void grantItem(AdminMessages.ItemGrant grant) {
        boolean toObject = Ids.isSharedObject(grant.avatarId());
        if (!toObject) {
            Limits.requireRange("avatarId", grant.avatarId(), 1, Ids.MAX_STUDIO_ID);
        }
        Limits.requireRange("itemId", grant.itemId(), Ids.MIN_GRANTED_ITEM_ID, Ids.MIN_ALLOCATED_ID - 1);
        long requestKey = grant.requestId() == null ? 0 : RequestIds.computeKey(grant.requestId());
        switch (waiting.waitForWorld(() -> node.grantItem(grant.avatarId(), grant.itemId(), requestKey))) {
            case GRANTED -> {}
            case GRANTED_TO_ANOTHER_AVATAR ->
                throw new ApiException(
                        ApiException.CONFLICT, "itemId=%d was granted to another avatar".formatted(grant.itemId()));
            case INVENTORY_FULL ->
                throw new ApiException(
                        ApiException.CONFLICT,
                        toObject
                                ? "itemId=%d was not granted: objectId=%d does not exist, or has reached the limit of %d items"
                                        .formatted(grant.itemId(), grant.avatarId(), SharedObject.MAX_ITEM_COUNT)
                                : "itemId=%d was not granted: the inventory of avatarId=%d has reached the limit of %d items"
                                        .formatted(
                                                grant.itemId(), grant.avatarId(), Limits.MAX_GRANTED_INVENTORY_SIZE));
        }
    }

    private AdminMessages.TokenResponse issueToken(AdminMessages.TokenRequest request) {
        long avatarId = request.avatarId() == 0
                ? ThreadLocalRandom.current().nextLong(1L << 32, Ids.MAX_STUDIO_ID)
                : request.avatarId();
        String token = tokens.issueToken(
                new Identity(avatarId, request.performer(), Roster.NONE).withRoles(request.roles()), TOKEN_LIFETIME);

        LOG.atInfo()
                .addKeyValue("avatarId", avatarId)
                .addKeyValue("performer", request.performer())
                .addKeyValue("roles", request.roles())
                .log("Issued a login token");
        return new AdminMessages.TokenResponse(
                avatarId, token, WorldMaps.selectGatewayAddresses(node.listAvailableGateways()));
    }

    private static <T> AdminServer.Route accept(Class<T> type, Consumer<T> action) {
        return body -> {
            T request = parse(body, type);
            return run(() -> action.accept(request));
        };
    }

    private static Response run(Runnable action) throws IOException {
        action.run();
        return Response.ofJson(Map.of("ok", true));
    }

    private static <T> T parse(byte[] body, Class<T> type) throws IOException {
        T request = Json.MAPPER
                .readerFor(type)
                .with(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES)
                .readValue(body);
        if (request == null) {
            throw new ApiException(ApiException.BAD_REQUEST, "request body must be a JSON object");
        }
        return request;
    }

    private static AdmissionStatus requireAdmissionStatus(NodeControl node) {
        AdmissionStatus status = node.findAdmissionStatus();
        if (status == null) {
            throw new ApiException(ApiException.UNAVAILABLE, "the node is waiting for the cluster definition");
        }
        return status;
    }
}
