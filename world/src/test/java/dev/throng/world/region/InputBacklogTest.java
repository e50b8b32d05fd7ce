package dev.throng.world.region;

import static org.assertj.core.api.Assertions.assertThat;

import dev.throng.protocol.codec.ByteWriter;
import dev.throng.protocol.game.Action;
import dev.throng.protocol.game.Input;
import dev.throng.protocol.node.GatewayRequest;
import dev.throng.protocol.node.InputRecords;
import dev.throng.world.shard.Entry;
import dev.throng.world.shard.WorldMessage;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Tests the inputs that reach a region's log other than straight from their gateway. */
class InputBacklogTest {
    private static final int GATEWAY_ID = 9;
    private static final int TARGET_REGION_ID = 65;

    private final InputBacklog backlog = new InputBacklog();

    @Test
    void deferredInputIsFollowedByItsAvatarsInputsInFlight() {
        backlog.addBatch(GATEWAY_ID, encodeRecords(1, 7, 8));
        collectEntry();
        backlog.addBatch(GATEWAY_ID, encodeRecords(2, 7, 8));
        collectEntry();

        byte[] deferred = encodeRecords(1, 7);
        backlog.deferRecord(7, deferred, 0, deferred.length);
        backlog.onCommitted();

        assertThat(collectEntry()).singleElement().satisfies(batch -> {
            assertThat(batch.gatewayNodeId()).isZero();
            assertThat(batch.records())
                    .startsWith(deferred)
                    .endsWith(encodeRecords(2, 7))
                    .hasSize(2 * deferred.length);
        });
        assertThat(collectEntry()).isEmpty();
    }

    @Test
    void forwardedInputsAreInFourEntries() {
        backlog.addForwardedRecords(encodeRecords(1, 7));

        for (int entryIndex = 0; entryIndex < 4; entryIndex++) {
            assertThat(collectEntry()).hasSize(1);
        }
        assertThat(collectEntry()).isEmpty();
    }

    @Test
    void forwardsOnlyInputsOfReleasedAvatarThatLeftBeforeTheCommit() {
        List<WorldMessage.ForwardedInputs> messages = new ArrayList<>();
        var forwarder = new InputForwarder(messages::add);
        forwarder.startEntry();
        forwarder.addRelease(7, TARGET_REGION_ID);

        forwarder.onBatch(createBatch(1, 90));
        forwarder.onCommitted(100);
        forwarder.onBatch(createBatch(2, 99));
        forwarder.onBatch(createBatch(3, 100));
        forwarder.startEntry();
        forwarder.onBatch(createBatch(4, 101));

        assertThat(messages).allMatch(message -> message.shardId() == TARGET_REGION_ID);
        assertThat(messages)
                .extracting(WorldMessage.ForwardedInputs::records)
                .containsExactly(encodeRecords(1, 7), encodeRecords(2, 7));
    }

    private List<Entry.InputBatch> collectEntry() {
        List<Entry.InputBatch> inputs = new ArrayList<>();
        backlog.collectInputs(inputs);
        return inputs;
    }

    private static GatewayRequest.Inputs createBatch(long sequence, long sendTimeNs) {
        return new GatewayRequest.Inputs(1, encodeRecords(sequence, 6, 7, 8), 3, sendTimeNs, sendTimeNs);
    }

    private static byte[] encodeRecords(long sequence, long... avatarIds) {
        var writer = new ByteWriter();
        for (long avatarId : avatarIds) {
            InputRecords.write(writer, avatarId, 1, sequence, new Input(1, 0, 0, 0, new Action.Emote(1)), 0);
        }
        return writer.toByteArray();
    }
}
