package dev.throng.protocol.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.throng.protocol.codec.ByteReader;
import dev.throng.protocol.codec.ByteWriter;
import dev.throng.protocol.codec.MalformedMessageException;
import dev.throng.protocol.game.Action;
import dev.throng.protocol.game.Input;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class InputQueueTest {
    @Test
    void receiverHoldsTheSendersInputsUnderRandomResendsAndAcknowledgements() {
        var random = new SplittableRandom(7);
        var sender = new InputQueue();
        var receiver = new InputQueue();
        List<Input> sent = new ArrayList<>();
        for (int round = 0; round < 2000; round++) {
            for (int count = random.nextInt(40); count > 0; count--) {
                Action action = random.nextInt(5) == 0 ? new Action.Emote(sent.size()) : null;
                sent.add(new Input(random.nextInt(-70, 71), random.nextInt(-70, 71), -3, random.nextInt(256), action));
                assertThat(sender.add(sent.getLast())).isEqualTo(sent.size());
            }
            long sequence = random.nextLong(sender.getAcknowledgedSequence(), receiver.getLastSequence() + 1) + 1;
            while (sequence <= sender.getLastSequence()) {
                var writer = new ByteWriter();
                sequence = sender.writeMessage(writer, sequence);
                receiver.readMessage(new ByteReader(writer.array(), 1, writer.size() - 1));
            }
            int acknowledged = (int) receiver.getAcknowledgedSequence();
            List<Input> expected = sent.subList(acknowledged, sent.size());
            assertThat(LongStream.rangeClosed(acknowledged + 1L, receiver.getLastSequence())
                            .mapToObj(receiver::get))
                    .containsExactlyElementsOf(expected);
            assertThat((long) receiver.getActionCount())
                    .isEqualTo(expected.stream()
                            .filter(input -> input.action() != null)
                            .count());
            if (random.nextInt(8) == 0) {
                long applied = random.nextLong(acknowledged, sent.size() + 1);
                sender.acknowledge(applied);
                receiver.acknowledge(applied);
            }
        }
    }

    @Test
    void refusesAGap() {
        assertThatThrownBy(() -> new InputQueue().readMessage(new ByteReader(new byte[] {2, 0, 0, 0, 0, 0})))
                .isInstanceOf(MalformedMessageException.class)
                .hasMessage("firstSequence=2 must be in 1..1");
    }

    @Test
    void refusesAStepAboveTheSpeedLimit() {
        assertThatThrownBy(() -> new InputQueue().readMessage(new ByteReader(new byte[] {1, 100, 100, 0, 0, 0})))
                .isInstanceOf(MalformedMessageException.class)
                .hasMessageContaining("maxStep=125");
    }
}
