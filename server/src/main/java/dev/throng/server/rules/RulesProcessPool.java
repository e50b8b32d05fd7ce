package dev.throng.server.rules;

import dev.throng.server.rules.RulesScheduler.Task;
import dev.throng.world.entity.RulesCall;
import dev.throng.world.entity.RulesOutcome;
import dev.throng.world.shard.RulesEvaluator;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs a jar's rules in two child processes. A call that times out or ends its process is aborted, and the process is replaced. */
public final class RulesProcessPool implements RulesEvaluator, AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(RulesProcessPool.class);
    private static final int WATCHDOG_INTERVAL_MS = 50;
    private static final int SLOW_CALL_MS = 200;

    /** Covers a static initializer that uses its whole budget. */
    private static final int CALL_TIMEOUT_MS = 5_000;

    private static final Duration START_RETRY_DELAY = Duration.ofSeconds(1);

    private final byte[] jar;
    private final Path jarFile;
    private final List<String> nodeJvmOptions;
    private final RulesScheduler scheduler = new RulesScheduler(System::nanoTime);
    private final List<Supervisor> supervisors = List.of(new Supervisor(), new Supervisor());
    private final List<Thread> threads = new ArrayList<>();
    private volatile int stateVersion;

    private RulesProcessPool(byte[] jar, Path jarFile, List<String> nodeJvmOptions) {
        this.nodeJvmOptions = nodeJvmOptions;
        this.jar = jar;
        this.jarFile = jarFile;
    }

    /** Throws if a child process cannot load {@code jar}, which comes from {@link RulesJar#repack}. */
    public static RulesProcessPool start(byte[] jar, Path jarFile) throws IOException {
        return start(jar, jarFile, ManagementFactory.getRuntimeMXBean().getInputArguments());
    }

    static RulesProcessPool start(byte[] jar, Path jarFile, List<String> nodeJvmOptions) throws IOException {
        var pool = new RulesProcessPool(jar, jarFile, nodeJvmOptions);
        pool.supervisors.getFirst().initialProcess = pool.startProcess();
        Thread.Builder builder = Thread.ofPlatform().daemon().name("rules-supervisor-", 1);
        pool.supervisors.forEach(supervisor -> pool.threads.add(builder.start(supervisor::runProcesses)));
        pool.threads.add(builder.name("rules-watchdog").start(pool::runWatchdog));
        return pool;
    }

    @Override
    public CompletableFuture<RulesOutcome> evaluateCall(RulesCall call, BooleanSupplier cancelled) {
        return submitTask(new Task(call, false, cancelled));
    }

    @Override
    public CompletableFuture<RulesOutcome> repeatCall(RulesCall call) {
        return submitTask(new Task(call, true, () -> false));
    }

    public int getStateVersion() {
        return stateVersion;
    }

    /** Ends the processes once they are idle. They also end with this JVM. */
    @Override
    public void close() {
        threads.forEach(Thread::interrupt);
    }

    private RulesProcess startProcess() throws IOException {
        var process = new RulesProcess(nodeJvmOptions, System.getProperty("java.class.path"), jarFile);
        try {
            stateVersion = process.loadJar(jar);
            return process;
        } catch (InvalidJarException e) {
            process.close();
            throw e;
        } catch (IOException e) {
            process.close();
            throw new IOException(
                    "a child JVM exited while loading the rules jar; its cause precedes this on standard error", e);
        }
    }

    private CompletableFuture<RulesOutcome> submitTask(Task task) {
        scheduler.addTask(task);
        return task.outcome;
    }

    /** Counts intervals instead of reading a clock, so that a pause of the node or its machine aborts no call. */
    private void runWatchdog() {
        try {
            while (true) {
                Thread.sleep(WATCHDOG_INTERVAL_MS);
                supervisors.forEach(Supervisor::advanceCallTime);
            }
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
        }
    }

    private record RunningCall(Task task, RulesProcess process) {}

    /** Keeps one process running, and passes tasks to it. */
    private final class Supervisor {
        private @Nullable RunningCall runningCall;
        private @Nullable RulesProcess initialProcess;
        private int elapsedMs;

        /** The task during which the previous process ended. */
        private @Nullable Task interruptedTask;

        void runProcesses() {
            try {
                while (true) {
                    try (var process = initialProcess != null ? initialProcess : startProcess()) {
                        initialProcess = null;
                        runTasks(process);
                    } catch (IOException e) {
                        LOG.error("Cannot start a process for the game rules; retrying: {}", e.toString());
                        Thread.sleep(START_RETRY_DELAY);
                    }
                }
            } catch (InterruptedException _) {
                Thread.currentThread().interrupt();
            }
        }

        /** Returns when {@code process} has ended. Something else may have killed it, so a task that did not time out gets a second attempt. */
        private void runTasks(RulesProcess process) throws InterruptedException {
            while (true) {
                boolean retry = interruptedTask != null;
                Task task = interruptedTask != null ? interruptedTask : scheduler.takeTask();
                interruptedTask = null;
                if (task.cancelled.getAsBoolean()) {
                    task.outcome.complete(RulesOutcome.ABORTED);
                }
                if (!task.outcome.isDone() && !tryRunTask(process, task, retry)) {
                    interruptedTask = task;
                    return;
                }
                scheduler.finishTask(task);
            }
        }

        /** Returns whether {@code process} is still usable. */
        private boolean tryRunTask(RulesProcess process, Task task, boolean retry) {
            startCallTimer(new RunningCall(task, process));
            try {
                RulesWorker.Reply reply = process.evaluateCall(task.call);
                boolean timedOut = stopCallTimer();
                if (!reply.failureDescription().isEmpty()) {
                    LOG.error(
                            "Game rules failed for avatarId={}; such calls are rejected: {}",
                            task.call.avatarId(),
                            reply.failureDescription());
                }
                task.outcome.complete(reply.outcome());
                return !timedOut;
            } catch (IOException _) {
                boolean timedOut = stopCallTimer();
                if (timedOut || retry) {
                    LOG.error(
                            "Game rules failed for avatarId={}: the call {}, and is rejected",
                            task.call.avatarId(),
                            timedOut ? "exceeded timeoutMs=" + CALL_TIMEOUT_MS : "ended its process twice");
                    scheduler.markTaskSlow(task, CALL_TIMEOUT_MS);
                    task.outcome.complete(RulesOutcome.ABORTED);
                }
                return false;
            }
        }

        private synchronized void startCallTimer(RunningCall call) {
            runningCall = call;
            elapsedMs = 0;
        }

        /** Returns whether the watchdog has killed the process. */
        private synchronized boolean stopCallTimer() {
            runningCall = null;
            return elapsedMs >= CALL_TIMEOUT_MS;
        }

        synchronized void advanceCallTime() {
            if (runningCall != null) {
                elapsedMs += WATCHDOG_INTERVAL_MS;
                if (elapsedMs >= CALL_TIMEOUT_MS) {
                    runningCall.process.close();
                } else if (elapsedMs >= SLOW_CALL_MS) {
                    scheduler.markTaskSlow(runningCall.task, WATCHDOG_INTERVAL_MS);
                }
            }
        }
    }
}
