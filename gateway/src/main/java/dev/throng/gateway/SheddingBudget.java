package dev.throng.gateway;

import static dev.throng.gateway.GatewayTiming.EFFECT_SAMPLES;
import static dev.throng.gateway.GatewayTiming.SAMPLES_PER_PERMIT;
import static dev.throng.gateway.GatewayTiming.SAMPLES_PER_SECOND;
import static dev.throng.gateway.GatewayTiming.SUSPENSION_SAMPLES;

import dev.throng.gateway.PeerComparison.Verdict;
import java.util.HashMap;
import java.util.Map;

/**
 * Bounds the cluster's shedding, and suspends it when it does not help. Shedding needs a permit from a token bucket. A permit ends
 * when a gateway that has gained sessions under it becomes late; if that happens while others shed, the migrations count as its cause. Each gateway derives about
 * the same state from the advertisements. All durations are counts of the {@link LatenessMonitor}'s samples.
 */
final class SheddingBudget {
    private static final int MAX_CREDIT_SAMPLES = 6 * SAMPLES_PER_PERMIT;

    private final Map<Integer, Integer> lateCountById = new HashMap<>();
    private final Map<Integer, Long> lastSlowIndexById = new HashMap<>();
    private Map<Integer, Integer> permitSessionCountById = Map.of();
    private long sampleIndex;
    private long permitStartIndex;
    private long permitUseIndex;
    private int creditSamples = MAX_CREDIT_SAMPLES;
    private boolean permitted;

    /** Call it once per sample with {@link PeerComparison#lateVerdictById}. */
    void applySample(Map<Integer, Verdict> lateVerdictById, Map<Integer, Integer> sessionCountById) {
        sampleIndex++;
        creditSamples = Math.min(creditSamples + 1, MAX_CREDIT_SAMPLES);
        lateCountById.keySet().retainAll(lateVerdictById.keySet());
        lastSlowIndexById.values().removeIf(index -> sampleIndex - index > EFFECT_SAMPLES);
        lateVerdictById.forEach((gatewayId, verdict) -> onLateGateway(gatewayId, verdict, sessionCountById));
    }

    boolean allowsShedding(Verdict verdict) {
        return !isSuspended() || isExempt(verdict);
    }

    boolean isSuspended() {
        return !permitted && creditSamples < SAMPLES_PER_PERMIT;
    }

    private void onLateGateway(int gatewayId, Verdict verdict, Map<Integer, Integer> sessionCountById) {
        int lateCount = lateCountById.merge(gatewayId, 1, Integer::sum);
        if (lateCount < GatewayTiming.CONFIRMATION_SAMPLES) {
            return;
        }
        if (verdict == Verdict.SLOW) {
            lastSlowIndexById.put(gatewayId, sampleIndex);
        }
        if (isExempt(verdict)) {
            return;
        }
        if (permitted
                && sessionCountById.getOrDefault(gatewayId, 0) > permitSessionCountById.getOrDefault(gatewayId, 0)
                && lateCount == GatewayTiming.CONFIRMATION_SAMPLES
                && sampleIndex - permitStartIndex > SAMPLES_PER_SECOND) {
            permitted = false;
            if (sampleIndex - permitUseIndex <= EFFECT_SAMPLES) {
                creditSamples = SAMPLES_PER_PERMIT - SUSPENSION_SAMPLES;
            }
        }
        if (!permitted && creditSamples >= SAMPLES_PER_PERMIT) {
            creditSamples -= SAMPLES_PER_PERMIT;
            permitStartIndex = sampleIndex;
            permitSessionCountById = sessionCountById;
            permitted = true;
        }
        permitUseIndex = sampleIndex;
    }

    /** P5 covers any two slow gateways, so they need no permit unless further ones have just been slow. */
    private boolean isExempt(Verdict verdict) {
        return verdict == Verdict.SLOW && lastSlowIndexById.size() <= PeerComparison.MAX_SHEDDING_COUNT;
    }
}
