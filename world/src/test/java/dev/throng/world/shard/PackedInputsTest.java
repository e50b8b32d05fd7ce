package dev.throng.world.shard;

import static org.assertj.core.api.Assertions.assertThat;

import dev.throng.protocol.codec.ByteWriter;
import dev.throng.protocol.game.Action;
import dev.throng.protocol.game.Ids;
import dev.throng.protocol.game.Input;
import dev.throng.protocol.node.InputRecords;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class PackedInputsTest {
    private record Sent(long avatarId, long sessionEpoch, long sequence, Input input, int hint) {}

    @Test
    void encodesTheDocumentedExample() {
        assertThat(HexFormat.of().formatHex(pack(List.of(new Sent(1, 0, 0, new Input(7, -1, 0, 64, null), 0)))))
                .isEqualTo("087f40");
    }

    @Test
    void readsEveryInputAsItWasSent() {
        var random = new SplittableRandom(1);
        List<Sent> expected = new ArrayList<>();
        long avatarId = 0;
        for (int index = 0; index < 20_000; index++) {
            avatarId = random.nextBoolean() ? avatarId + random.nextInt(3) : random.nextLong(Ids.MAX_STUDIO_ID);
            Action action = random.nextInt(4) == 0 ? new Action.Emote(1 + random.nextInt(3)) : null;
            var input = new Input(drawStep(random), drawStep(random), drawStep(random), random.nextInt(256), action);
            expected.add(new Sent(
                    avatarId,
                    random.nextBoolean() ? 1 : random.nextInt(Integer.MAX_VALUE),
                    random.nextBoolean() ? 5 : random.nextLong(Long.MAX_VALUE),
                    input,
                    action == null ? 0 : random.nextInt(1 << 20)));
        }

        List<Sent> actual = new ArrayList<>();
        for (var inputs = new PackedInputs(pack(expected)); inputs.hasNextInput(); ) {
            Input input = inputs.readInput();
            actual.add(new Sent(
                    inputs.getAvatarId(), inputs.getSessionEpoch(), inputs.getSequence(), input, inputs.getHint()));
        }

        assertThat(actual).isEqualTo(expected);
    }

    private static int drawStep(SplittableRandom random) {
        return random.nextBoolean() ? 0 : random.nextInt(-12, 13);
    }

    private static byte[] pack(List<Sent> inputs) {
        var records = new ByteWriter();
        inputs.forEach(sent -> InputRecords.write(
                records, sent.avatarId, (int) sent.sessionEpoch, sent.sequence, sent.input, sent.hint));
        return PackedInputs.packRecords(records);
    }
}
