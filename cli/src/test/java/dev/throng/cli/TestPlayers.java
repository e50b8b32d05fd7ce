package dev.throng.cli;

import dev.throng.client.ClientListener;
import dev.throng.client.ClientLoop;
import dev.throng.client.LoginOptions;
import dev.throng.client.ThrongClient;
import dev.throng.client.netty.NettyClientGroup;
import dev.throng.gateway.token.JwtTokens;
import dev.throng.loadtest.cluster.LocalCluster;
import dev.throng.protocol.client.EntityView;
import dev.throng.protocol.game.Action;
import dev.throng.protocol.game.ActionStatus;
import dev.throng.protocol.game.AvatarState;
import dev.throng.protocol.game.Identity;
import dev.throng.protocol.game.Input;
import dev.throng.protocol.game.Limits;
import dev.throng.protocol.game.Position;
import dev.throng.protocol.game.Roster;
import java.io.IOException;
import java.time.Duration;
import java.time.InstantSource;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

/** Clients of a local cluster with blocking calls, for the test's thread. */
final class TestPlayers implements AutoCloseable {
    /** Only a hang reaches it. */
    static final Duration TIMEOUT = Duration.ofMinutes(2);

    private final LocalCluster cluster;
    private final NettyClientGroup group;
    private final ClientLoop loop;

    TestPlayers(LocalCluster cluster) throws IOException {
        this.cluster = cluster;
        group = new NettyClientGroup(1, cluster.getCredentials().getAuthorityFile());
        loop = group.getLoops().getFirst();
    }

    Player logIn(long avatarId, Position spawn) {
        return logIn(issueToken(avatarId, Roster.NONE), spawn);
    }

    Player logIn(String token, Position spawn) {
        return logIn(() -> token, spawn, false);
    }

    /** The client asks {@code tokens} again for each resume. */
    Player logIn(Supplier<String> tokens, Position spawn) {
        return logIn(tokens, spawn, false);
    }

    Player logInAtSavedPosition(long avatarId) {
        return logInAtSavedPosition(avatarId, Roster.NONE);
    }

    Player logInAtSavedPosition(long avatarId, Roster party) {
        return logIn(() -> issueToken(avatarId, party), new Position(0, 0, 0), true);
    }

    private String issueToken(long avatarId, Roster party) {
        var tokens = new JwtTokens(cluster.getTokenKey(), InstantSource.system());
        return tokens.issueToken(new Identity(avatarId, false, party), Duration.ofHours(1));
    }

    private Player logIn(Supplier<String> tokens, Position spawn, boolean preferSavedPosition) {
        var player = new Player();
        var options = new LoginOptions(cluster.getClientAddresses(), tokens::get, spawn, preferSavedPosition);
        loop.schedule(loop.nanoTime(), () -> player.client = loop.login(options, player));
        player.waitForResult(player.loggedIn);
        return player;
    }

    @Override
    public void close() {
        group.close();
    }

    /** One avatar, which sends an idle input each tick. */
    final class Player implements ClientListener {
        private final CompletableFuture<AvatarState> loggedIn = new CompletableFuture<>();
        private final CompletableFuture<AvatarState> closed = new CompletableFuture<>();
        private final Map<Long, CompletableFuture<ActionStatus>> results = new HashMap<>();
        private ThrongClient client;

        ActionStatus performAction(Action action) {
            var result = new CompletableFuture<ActionStatus>();
            loop.schedule(loop.nanoTime(), () -> results.put(client.sendInput(new Input(0, 0, 0, 0, action)), result));
            return waitForResult(result);
        }

        /** Waits for the end of the session, and returns its reason and detail. */
        String waitForClose() {
            return closed.orTimeout(TIMEOUT.toSeconds(), TimeUnit.SECONDS)
                    .handle((_, failure) -> String.valueOf(failure.getMessage()))
                    .join();
        }

        AvatarState getState() {
            return callOnLoop(() -> client.getState());
        }

        /** Returns the owner of the avatar's latest version, or 0 before the first view frame. */
        int getOwnerNodeId() {
            return callOnLoop(() -> {
                EntityView own = client.findEntity(client.getState().avatarId());
                return own == null ? 0 : own.ownerNodeId();
            });
        }

        @Override
        public void onLoggedIn(AvatarState state) {
            loggedIn.complete(state);
            sendIdleInput();
        }

        @Override
        public void onActionResult(long sequence, ActionStatus status) {
            if (status != ActionStatus.PENDING) {
                results.remove(sequence).complete(status);
            }
        }

        @Override
        public void onClosed(CloseReason reason, String detail) {
            closed.completeExceptionally(new IOException(reason + ": " + detail));
        }

        private void sendIdleInput() {
            if (!closed.isDone()) {
                client.sendInput(new Input(0, 0, 0, 0, null));
                loop.schedule(loop.nanoTime() + Limits.TICK_NS, this::sendIdleInput);
            }
        }

        private <T> T callOnLoop(Supplier<T> task) {
            var result = new CompletableFuture<T>();
            loop.schedule(loop.nanoTime(), () -> result.complete(task.get()));
            return waitForResult(result);
        }

        private <T> T waitForResult(CompletableFuture<T> result) {
            CompletableFuture.anyOf(result, closed)
                    .orTimeout(TIMEOUT.toSeconds(), TimeUnit.SECONDS)
                    .join();
            return result.join();
        }
    }
}
