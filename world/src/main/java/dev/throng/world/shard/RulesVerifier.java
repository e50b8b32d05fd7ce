package dev.throng.world.shard;

import dev.throng.protocol.node.WorldStatus;
import dev.throng.world.entity.RulesCall;
import dev.throng.world.entity.RulesOutcome;
import java.util.ArrayDeque;
import java.util.HashSet;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Detects non-deterministic rules by repeating the calls whose outcomes a node's followers apply. It changes no state. */
public final class RulesVerifier {
    private static final Logger LOG = LoggerFactory.getLogger(RulesVerifier.class);

    /** Further outcomes are not verified. */
    private static final int MAX_PENDING_COUNT = 256;

    private record Verification(
            int shardId, int leaderNodeId, RulesOutcome expected, CompletableFuture<RulesOutcome> actual) {}

    private final VersionedRules.Jars jars;
    private final WorldMetrics metrics;
    private final Queue<Verification> verifications = new ArrayDeque<>();
    private final Set<Integer> reportedShardIds = new HashSet<>();

    RulesVerifier(VersionedRules.Jars jars, WorldMetrics metrics) {
        this.jars = jars;
        this.metrics = metrics;
    }

    void startVerification(int shardId, int leaderNodeId, long rulesId, RulesCall call, RulesOutcome expected) {
        if (expected.kind() != RulesOutcome.Kind.ABORTED
                && verifications.size() < MAX_PENDING_COUNT
                && jars.isLoaded(rulesId)) {
            verifications.add(new Verification(
                    shardId, leaderNodeId, expected, jars.getEvaluator(rulesId).repeatCall(call)));
            reportDifferences();
        }
    }

    public void reportDifferences() {
        while (!verifications.isEmpty() && verifications.element().actual.isDone()) {
            Verification verification = verifications.remove();
            if (verification.expected.contradictsOutcome(verification.actual.join())) {
                metrics.increment(WorldStatus.STATE_DIVERGENCES);
                if (reportedShardIds.add(verification.shardId)) {
                    LOG.error(
                            "shardId={} differs from its leader on nodeId={}: the game rules are not deterministic."
                                    + " The leader's outcome applies",
                            verification.shardId,
                            verification.leaderNodeId);
                }
            }
        }
    }
}
