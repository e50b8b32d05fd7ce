package dev.throng.server;

import dev.throng.protocol.settings.RulesDeployment;
import dev.throng.protocol.settings.RulesVersion;
import dev.throng.server.rules.InvalidJarException;
import dev.throng.server.rules.RulesJar;
import dev.throng.server.rules.RulesProcessPool;
import dev.throng.world.entity.RulesCall;
import dev.throng.world.entity.RulesOutcome;
import dev.throng.world.shard.RulesEvaluator;
import dev.throng.world.shard.VersionedRules;
import java.io.EOFException;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Future;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.zip.ZipException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The child processes of each jar that a node runs or is about to. It fetches, starts and ends them on other threads than its callers'. */
final class RulesPools implements VersionedRules.Jars {
    private static final Logger LOG = LoggerFactory.getLogger(RulesPools.class);
    /** Covers the time from staging a jar until its deployment. */
    private static final Duration IDLE_TIMEOUT = Duration.ofMinutes(2);

    private static final Duration RETRY_INTERVAL = Duration.ofSeconds(5);

    private static final class Slot {
        final CompletableFuture<RulesProcessPool> pool = new CompletableFuture<>();
        final long createdNs = System.nanoTime();
        int pendingCallCount;
        long usedNs;
    }

    private final RulesArchive archive;
    private final Map<Long, Slot> slotsByRulesId = new HashMap<>();

    RulesPools(RulesArchive archive) {
        this.archive = archive;
    }

    /** Stores {@code jar} durably and returns once it runs. Throws {@link InvalidJarException} if it cannot, and then keeps no new file. */
    RulesVersion stageJar(byte[] jar) throws IOException {
        long rulesId = RulesArchive.computeId(jar);
        boolean known = archive.findJar(rulesId) != null;
        var _ = archive.addJar(jar);
        try {
            return new RulesVersion(rulesId, acquireSlot(rulesId, 0).pool.join().getStateVersion());
        } catch (CompletionException e) {
            if (e.getCause() instanceof InvalidJarException && !known) {
                archive.removeJar(rulesId);
            }
            throw e.getCause() instanceof IOException cause ? cause : new IOException(e.getCause());
        }
    }

    @Override
    public RulesEvaluator getEvaluator(long rulesId) {
        if (rulesId == VersionedRules.NO_RULES_ID) {
            return RulesEvaluator.NONE;
        }
        return new RulesEvaluator() {
            @Override
            public CompletableFuture<RulesOutcome> evaluateCall(RulesCall call, BooleanSupplier cancelled) {
                return submitCall(rulesId, pool -> pool.evaluateCall(call, cancelled));
            }

            @Override
            public CompletableFuture<RulesOutcome> repeatCall(RulesCall call) {
                return submitCall(rulesId, pool -> pool.repeatCall(call));
            }
        };
    }

    @Override
    public synchronized boolean isLoaded(long rulesId) {
        Slot slot = slotsByRulesId.get(rulesId);
        return slot != null && slot.pool.state() == Future.State.SUCCESS;
    }

    /** Starts the jars of {@code deployment}, and ends those that have been idle for {@link #IDLE_TIMEOUT}. */
    synchronized void retainJars(RulesDeployment deployment) {
        deployment.listRulesIds().forEach(rulesId -> acquireSlot(rulesId, 0));
        slotsByRulesId.values().removeIf(slot -> {
            boolean idle = slot.pendingCallCount == 0 && System.nanoTime() - slot.usedNs >= IDLE_TIMEOUT.toNanos();
            if (idle) {
                var _ = slot.pool.thenAccept(RulesProcessPool::close);
            }
            return idle;
        });
    }

    private CompletableFuture<RulesOutcome> submitCall(
            long rulesId, Function<RulesProcessPool, CompletableFuture<RulesOutcome>> call) {
        Slot slot = acquireSlot(rulesId, 1);
        return slot.pool.thenCompose(call).handle((outcome, _) -> {
            synchronized (this) {
                slot.pendingCallCount--;
            }
            return Objects.requireNonNullElse(outcome, RulesOutcome.ABORTED);
        });
    }

    private synchronized Slot acquireSlot(long rulesId, int callCount) {
        Slot slot = slotsByRulesId.get(rulesId);
        if (slot == null
                || (slot.pool.isCompletedExceptionally()
                        && System.nanoTime() - slot.createdNs >= RETRY_INTERVAL.toNanos())) {
            var started = new Slot();
            Thread.startVirtualThread(() -> startPool(rulesId, started.pool));
            slotsByRulesId.put(rulesId, started);
            slot = started;
        }
        slot.pendingCallCount += callCount;
        slot.usedNs = System.nanoTime();
        return slot;
    }

    private void startPool(long rulesId, CompletableFuture<RulesProcessPool> pool) {
        try {
            Path file = archive.requireJar(rulesId);
            pool.complete(RulesProcessPool.start(repackJar(file), file));
        } catch (IOException | RuntimeException e) {
            LOG.error(
                    "Cannot run rulesId={}, so its calls are rejected: {}", "%016x".formatted(rulesId), e.getMessage());
            pool.completeExceptionally(e);
        }
    }

    private static byte[] repackJar(Path file) throws IOException {
        try {
            return RulesJar.repack(file);
        } catch (ZipException | EOFException e) {
            throw new InvalidJarException("it cannot be read as a jar: " + e.getMessage());
        }
    }
}
