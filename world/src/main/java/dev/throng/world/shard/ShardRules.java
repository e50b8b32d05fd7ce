package dev.throng.world.shard;

import dev.throng.protocol.settings.RulesDeployment;
import dev.throng.protocol.settings.RulesVersion;
import dev.throng.world.entity.RulesCall;
import dev.throng.world.entity.RulesOutcome;
import dev.throng.world.entity.VersionedState;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The rules of one version of the settings, as a leader calls them. It is thread-safe. */
public record ShardRules(RulesDeployment deployment, VersionedRules.Jars jars) {
    private static final Logger LOG = LoggerFactory.getLogger(ShardRules.class);

    public RulesVersion getVersion() {
        return deployment.active();
    }

    /** Each state in {@code call} must come from {@link #callWithState}. */
    public CompletableFuture<RulesOutcome> evaluateCall(RulesCall call, BooleanSupplier cancelled) {
        return jars.getEvaluator(getVersion().rulesId()).evaluateCall(call, cancelled);
    }

    /** Passes {@code call} the entity's state in the layout of these rules. If it cannot be converted, the outcome is a failure. */
    public CompletableFuture<RulesOutcome> callWithState(
            long entityId,
            VersionedState state,
            BooleanSupplier cancelled,
            Function<byte[], CompletableFuture<RulesOutcome>> call) {
        if (state.isReadableBy(getVersion())) {
            return call.apply(state.bytes());
        }
        RulesVersion converter = deployment.converter();
        if (state.version() > converter.stateVersion()) {
            LOG.warn(
                    "Rejected a call for entityId={} with stateVersion={}: the rules convert only up to {}",
                    entityId,
                    state.version(),
                    converter.stateVersion());
            return CompletableFuture.completedFuture(RulesOutcome.REJECTED);
        }
        return jars.getEvaluator(converter.rulesId())
                .evaluateCall(
                        new RulesCall.ConvertState(
                                entityId,
                                state.bytes(),
                                state.version(),
                                getVersion().stateVersion()),
                        cancelled)
                .thenCompose(converted -> converted.kind() == RulesOutcome.Kind.ACCEPTED
                        ? call.apply(converted.state())
                        : CompletableFuture.completedFuture(converted));
    }
}
