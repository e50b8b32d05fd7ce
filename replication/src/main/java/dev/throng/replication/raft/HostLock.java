package dev.throng.replication.raft;

import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Supplier;

/**
 * Shares a host's state between the world thread and {@link RaftIo}. The world thread holds it in each call into the host, except while
 * a state machine works. The I/O thread never waits for it.
 */
final class HostLock {
    private final ReentrantLock lock = new ReentrantLock();
    private final Queue<Runnable> deferredActions = new ArrayDeque<>();
    private boolean heldByIoThread;

    <T> T callLocked(Supplier<T> action) {
        lock.lock();
        try {
            return action.get();
        } finally {
            lock.unlock();
        }
    }

    void runLocked(Runnable action) {
        lock.lock();
        try {
            action.run();
        } finally {
            lock.unlock();
        }
    }

    /** Releases the lock, which the world thread holds once, for the duration of {@code action}. */
    void runUnlocked(Runnable action) {
        lock.unlock();
        try {
            action.run();
        } finally {
            lock.lock();
        }
    }

    /** Runs {@code action} for the I/O thread and returns true, unless the world thread holds the lock. */
    boolean tryRunOnIoThread(Runnable action) {
        if (!lock.tryLock()) {
            return false;
        }
        heldByIoThread = true;
        try {
            action.run();
            return true;
        } finally {
            heldByIoThread = false;
            lock.unlock();
        }
    }

    /** Runs {@code action} now on the world thread, and otherwise in its next poll. For a completion that can change a replica's role. */
    void runOnWorldThread(Runnable action) {
        if (heldByIoThread) {
            deferredActions.add(action);
        } else {
            action.run();
        }
    }

    boolean hasDeferredActions() {
        return !deferredActions.isEmpty();
    }

    void runDeferredActions() {
        while (!deferredActions.isEmpty()) {
            deferredActions.remove().run();
        }
    }
}
