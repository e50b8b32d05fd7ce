package dev.throng.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.throng.client.ClientListener;
import dev.throng.client.LoginOptions;
import dev.throng.client.ThrongClient;
import dev.throng.protocol.game.Action;
import dev.throng.protocol.game.Identity;
import dev.throng.protocol.game.Ids;
import dev.throng.protocol.game.Input;
import dev.throng.protocol.game.Limits;
import dev.throng.protocol.game.Position;
import dev.throng.protocol.game.Roster;
import dev.throng.simulation.cluster.ClusterProfile;
import dev.throng.simulation.cluster.SimulatedCluster;
import dev.throng.simulation.cluster.SimulatedNode;
import dev.throng.simulation.runtime.EventLoop;
import dev.throng.world.GrantResult;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** An avatar has exactly the items whose grants were acknowledged. */
class ItemGrantTest {
    private static final long AVATAR_ID = 1;
    private static final long ITEM_ID = Ids.MIN_GRANTED_ITEM_ID;
    private static final int NODE_COUNT = 5;
    private static final int GRANTS_PER_TICK = 1_000;
    private static final Position SPAWN = new Position(100_000, 100_000, 0);

    private final EventLoop loop = new EventLoop();
    private final SimulatedCluster cluster =
            new SimulatedCluster(loop, ClusterProfile.createDataCentre(NODE_COUNT, 100), new SplittableRandom(1));
    private ThrongClient client;

    @BeforeEach
    void startCluster() {
        runForMs(5_000);
        logIn();
    }

    @Test
    void fullInventoryRefusesGrantsUntilItHasRoomAndCanLogIn() {
        List<CompletableFuture<GrantResult>> results = new ArrayList<>();
        for (int index = 0; index < Limits.MAX_GRANTED_INVENTORY_SIZE; index++) {
            results.add(startGrant(index % NODE_COUNT, AVATAR_ID, ITEM_ID + index));
            if (index % GRANTS_PER_TICK == 0) {
                runForMs(Limits.TICK_MS);
            }
        }
        runForMs(1_000);
        List<Long> refusedIds = listItemIds(results, GrantResult.INVENTORY_FULL);
        List<Long> grantedIds = listItemIds(results, GrantResult.GRANTED);
        assertThat(refusedIds).hasSize(Ids.STARTER_ITEM_COUNT);
        runAction(new Action.Logout());

        assertThat(runGrant(AVATAR_ID, refusedIds.getFirst())).isEqualTo(GrantResult.INVENTORY_FULL);
        assertThat(runGrant(AVATAR_ID, grantedIds.getFirst())).isEqualTo(GrantResult.GRANTED);
        assertThat(runGrant(2, grantedIds.getFirst())).isEqualTo(GrantResult.GRANTED_TO_ANOTHER_AVATAR);
        assertThat(runGrant(2, refusedIds.getLast())).isEqualTo(GrantResult.GRANTED);
        logIn();
        assertThat(listGrantedItemIds()).isEqualTo(grantedIds);

        assertThat(List.of(
                        runGrant(AVATAR_ID, refusedIds.getFirst(), 7), runGrant(AVATAR_ID, refusedIds.getFirst(), 8)))
                .containsOnly(GrantResult.INVENTORY_FULL);
        runAction(new Action.Drop(Ids.getStarterItemId(AVATAR_ID, 0)));
        assertThat(runGrant(AVATAR_ID, refusedIds.getFirst(), 7))
                .as("repeated request")
                .isEqualTo(GrantResult.INVENTORY_FULL);
        assertThat(runGrant(AVATAR_ID, refusedIds.getFirst(), 9)).isEqualTo(GrantResult.GRANTED);
        assertThat(runGrant(AVATAR_ID, refusedIds.getFirst(), 8)).isEqualTo(GrantResult.INVENTORY_FULL);
        assertThat(runGrant(AVATAR_ID, refusedIds.getFirst())).isEqualTo(GrantResult.GRANTED);
        assertThat(runGrant(AVATAR_ID, refusedIds.get(1))).isEqualTo(GrantResult.INVENTORY_FULL);
        assertThat(listGrantedItemIds().stream().filter(refusedIds::contains)).containsExactly(refusedIds.getFirst());
    }

    @Test
    void eachGrantIsAnsweredAndAppliedOnceWhileNodesRestart() {
        List<CompletableFuture<GrantResult>> results = new ArrayList<>();
        for (int nodeIndex = 0; nodeIndex < NODE_COUNT; nodeIndex++) {
            for (int step = 0; step < 30; step++) {
                results.add(startGrant((nodeIndex + 1) % NODE_COUNT, AVATAR_ID, ITEM_ID + results.size()));
                runForMs(3);
            }
            SimulatedNode node = cluster.getNodes().get(nodeIndex);
            node.stop(false);
            runForMs(2_000);
            node.start();
            runForMs(3_000);
        }

        assertThat(listItemIds(results, GrantResult.GRANTED))
                .hasSameSizeAs(results)
                .isEqualTo(listGrantedItemIds());
    }

    private static List<Long> listItemIds(List<CompletableFuture<GrantResult>> results, GrantResult expectedResult) {
        return LongStream.range(0, results.size())
                .filter(index -> results.get((int) index).getNow(null) == expectedResult)
                .mapToObj(index -> ITEM_ID + index)
                .toList();
    }

    private List<Long> listGrantedItemIds() {
        return Objects.requireNonNull(client.getState()).itemIds().stream()
                .filter(itemId -> itemId >= ITEM_ID)
                .sorted()
                .toList();
    }

    private CompletableFuture<GrantResult> startGrant(int nodeIndex, long avatarId, long itemId) {
        var result = new CompletableFuture<GrantResult>();
        cluster.getNodes().get(nodeIndex).findProcess().orElseThrow().getWorld().grantItem(avatarId, itemId, result);
        return result;
    }

    private GrantResult runGrant(long avatarId, long itemId) {
        return runGrant(avatarId, itemId, 0);
    }

    private GrantResult runGrant(long avatarId, long itemId, long requestKey) {
        var result = new CompletableFuture<GrantResult>();
        cluster.getNodes()
                .getFirst()
                .findProcess()
                .orElseThrow()
                .getWorld()
                .grantItem(avatarId, itemId, requestKey, result);
        runForMs(240);
        assertThat(result).as("answer for itemId=%d", itemId).isDone();
        return result.join();
    }

    private void logIn() {
        String token = cluster.getTokens().issueToken(new Identity(AVATAR_ID, false, Roster.NONE));
        client = cluster.getClientNetwork()
                .login(new LoginOptions(cluster.listClientAddresses(), () -> token, SPAWN), new ClientListener() {});
        runForMs(1_000);
    }

    private void runAction(Action action) {
        client.sendInput(new Input(0, 0, 0, 0, action));
        runForMs(1_000);
    }

    private void runForMs(int durationMs) {
        loop.runFor(TimeUnit.MILLISECONDS.toNanos(durationMs));
    }
}
