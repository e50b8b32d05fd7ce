package dev.throng.server.admin;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import dev.throng.gateway.token.JwtTokens;
import dev.throng.protocol.game.Identity;
import dev.throng.protocol.game.Roster;
import dev.throng.protocol.node.AdmissionStatus;
import dev.throng.protocol.node.Advertisement;
import dev.throng.protocol.node.NodeDescriptor;
import dev.throng.protocol.node.Redundancy;
import dev.throng.protocol.node.UnavailableShard;
import dev.throng.protocol.node.WorldStatus;
import dev.throng.protocol.settings.VersionedSettings;
import dev.throng.protocol.telemetry.CpuAllocation;
import dev.throng.protocol.telemetry.Telemetry;
import dev.throng.server.FreePorts;
import dev.throng.server.Json;
import dev.throng.server.security.Credentials;
import dev.throng.server.security.TlsContexts;
import dev.throng.world.GrantResult;
import dev.throng.world.admin.AreaListing;
import dev.throng.world.admin.AvatarCommand;
import dev.throng.world.admin.AvatarReport;
import dev.throng.world.admin.CommandStatus;
import dev.throng.world.admin.ObjectCommand;
import dev.throng.world.admin.ObjectReport;
import dev.throng.world.feed.FeedPage;
import dev.throng.world.feed.FeedQuery;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executors;
import java.util.concurrent.FutureTask;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class AdminApiTest {
    private static final NodeDescriptor NODE = new NodeDescriptor(1, 1, "domain", "", "ws://127.0.0.1:1", "", 3000);

    private static final Redundancy.Loss SURVIVABLE_LOSS = new Redundancy.Loss(true, 1, 1, List.of());
    private static final ProcessIdentity IDENTITY = new ProcessIdentity(42, 1, 1, "https://node-1", 1_000);

    private final RecordingControl control = new RecordingControl();
    private Credentials credentials;
    private JwtTokens tokens;
    private Map<String, AdminServer.Route> routes;
    private AdminServer server;
    private HttpClient http;

    private static final class RecordingControl implements NodeControl {
        final List<String> calls = new CopyOnWriteArrayList<>();
        volatile List<NodeDescriptor> knownNodes = List.of();
        volatile List<NodeDescriptor> gateways = List.of(NODE);
        volatile boolean draining;
        volatile GrantResult grantResult = GrantResult.GRANTED;
        volatile GossipView view = new GossipView(List.of(), List.of(), List.of(), List.of());
        volatile boolean serving = true;
        volatile Redundancy redundancy = new Redundancy(true, 3, List.of(), SURVIVABLE_LOSS, SURVIVABLE_LOSS, 7, 4);
        volatile long clusterId = 42;
        volatile Runnable onGrant = () -> {};

        @Override
        public long findClusterId() {
            return clusterId;
        }

        @Override
        public NodeStatus getStatus() {
            var world = new WorldStatus(
                    NODE,
                    view.unavailableShards().isEmpty(),
                    draining,
                    12,
                    List.of(),
                    Map.of(WorldStatus.TICK_OVERRUNS, 3L),
                    0,
                    0,
                    List.of(),
                    List.of(),
                    new WorldStatus.Health(
                            serving,
                            view.unavailableShards().stream()
                                    .map(UnavailableShard::shardId)
                                    .toList(),
                            0),
                    null);
            return new NodeStatus(
                    world,
                    4,
                    false,
                    false,
                    1,
                    2,
                    3,
                    false,
                    Map.of("peerConnects", 5L),
                    Telemetry.EMPTY,
                    CpuAllocation.UNKNOWN,
                    42);
        }

        @Override
        public GossipView getGossipView() {
            return view;
        }

        @Override
        public AdmissionStatus findAdmissionStatus() {
            return new AdmissionStatus(800, 50, 7, 850, 900, 5_000, 950, 0);
        }

        @Override
        public Redundancy findRedundancy() {
            return redundancy;
        }

        @Override
        public void setDecommissioning(boolean decommissioning) {
            calls.add("decommission");
        }

        @Override
        public void checkHealth() {}

        @Override
        public List<NodeDescriptor> listKnownNodes() {
            return knownNodes;
        }

        @Override
        public List<Advertisement.Shard> listShards() {
            return List.of();
        }

        @Override
        public List<NodeDescriptor> listAvailableGateways() {
            return gateways;
        }

        @Override
        public void setDraining(boolean value) {
            calls.add("drain");
            draining = value;
        }

        @Override
        public GrantResult grantItem(long avatarId, long itemId, long requestKey) {
            calls.add("grant " + avatarId);
            onGrant.run();
            return grantResult;
        }

        @Override
        public VersionedSettings readSettings() {
            calls.add("readSettings");
            return VersionedSettings.INITIAL;
        }

        @Override
        public VersionedSettings proposeSettings(VersionedSettings proposal) {
            calls.add("proposeSettings");
            return proposal;
        }

        @Override
        public ObjectReport callObject(long objectId, ObjectCommand command) {
            throw new UnsupportedOperationException();
        }

        @Override
        public long readClusterTimeMs() {
            throw new UnsupportedOperationException();
        }

        @Override
        public AreaListing listArea(AreaListing.Query query) {
            throw new UnsupportedOperationException();
        }

        @Override
        public FeedPage readFeed(FeedQuery query) {
            throw new UnsupportedOperationException();
        }

        @Override
        public AvatarReport describeAvatar(long avatarId) {
            calls.add("describe " + avatarId);
            return AvatarReport.NOT_FOUND;
        }

        @Override
        public AvatarReport applyCommand(long avatarId, long requestKey, AvatarCommand command) {
            calls.add(avatarId + " " + command);
            return new AvatarReport(CommandStatus.ITEM_NOT_OWNED, 1, List.of());
        }

        @Override
        public void setPartition(AdminMessages.Partition request) {
            calls.add("partition");
        }

        @Override
        public void setLinkFaults(AdminMessages.LinkFaults request) {
            calls.add("links");
        }

        @Override
        public void setClockSkew(AdminMessages.ClockSkew request) {
            calls.add("clock");
        }
    }

    @BeforeEach
    void startServer(@TempDir Path directory) throws IOException {
        credentials = Credentials.generate(directory.resolve("credentials"), List.of());
        tokens = new JwtTokens(credentials.readTokenKey(), InstantSource.system());
        routes = new AdminApi(
                        control,
                        new DuplicateProcessGuard(() -> IDENTITY, credentials, _ -> control.calls.add("halt")),
                        tokens,
                        credentials)
                .createRoutes(false);
        server = AdminServer.start(
                new InetSocketAddress(InetAddress.getLoopbackAddress(), 0),
                TlsContexts.create(credentials).admin(),
                credentials.readAdminToken(),
                tokens,
                routes);
        http = HttpClient.newBuilder()
                .sslContext(credentials.createTrustingContext())
                .build();
    }

    @AfterEach
    void stopServer() {
        http.shutdownNow();
        server.close();
    }

    @Test
    void refusesEveryRouteButProbesWithoutAdminToken() throws Exception {
        for (String route : routes.keySet()) {
            int expectedStatus = route.startsWith("GET /health") || route.equals("GET /ready") ? 200 : 401;
            for (String token :
                    List.of("", "0".repeat(64), credentials.readAdminToken().substring(1))) {
                assertThat(send(route, token, "{}").statusCode()).as(route).isEqualTo(expectedStatus);
            }
        }
        assertThat(control.calls).isEmpty();
    }

    @Test
    void copiesMapFromCollectorAndServesItDuringRefresh() throws Exception {
        var requestCount = new AtomicInteger();
        var permits = new Semaphore(1);
        AdminServer.Route route = _ -> {
            int count = requestCount.incrementAndGet();
            permits.acquireUninterruptibly();
            return Response.ofJson(new AdminMessages.WorldMap(List.of("map-" + count), List.of()));
        };
        try (var collector = AdminServer.start(
                new InetSocketAddress(InetAddress.getLoopbackAddress(), 0),
                TlsContexts.create(credentials).admin(),
                credentials.readAdminToken(),
                tokens,
                Map.of("GET /api/peer/map", route))) {
            control.gateways = List.of(
                    NODE, new NodeDescriptor(9, 1, "domain", "", "", "https://127.0.0.1:" + collector.getPort(), 0));
            var refresh = new FutureTask<Object>(
                    () -> await().atMost(Duration.ofSeconds(30))
                            .until(() -> send("GET /api/map", credentials.readAdminToken(), "")
                                    .body()
                                    .contains("map-2")),
                    true);
            Thread.ofVirtual().start(refresh);
            await().until(() -> requestCount.get() == 2);

            assertThat(send("GET /api/map", credentials.readAdminToken(), "").body())
                    .contains("map-1");
            permits.release();
            refresh.get();
        }
    }

    @Test
    void answersMapWhileRequestToHungCollectorIsPending() throws Exception {
        var release = new CompletableFuture<Response>();
        try (var collector = AdminServer.start(
                new InetSocketAddress(InetAddress.getLoopbackAddress(), 0),
                TlsContexts.create(credentials).admin(),
                credentials.readAdminToken(),
                tokens,
                Map.of("GET /api/peer/map", _ -> release.join()))) {
            control.knownNodes = List.of(new NodeDescriptor(1, 1, "domain", "", "", getAddress(), 3000));
            control.gateways =
                    List.of(new NodeDescriptor(9, 1, "domain", "", "", "https://127.0.0.1:" + collector.getPort(), 0));
            var response =
                    new FutureTask<>(() -> sendAsAdmin("GET /api/map", "").statusCode());
            Thread.startVirtualThread(response);

            // It takes 1 s. Waiting for the collector as for a command would take 15 s.
            assertThat(response).succeedsWithin(Duration.ofSeconds(14)).isEqualTo(200);
        } finally {
            release.cancel(false);
        }
    }

    @Test
    void loginTokenOpensOnlyTheMap() throws Exception {
        var identity = new Identity(9, true, Roster.NONE);
        String token = tokens.issueToken(identity, Duration.ofHours(1));
        control.knownNodes = List.of(new NodeDescriptor(1, 1, "domain", "", "", getAddress(), 3000));
        control.gateways = List.of(new NodeDescriptor(1, 1, "domain", "", "ws://127.0.0.1:1", getAddress(), 3000));
        for (String route : routes.keySet()) {
            int expectedStatus = List.of(
                                    "GET /health",
                                    "GET /health/cluster",
                                    "GET /health/redundancy",
                                    "GET /ready",
                                    "GET /api/map")
                            .contains(route)
                    ? 200
                    : 401;
            assertThat(send(route, token, "{}").statusCode()).as(route).isEqualTo(expectedStatus);
        }
        assertThat(send("GET /api/map", token, "").body())
                .isEqualTo("{\"gatewayAddresses\":[\"ws://127.0.0.1:1\"],\"regions\":[]}");
        assertThat(send("GET /api/map", tokens.issueToken(identity, Duration.ofHours(-1)), "")
                        .statusCode())
                .isEqualTo(401);
    }

    @Test
    void hasNoFaultRoutesByDefault() throws Exception {
        assertThat(sendAsAdmin("POST /api/faults/links", "{}").statusCode()).isEqualTo(404);
        assertThat(sendAsAdmin("POST /api/faults/partition", "{}").statusCode()).isEqualTo(404);
    }

    @Test
    void drainingNodeIsHealthyButNotReady() throws Exception {
        assertThat(sendAsAdmin("POST /api/drain", "").statusCode()).isEqualTo(200);
        assertThat(send("GET /ready", "", "").statusCode()).isEqualTo(503);
        assertThat(send("GET /health", "", "").statusCode()).isEqualTo(200);
    }

    @Test
    void unavailableShardIsReportedWithoutRemovingNodeFromLoadBalancer() throws Exception {
        var shard = new UnavailableShard(129, false, List.of(), 160, 2, List.of(2, 3, 4, 5, 6));
        control.view = new NodeControl.GossipView(List.of(shard), List.of(), List.of(), List.of());

        assertThat(send("GET /ready", "", "").statusCode()).isEqualTo(200);
        assertThat(send("GET /health/cluster", "", "").statusCode()).isEqualTo(503);
        assertThat(sendAsAdmin("GET /metrics", "").body())
                .contains("throng_unavailable_shards 1.0", "throng_ready 0.0");
        assertThat(Json.MAPPER
                        .readValue(sendAsAdmin("GET /api/cluster", "").body(), AdminMessages.ClusterStatus.class)
                        .unavailableShards())
                .containsExactly(shard);

        control.serving = false;
        assertThat(send("GET /ready", "", "").statusCode()).isEqualTo(503);
    }

    @Test
    void onlyEarlierProcessOfSameNodeAndClusterFences() throws Exception {
        for (ProcessIdentity other : List.of(
                new ProcessIdentity(43, 1, 2, "", 999),
                new ProcessIdentity(42, 2, 2, "", 999),
                new ProcessIdentity(42, 1, 1, "", 999),
                new ProcessIdentity(42, 1, 2, "", 1_000),
                new ProcessIdentity(42, 1, 0, "", 1_001))) {
            assertThat(sendAsAdmin("POST /api/peer/fence", Json.MAPPER.writeValueAsString(other))
                            .statusCode())
                    .isEqualTo(200);
        }
        assertThat(control.calls).isEmpty();

        sendAsAdmin("POST /api/peer/fence", Json.MAPPER.writeValueAsString(new ProcessIdentity(42, 1, 2, "", 999)));
        assertThat(control.calls).containsExactly("halt");
    }

    @Test
    void disconnectedProcessStopsIfItsAddressLeadsToReplacement() {
        var failure = new CompletableFuture<Throwable>();
        var original = new ProcessIdentity(42, 1, 2, getAddress(), ProcessIdentity.NOT_CONNECTED);

        new DuplicateProcessGuard(() -> original, credentials, failure::complete).checkOwnAddress(getAddress());

        assertThat(failure).succeedsWithin(Duration.ofMinutes(1)).asString().contains("--node-id=1 is in use");
    }

    @Test
    void passesOnlyValidCommandsToTheAvatarOfThePath() throws Exception {
        Map<String, String> errorsByFields = Map.of(
                "'type': 'mute'",
                "requestId must be a string",
                "'requestId': 'a', 'type': 'smite'",
                "type=smite must be one of ban, erase, kick,",
                "'requestId': 'a', 'type': 'mute', 'reason': ''",
                "reason is unknown",
                "'requestId': 'a', 'type': 'setRoles'",
                "roles must be an array",
                "'requestId': 'a', 'type': 'setRoles', 'roles': ['performer']",
                "roles must not contain performer",
                "'requestId': 'a', 'type': 'ban', 'reason': '%s'".formatted("é".repeat(61)),
                "reason.byteLength=122");
        for (Map.Entry<String, String> error : errorsByFields.entrySet()) {
            HttpResponse<String> response = sendAsAdmin(
                    "POST /api/avatars/7/commands", "{" + error.getKey().replace('\'', '"') + "}");
            assertThat(response.statusCode()).as(error.getKey()).isEqualTo(400);
            assertThat(response.body()).contains(error.getValue());
        }
        assertThat(sendAsAdmin("GET /api/avatars/0", "").statusCode()).isEqualTo(400);
        assertThat(control.calls).isEmpty();

        assertThat(sendAsAdmin("GET /api/avatars/7", "").statusCode()).isEqualTo(404);
        String command = "{\"requestId\": \"a\", \"type\": \"revokeItem\", \"itemId\": 5}";
        assertThat(sendAsAdmin("POST /api/avatars/8/commands", command).statusCode())
                .isEqualTo(409);
        assertThat(control.calls).containsExactly("describe 7", "8 RevokeItem[itemId=5]");
    }

    @Test
    void issuesVerifiableToken() throws Exception {
        JsonNode answer = Json.MAPPER.readTree(sendAsAdmin("POST /api/tokens", "{\"avatarId\":9,\"performer\":true}")
                .body());
        assertThat(tokens.verifyToken(answer.get("token").asText()))
                .usingRecursiveComparison()
                .ignoringFields("issuedAtMs", "expiresAtMs")
                .isEqualTo(new Identity(9, true, Roster.NONE));
    }

    @Test
    void refusesInvalidGrantBeforeItReachesWorld() throws Exception {
        for (String body : List.of(
                "",
                "null",
                "[]",
                "\0\0\0{\0\0",
                "\0\0{\0",
                "{\"avatarId\":1,\"itemId\":5}",
                "{\"avatarId\":1.5,\"itemId\":17592186044416}",
                "{\"avatar\":1}")) {
            assertThat(sendAsAdmin("POST /api/items", body).statusCode())
                    .as(body)
                    .isEqualTo(400);
        }
        assertThat(sendAsAdmin("POST /api/items", " ".repeat(5000)).statusCode())
                .isEqualTo(413);
        assertThat(control.calls).isEmpty();
    }

    @Test
    void refusalOfGrantNamesInventoryLimit() throws Exception {
        control.grantResult = GrantResult.INVENTORY_FULL;

        var response = sendAsAdmin("POST /api/items", "{\"avatarId\":1,\"itemId\":17592186044416}");

        assertThat(response.statusCode()).isEqualTo(409);
        assertThat(response.body()).contains("was not granted", "avatarId=1", "65536 items");
    }

    @Test
    void refusesExcessGrantAndClosesItsConnection() throws Exception {
        String body = "{\"avatarId\":1,\"itemId\":17592186044416}";
        AdminServer.Route route = Objects.requireNonNull(routes.get("POST /api/items"));
        var started = new Semaphore(0);
        var outageEnd = new CompletableFuture<Boolean>();
        control.onGrant = () -> {
            started.release();
            outageEnd.join();
            throw new ApiException(ApiException.UNAVAILABLE, "the grant timed out");
        };
        try (var executor = Executors.newVirtualThreadPerTaskExecutor()) {
            try {
                for (int index = 0; index < WaitingRequests.MAX_COUNT; index++) {
                    var _ = executor.submit(() -> route.answer(body.getBytes(StandardCharsets.UTF_8)));
                }
                assertThat(started.tryAcquire(WaitingRequests.MAX_COUNT, 1, TimeUnit.MINUTES))
                        .isTrue();
                control.onGrant = () -> {};

                var response = sendAsAdmin("POST /api/items", body);

                assertThat(response.statusCode()).isEqualTo(503);
                assertThat(response.body()).contains("maxWaitingRequests=448");
                assertThat(response.headers().firstValue("Connection")).contains("close");
            } finally {
                outageEnd.complete(true);
            }
        }
        assertThat(sendAsAdmin("POST /api/items", body).statusCode()).isEqualTo(200);
    }

    @Test
    void keepsIdleConnectionOfEveryAllowedCaller() throws Exception {
        List<Socket> sockets = new ArrayList<>();
        var loopback = InetAddress.getLoopbackAddress();
        try (AdminServer plainServer = AdminServer.start(
                new InetSocketAddress(loopback, 0), null, credentials.readAdminToken(), tokens, routes)) {
            for (int index = 0; index < WaitingRequests.MAX_COUNT; index++) {
                sockets.add(new Socket(loopback, plainServer.getPort()));
                assertThat(requestHealth(sockets.getLast())).contains("200");
            }
            for (Socket socket : sockets.reversed()) {
                assertThatCode(() -> assertThat(requestHealth(socket)).contains("200"))
                        .as("second response")
                        .doesNotThrowAnyException();
            }
        } finally {
            for (Socket socket : sockets) {
                socket.close();
            }
        }
    }

    /** Reads the whole response, and returns its status line, or an empty string if the server has closed the connection. */
    private static String requestHealth(Socket socket) throws IOException {
        socket.getOutputStream().write("GET /health HTTP/1.1\r\n\r\n".getBytes(StandardCharsets.US_ASCII));
        var reader = new BufferedReader(new InputStreamReader(socket.getInputStream(), StandardCharsets.US_ASCII));
        List<String> headers = reader.lines().takeWhile(line -> !line.isEmpty()).toList();
        for (String header : headers) {
            if (header.toLowerCase(Locale.ROOT).startsWith("content-length: ")) {
                var _ = reader.skip(Long.parseLong(header.substring(header.indexOf(' ') + 1)));
            }
        }
        return headers.isEmpty() ? "" : headers.getFirst();
    }

    @Test
    void failsClusterHealthForUnsafeLayoutButNotForStoppedNode() throws Exception {
        var fatalLoss = new Redundancy.Loss(false, 1, 1, List.of("a problem"));
        control.redundancy = new Redundancy(false, 3, List.of(), fatalLoss, SURVIVABLE_LOSS, 7, 4);
        assertThat(send("GET /health/cluster", "", "").statusCode()).isEqualTo(200);
        assertThat(send("GET /health/redundancy", "", "").statusCode()).isEqualTo(503);
        assertThat(sendAsAdmin("GET /metrics", "").body())
                .contains("throng_survives_two_nodes 0.0", "throng_survives_zone 1.0", "throng_zones 3.0")
                .contains("throng_needed_nodes 7.0", "throng_needed_gateways 4.0");

        control.redundancy = new Redundancy(false, 3, List.of("a problem"), fatalLoss, fatalLoss, 7, 4);
        assertThat(send("GET /health/cluster", "", "").statusCode()).isEqualTo(503);
        assertThat(send("GET /ready", "", "").statusCode()).isEqualTo(200);
        assertThat(Json.MAPPER
                        .readValue(sendAsAdmin("GET /api/cluster", "").body(), AdminMessages.ClusterStatus.class)
                        .redundancy())
                .isEqualTo(control.redundancy);
    }

    @Test
    void reportsAdmissionLimitsOnlyToAnAdmin() throws Exception {
        assertThat(Json.MAPPER.readValue(sendAsAdmin("GET /api/admission", "").body(), AdmissionStatus.class))
                .isEqualTo(control.findAdmissionStatus());
        assertThat(send("GET /api/admission", "", "").statusCode()).isEqualTo(401);
    }

    @Test
    void exportsPrometheusMetrics() throws Exception {
        assertThat(sendAsAdmin("GET /metrics", "").body())
                .contains(
                        "throng_load_avatars 12.0",
                        "throng_world_tick_overruns_total 3.0",
                        "throng_statistic{name=\"peerConnects\"} 5.0",
                        "process_cpu_seconds_total");
    }

    @Test
    void exportsEveryMetricThatAlertsAndDashboardUse() throws Exception {
        String exported = sendAsAdmin("GET /metrics", "").body();
        for (String file : List.of("alerts.yml", "grafana-dashboard.json")) {
            assertThat(Pattern.compile("\\b(throng|process)_\\w+")
                            .matcher(Files.readString(Path.of("../deploy", file)))
                            .results()
                            .map(MatchResult::group))
                    .isNotEmpty()
                    .allSatisfy(name -> assertThat(exported).contains("# TYPE " + name + " "));
        }
    }

    @Test
    void clusterStatusListsUnreachableNodes() throws Exception {
        var stopped =
                new NodeDescriptor(2, 1, "domain", "", "", "https://127.0.0.1:" + FreePorts.reserveBlocks(1), 3000);
        control.knownNodes = List.of(new NodeDescriptor(1, 1, "domain", "", "", getAddress(), 3000), stopped);
        AdminMessages.ClusterStatus status =
                Json.MAPPER.readValue(sendAsAdmin("GET /api/cluster", "").body(), AdminMessages.ClusterStatus.class);
        assertThat(status.nodes()).containsExactly(control.getStatus());
        assertThat(status.unreachableNodes()).containsExactly(stopped);
    }

    @Test
    void clusterStatusOmitsServerOfAnotherWorld() throws Exception {
        var founder = new NodeDescriptor(1, 1, "domain", "", "", getAddress(), 3000);
        control.knownNodes = List.of(founder);
        control.clusterId = 43;
        AdminMessages.ClusterStatus status =
                Json.MAPPER.readValue(sendAsAdmin("GET /api/cluster", "").body(), AdminMessages.ClusterStatus.class);
        assertThat(status.nodes()).isEmpty();
        assertThat(status.unreachableNodes()).containsExactly(founder);
    }

    @Test
    void servesNoResourceOutsideWebRoot() throws Exception {
        assertThat(send("GET /../outside.html", "", "").statusCode()).isEqualTo(404);
        assertThat(send("GET /%2e%2e/outside.html", "", "").statusCode()).isEqualTo(404);
        assertThat(send("GET /inside.html", "", "").body()).isEqualTo("inside\n");
    }

    private HttpResponse<String> sendAsAdmin(String route, String body) throws Exception {
        return send(route, credentials.readAdminToken(), body);
    }

    private HttpResponse<String> send(String route, String token, String body) throws Exception {
        String[] methodAndPath = route.split(" ", 2);
        var request = HttpRequest.newBuilder(URI.create(getAddress() + methodAndPath[1]));
        if (methodAndPath[0].equals("POST")) {
            request.POST(HttpRequest.BodyPublishers.ofString(body));
        }
        if (!token.isEmpty()) {
            request.header("Authorization", "Bearer " + token);
        }
        return http.send(request.build(), HttpResponse.BodyHandlers.ofString());
    }

    private String getAddress() {
        return "https://127.0.0.1:" + server.getPort();
    }
}
