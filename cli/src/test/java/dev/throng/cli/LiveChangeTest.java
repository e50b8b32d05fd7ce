package dev.throng.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import dev.throng.gateway.token.JwtTokens;
import dev.throng.loadtest.cluster.ClusterManifest;
import dev.throng.loadtest.cluster.ClusterOptions;
import dev.throng.loadtest.cluster.LocalCluster;
import dev.throng.protocol.game.Action;
import dev.throng.protocol.game.ActionStatus;
import dev.throng.protocol.game.Identity;
import dev.throng.protocol.game.Position;
import dev.throng.protocol.game.Roster;
import dev.throng.protocol.node.WorldStatus;
import dev.throng.rules.GameRules;
import dev.throng.server.DurableFiles;
import dev.throng.server.Json;
import dev.throng.server.UsageException;
import dev.throng.server.admin.AdminClient;
import dev.throng.server.backup.OnlineBackup;
import dev.throng.server.security.Credentials;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.Base64;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Changes the rules jar and the token key while players act and nodes fail. {@code -DplayerCount} sets the load. */
class LiveChangeTest {
    private static final int PLAYER_COUNT = Integer.getInteger("playerCount", 10);
    private static final Duration ACTION_INTERVAL = Duration.ofMillis(500);

    /** Counts in two bytes. It has no state version, and fails on any other layout. */
    public static final class ShortRules implements GameRules {
        @Override
        public byte[] createState(long avatarId) {
            return new byte[Short.BYTES];
        }

        @Override
        public Optional<byte[]> applyAction(Actor actor, byte[] payload) {
            short count = (short) (ByteBuffer.wrap(actor.state()).getShort() + 1);
            return Optional.of(ByteBuffer.allocate(Short.BYTES).putShort(count).array())
                    .filter(_ -> actor.state().length == Short.BYTES);
        }
    }

    public static final class IntRules implements GameRules {
        @Override
        public int getStateVersion() {
            return 1;
        }

        @Override
        public Optional<byte[]> applyAction(Actor actor, byte[] payload) {
            return Optional.of(ByteBuffer.allocate(Integer.BYTES)
                    .putInt(ByteBuffer.wrap(actor.state()).getInt() + 1)
                    .array());
        }

        @Override
        public byte[] convertAvatarState(byte[] state, int fromVersion, int toVersion) {
            return toVersion == 1 ? new byte[] {0, 0, state[0], state[1]} : new byte[] {state[2], state[3]};
        }
    }

    @TempDir
    Path directory;

    private final AtomicReference<JwtTokens> issuer = new AtomicReference<>();
    private final AtomicBoolean finished = new AtomicBoolean();
    private final List<TestPlayers.Player> players = new ArrayList<>();
    private final List<Long> latenciesMs = Collections.synchronizedList(new ArrayList<>());

    @Test
    void noSessionEndsAndEveryActionCountsOnce() throws Exception {
        Path shortJar = TestRulesJars.writeJar(Files.createDirectory(directory.resolve("short")), ShortRules.class);
        Path intJar = TestRulesJars.writeJar(directory, IntRules.class);
        Path stateDirectory = directory.resolve("cluster");
        var options = new ClusterOptions(
                stateDirectory, 5, Math.max(100, PLAYER_COUNT), null, false, shortJar, 0, false, null);
        try (LocalCluster cluster = LocalCluster.start(options);
                var clients = new TestPlayers(cluster);
                var executor = Executors.newVirtualThreadPerTaskExecutor()) {
            List<Future<Integer>> actionCounts = new ArrayList<>();
            try {
                issuer.set(new JwtTokens(cluster.getTokenKey(), InstantSource.system()));
                for (int index = 1; index <= PLAYER_COUNT; index++) {
                    long avatarId = index;
                    TestPlayers.Player player = clients.logIn(
                            () -> issueToken(issuer.get(), avatarId), new Position(index * 5_000, 1000, 0));
                    players.add(player);
                    actionCounts.add(executor.submit(() -> performActions(player)));
                }
                changeRulesAndKey(cluster, shortJar, intJar);
            } finally {
                finished.set(true);
            }

            for (int index = 0; index < PLAYER_COUNT; index++) {
                short actionCount = actionCounts.get(index).get().shortValue();
                assertThat(ByteBuffer.wrap(players.get(index).getState().customState())
                                .getShort())
                        .isEqualTo(actionCount);
            }
            assertThat(cluster.fetchStatuses())
                    .map(status -> status.world().counters().get(WorldStatus.STATE_DIVERGENCES))
                    .containsOnly(0L);
            Collections.sort(latenciesMs);
            System.out.printf(
                    "actionCount=%d p50Ms=%d p99Ms=%d maxMs=%d%n",
                    latenciesMs.size(),
                    latenciesMs.get(latenciesMs.size() / 2),
                    latenciesMs.get(latenciesMs.size() * 99 / 100),
                    latenciesMs.getLast());
        }
    }

    private void changeRulesAndKey(LocalCluster cluster, Path shortJar, Path intJar) throws IOException {
        AdminClient admin = cluster.getAdminClient();
        Path credentials = cluster.getCredentials().directory();
        JwtTokens oldIssuer = issuer.get();
        byte[] newKey = "0123456789abcdef".repeat(4).getBytes(StandardCharsets.US_ASCII);
        var newIssuer = new JwtTokens(newKey, InstantSource.system());
        DurableFiles.write(
                credentials.resolve("token-keys.json"),
                Json.MAPPER.writeValueAsBytes(Map.of(
                        "keys",
                        List.of(Map.of(
                                "kty",
                                "oct",
                                "k",
                                Base64.getUrlEncoder().withoutPadding().encodeToString(newKey))))));
        waitForTokenStatus(cluster, newIssuer, 200);
        issuer.set(newIssuer);

        int killedId = players.getFirst().getOwnerNodeId();
        String address = cluster.getAdminAddress(killedId % 5 + 1);
        cluster.kill(killedId);
        assertThatThrownBy(() -> admin.deployRules(address, new byte[100]))
                .isInstanceOf(UsageException.class)
                .hasMessageContaining("cannot be read as a jar");
        Path otherCredentials = Files.createDirectory(directory.resolve("other-credentials"));
        Files.copy(credentials.resolve("ca.pem"), otherCredentials.resolve("ca.pem"));
        for (String name : List.of("admin.token", "rules.token")) {
            Files.copy(credentials.resolve("admin.token"), otherCredentials.resolve(name));
        }
        try (var operator = new AdminClient(new Credentials(otherCredentials))) {
            assertThatThrownBy(() -> operator.deployRules(address, Files.readAllBytes(intJar)))
                    .hasMessageContaining("status=401");
        }
        JsonNode deployment = admin.deployRules(address, Files.readAllBytes(intJar));
        assertThat(deployment.path("unstagedNodeIds")).map(JsonNode::asInt).containsExactly(killedId);
        waitForStateLength(Integer.BYTES);

        DurableFiles.write(credentials.resolve("token.key"), Base64.getEncoder().encode(newKey));
        cluster.restart(killedId);
        int addedId = cluster.addNode();
        cluster.waitUntilReady(List.of(killedId, addedId));
        for (int nodeId : List.of(killedId, addedId)) {
            Path jar = ClusterManifest.getDataDirectory(cluster.getOptions().stateDirectory(), nodeId)
                    .resolve("rules-%s.jar".formatted(deployment.path("rulesId").asText()));
            await().atMost(TestPlayers.TIMEOUT)
                    .untilAsserted(() -> assertThat(jar).hasSameBinaryContentAs(intJar));
        }
        waitForTokenStatus(cluster, oldIssuer, 401);

        // The killed node's clients resume with the new key.
        cluster.kill(killedId % 5 + 1);
        assertThat(admin.deployRules(cluster.getAdminAddress(addedId), Files.readAllBytes(shortJar))
                        .path("converterRulesId"))
                .isEqualTo(deployment.path("rulesId"));
        waitForStateLength(Short.BYTES);
        assertThat(OnlineBackup.create(
                                cluster.getCredentials(),
                                cluster.getAdminAddress(addedId),
                                directory.resolve("world.zip"),
                                TestPlayers.TIMEOUT)
                        .rulesIds())
                .hasSize(2);
    }

    private int performActions(TestPlayers.Player player) throws InterruptedException {
        int actionCount = 0;
        for (; !finished.get(); actionCount++) {
            long startNs = System.nanoTime();
            assertThat(player.performAction(new Action.Custom(new byte[1]))).isEqualTo(ActionStatus.OK);
            latenciesMs.add(TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNs));
            Thread.sleep(ACTION_INTERVAL);
        }
        return actionCount;
    }

    private void waitForStateLength(int length) {
        await().atMost(TestPlayers.TIMEOUT)
                .until(() ->
                        players.stream().allMatch(player -> player.getState().customState().length == length));
    }

    /** The map accepts login tokens, so it shows which keys a server has loaded. */
    private static void waitForTokenStatus(LocalCluster cluster, JwtTokens tokens, int status) {
        try (var http =
                HttpClient.newBuilder().proxy(HttpClient.Builder.NO_PROXY).build()) {
            for (int nodeId : cluster.listNodeIds()) {
                HttpRequest request = HttpRequest.newBuilder(URI.create(cluster.getAdminAddress(nodeId) + "/api/map"))
                        .header("Authorization", "Bearer " + issueToken(tokens, 1))
                        .build();
                await().atMost(TestPlayers.TIMEOUT)
                        .until(() -> http.send(request, HttpResponse.BodyHandlers.discarding())
                                        .statusCode()
                                == status);
            }
        }
    }

    private static String issueToken(JwtTokens tokens, long avatarId) {
        return tokens.issueToken(new Identity(avatarId, false, Roster.NONE), Duration.ofHours(1));
    }
}
