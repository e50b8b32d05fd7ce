package dev.throng.gateway.view;

import static org.assertj.core.api.Assertions.assertThat;

import dev.throng.gateway.view.fixture.CheckedClient;
import dev.throng.gateway.view.fixture.FakeNode;
import dev.throng.gateway.view.fixture.FakeWorld;
import dev.throng.protocol.game.Limits;
import dev.throng.protocol.node.Rectangle;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class MassResumeTest {
    private static final int CROWD_SIZE = 800;

    @ParameterizedTest
    @CsvSource({"40, false, true", "40, true, false", "4, false, false"})
    void delaysOnlySecondTiersAndOnlyInBurstOfFailovers(int clientCount, boolean prepared, boolean expectsDelay) {
        var world = new FakeWorld(1, 2);
        world.addRegion(Rectangle.WORLD, 1);
        List<CheckedClient> clients = world.addCrowd(CROWD_SIZE, new Rectangle(0, 0, 3_000, 3_000)).stream()
                .limit(clientCount)
                .map(avatar -> world.connectClient(avatar, 2))
                .toList();
        world.runFor(1_000);
        clients.forEach(CheckedClient::disconnect);
        world.runFor(200);

        for (CheckedClient client : clients) {
            client.prepared = prepared;
            client.connect(2);
        }

        world.runFor(250);
        assertThat(clients).allSatisfy(client -> {
            assertThat(getMaxLag(client, 50)).isLessThanOrEqualTo(1);
            assertThat(getMaxLag(client, CROWD_SIZE) > SecondTiers.LIST_COUNT).isEqualTo(expectsDelay);
        });
        world.runFor(450);
        assertThat(clients).allSatisfy(client -> {
            assertThat(getMaxLag(client, CROWD_SIZE)).isLessThanOrEqualTo(SecondTiers.LIST_COUNT);
            assertThat(client.leftIds).isEmpty();
        });
    }

    @Test
    void viewsOfALargeBurstShareTheirMissedVersionsAndSelectNoTiersAtFirst() {
        var world = new FakeWorld(1, 2);
        world.addRegion(Rectangle.WORLD, 1);
        int promptCount = 2 * Limits.MAX_GROUP_SIZE;
        List<CheckedClient> clients = world.addCrowd(promptCount + 40, new Rectangle(0, 0, 3_000, 3_000)).stream()
                .map(avatar -> world.connectClient(avatar, 2))
                .toList();
        world.runFor(1_000);
        clients.forEach(CheckedClient::disconnect);
        world.runFor(400);
        for (CheckedClient client : clients.subList(0, promptCount)) {
            client.connect(2);
            client.disconnect();
        }
        FakeNode gateway = world.getNode(2);
        long initialSelectionCount = gateway.getCounter("viewSelections");
        List<CheckedClient> burst = clients.subList(promptCount, clients.size());

        burst.forEach(client -> client.connect(2));
        world.runFor(250);
        assertThat(burst).allMatch(client -> getMaxLag(client, 50) <= 1);
        assertThat(gateway.getCounter("viewSelections")).isEqualTo(initialSelectionCount);

        world.runFor(1_000);
        assertThat(gateway.getCounter("viewSelections")).isGreaterThanOrEqualTo(initialSelectionCount + burst.size());
        // Each view has missed 8 versions of 100 avatars.
        assertThat(gateway.getCounter("viewHistoryReads")).isBetween(1L, burst.size() * 100L * 8 / 4);
    }

    private static long getMaxLag(CheckedClient client, int nearestCount) {
        return client.listNearestAvatars(nearestCount).stream()
                .mapToLong(client::getLag)
                .max()
                .orElseThrow();
    }
}
