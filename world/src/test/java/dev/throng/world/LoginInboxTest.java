package dev.throng.world;

import static dev.throng.world.LoginInbox.MAX_MESSAGES_PER_POLL;
import static dev.throng.world.LoginInbox.MAX_QUEUED_COUNT;
import static dev.throng.world.LoginInbox.MIN_MESSAGES_PER_POLL;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class LoginInboxTest {
    private final LoginInbox inbox = new LoginInbox();
    private final List<Integer> handledNumbers = new ArrayList<>();
    private int addedCount;

    @Test
    void burstIsHandledInOrderAndInBoundedSteps() {
        while (addedCount < 10_000) {
            addMessage();
        }
        assertThat(handledNumbers).hasSize(MIN_MESSAGES_PER_POLL);

        int pollCount = 0;
        for (; inbox.hasQueuedMessages(); pollCount++) {
            int previousCount = handledNumbers.size();
            addMessage();
            inbox.handleQueuedMessages();
            assertThat(handledNumbers.size() - previousCount).isLessThanOrEqualTo(MAX_MESSAGES_PER_POLL);
        }

        assertThat(handledNumbers).hasSize(addedCount).isSorted();
        assertThat(pollCount).isLessThan(20);
    }

    @Test
    void messageBeyondTheQueueLimitIsDropped() {
        while (addedCount < MIN_MESSAGES_PER_POLL + MAX_QUEUED_COUNT) {
            assertThat(addMessage()).isTrue();
        }

        assertThat(addMessage()).isFalse();
    }

    private boolean addMessage() {
        int number = addedCount++;
        return inbox.tryAddMessage(() -> handledNumbers.add(number));
    }
}
