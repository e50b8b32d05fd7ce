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

    private Runnable wakeIoThread = () -> {};
    private volatile boolean ioThreadWaiting;

    /** Call it on the world thread. */
    void setIoThreadWakeUp(Runnable wakeUp) {
        wakeIoThread = wakeUp;
    }

    <T> T callLocked(Supplier<T> action) {
        lock.lock();
        try {
            return action.get();
        } finally {
            unlockOnWorldThread();
        }
    }

    void runLocked(Runnable action) {
        lock.lock();
        try {
            action.run();
        } finally {
            unlockOnWorldThread();
        }
    }

    /** Releases the lock, which the world thread holds once, for the duration of {@code action}. */
    void runUnlocked(Runnable action) {
        unlockOnWorldThread();
        try {
            action.run();
        } finally {
            lock.lock();
        }
    }

    /** Runs {@code action} for the I/O thread and returns true, unless the world thread holds the lock. That wakes the I/O thread when it unlocks. */
    boolean tryRunOnIoThread(Runnable action) {
        ioThreadWaiting = true;
        if (!lock.tryLock()) {
            return false;
        }
        ioThreadWaiting = false;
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

    private void unlockOnWorldThread() {
        lock.unlock();
        if (ioThreadWaiting && !lock.isHeldByCurrentThread()) {
            ioThreadWaiting = false;
            wakeIoThread.run();
        }
    }
}
