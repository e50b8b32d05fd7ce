package dev.throng.loadtest.history;

import static org.assertj.core.api.Assertions.assertThat;

import dev.throng.client.ClientListener;
import org.junit.jupiter.api.Test;

class RecordingListenerTest {
    /** The callbacks have default bodies, so the compiler would not notice one that never reaches the bot. */
    @Test
    void overridesEveryCallback() throws NoSuchMethodException {
        for (var callback : ClientListener.class.getMethods()) {
            var method = RecordingListener.class.getMethod(callback.getName(), callback.getParameterTypes());
            assertThat(method.getDeclaringClass()).as(callback.getName()).isEqualTo(RecordingListener.class);
        }
    }
}
