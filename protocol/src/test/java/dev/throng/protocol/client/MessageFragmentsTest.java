package dev.throng.protocol.client;

import static org.assertj.core.api.Assertions.assertThat;

import dev.throng.protocol.codec.ByteWriter;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class MessageFragmentsTest {
    @Test
    void reassemblesSuccessiveMessagesWhetherOrNotTheBufferIsReused() {
        var random = new Random(1);
        var fragments = new MessageFragments();
        for (int length : List.of(3_000, 1_401, 8_192, 8_193, 100_000, 2_000)) {
            var expected = new byte[length];
            random.nextBytes(expected);
            ByteWriter message = null;
            for (int offset = 0; offset < length; offset += MessageFragments.MAX_PAYLOAD_BYTES) {
                assertThat(message).isNull();
                byte[] fragment = MessageFragments.encodeFragment(expected, offset, length - offset);
                message = fragments.addFragment(fragment, 0, fragment.length);
            }
            assertThat(message.toByteArray()).isEqualTo(expected);
        }
    }
}
