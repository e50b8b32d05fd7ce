package dev.throng.gateway.view;

import static org.assertj.core.api.Assertions.assertThat;

import dev.throng.gateway.view.fixture.CheckedClient;
import dev.throng.gateway.view.fixture.FakeWorld;
import dev.throng.protocol.node.Rectangle;
import java.util.List;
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

    private static long getMaxLag(CheckedClient client, int nearestCount) {
        return client.listNearestAvatars(nearestCount).stream()
                .mapToLong(client::getLag)
                .max()
                .orElseThrow();
    }
}
