package dev.throng.gateway.view;

import static org.assertj.core.api.Assertions.assertThat;

import dev.throng.gateway.view.fixture.CheckedClient;
import dev.throng.gateway.view.fixture.FakeEntity;
import dev.throng.gateway.view.fixture.FakeWorld;
import dev.throng.protocol.client.SessionLimits;
import dev.throng.protocol.client.Tier;
import dev.throng.protocol.game.EntityEvent;
import dev.throng.protocol.game.Limits;
import dev.throng.protocol.node.Rectangle;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The size of a bystander's frames while each avatar of its first tier sends the most chat that one version can hold. */
class FrameSizeTest {
    private static final String LONGEST_CHAT = "x".repeat(Limits.MAX_CHAT_BYTES);

    @ParameterizedTest
    @CsvSource({"100, 3", "264, 1"})
    void chatBurstFitsTheMessageLimitAndLosesNoVersion(int speakerCount, int versionCount) {
        var world = new FakeWorld(1, 2);
        world.addRegion(Rectangle.WORLD, 2);
        FakeEntity bystander = world.addEntity(1, 10_000, 10_000);
        List<FakeEntity> speakers = world.addCrowd(speakerCount, new Rectangle(9_000, 9_000, 11_000, 11_000));
        speakers.stream().skip(100).limit(100).forEach(speaker -> speaker.performer = true);
        speakers.stream().skip(100).forEach(speaker -> speaker.x += 5_000);
        CheckedClient client = world.connectClient(bystander, 1);
        speakers.stream().skip(200).forEach(speaker -> client.view.setPinned(speaker.id(), true));
        world.runFor(2_000);
        List<FakeEntity> firstTier = speakers.stream()
                .filter(speaker -> client.findTier(speaker) == Tier.FIRST)
                .toList();
        speakers.forEach(speaker -> speaker.idle = true);
        world.runFor(2 * Limits.TICK_MS);

        client.writable = false;
        for (int tick = 0; tick < versionCount; tick++) {
            for (FakeEntity speaker : firstTier) {
                for (int sequence = 1; sequence <= Limits.MAX_UNRESOLVED_ACTIONS; sequence++) {
                    speaker.addEvent(new EntityEvent.Chatted(sequence, 0, LONGEST_CHAT));
                }
            }
            world.runFor(Limits.TICK_MS);
        }
        world.runFor(Limits.TICK_MS);
        client.writable = true;
        world.runFor(2_000);

        int expectedChatCount = firstTier.size() * versionCount * Limits.MAX_UNRESOLVED_ACTIONS;
        assertThat(expectedChatCount * Limits.MAX_CHAT_BYTES).isGreaterThan(SessionLimits.MAX_GATEWAY_MESSAGE_BYTES);
        assertThat(client.maxFrameBytes).isLessThan(SessionLimits.MAX_GATEWAY_MESSAGE_BYTES);
        assertThat(client.resetCount).isZero();
        assertThat(client.events.stream()
                        .filter(EntityEvent.Chatted.class::isInstance)
                        .count())
                .isEqualTo(expectedChatCount);
    }
}
