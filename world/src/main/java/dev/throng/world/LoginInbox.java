package dev.throng.world;

import java.util.ArrayDeque;
import java.util.Queue;

/**
 * Limits the login requests that the world thread handles between two polls, and keeps the rest in order. A burst would otherwise delay
 * the node's tick, and its lack of polls would look like a hung thread. No other message waits here, so the answers that complete
 * earlier logins overtake new ones.
 */
final class LoginInbox {
    /** About a millisecond of logins. */
    static final int MIN_MESSAGES_PER_POLL = 24;

    /** Tens of milliseconds. A poll takes half of a backlog up to this, so that its own cost cannot make the queued answers expire. */
    static final int MAX_MESSAGES_PER_POLL = 1_024;

    /** Further messages are dropped. Their senders repeat them, as they do for a leader that has failed. */
    static final int MAX_QUEUED_COUNT = 16_384;

    private final Queue<Runnable> handlers = new ArrayDeque<>();
    private int handledCount;

    /** Runs or queues a message's handler, and returns false if it drops the message. */
    boolean tryAddMessage(Runnable handler) {
        if (handlers.isEmpty() && handledCount < MIN_MESSAGES_PER_POLL) {
            handledCount++;
            handler.run();
            return true;
        }
        return handlers.size() < MAX_QUEUED_COUNT && handlers.add(handler);
    }

    /** Handles queued messages up to the limit. Call it once in each poll. */
    void handleQueuedMessages() {
        int maxCount = Math.clamp(handlers.size() / 2, MIN_MESSAGES_PER_POLL, MAX_MESSAGES_PER_POLL);
        for (; handledCount < maxCount && !handlers.isEmpty(); handledCount++) {
            handlers.remove().run();
        }
        handledCount = 0;
    }

    boolean hasQueuedMessages() {
        return !handlers.isEmpty();
    }
}
