package dev.throng.gateway;

import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;

/** Work for one of a gateway's threads. Any thread may add a task, and the tasks of each run in order. */
final class TaskQueue implements Executor {
    private final Queue<Runnable> tasks = new ConcurrentLinkedQueue<>();
    private final Runnable wake;

    TaskQueue(Runnable wake) {
        this.wake = wake;
    }

    @Override
    public void execute(Runnable task) {
        tasks.add(task);
        wake.run();
    }

    /** Adds a task that can wait for the thread's next poll, which comes within about a tick while it has sessions. */
    void executeLazily(Runnable task) {
        tasks.add(task);
    }

    boolean isEmpty() {
        return tasks.isEmpty();
    }

    void runTasks() {
        for (Runnable task; (task = tasks.poll()) != null; ) {
            task.run();
        }
    }
}
