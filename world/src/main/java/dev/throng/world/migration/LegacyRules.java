package dev.throng.world.migration;

import dev.throng.rules.GameRules;
import dev.throng.world.entity.RulesCall;
import dev.throng.world.entity.RulesOutcome;
import dev.throng.world.shard.VersionedRules;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The game rules of the entry that is being replayed. Formats 2 and 3 call their jar; later formats log each call's outcome. */
final class LegacyRules {
    private static final Logger LOG = LoggerFactory.getLogger(LegacyRules.class);

    private final VersionedRules.Source source;
    private GameRules selected = GameRules.NONE;
    private boolean deferring;
    private boolean failureLogged;
    private boolean jarCalled;

    LegacyRules(VersionedRules.Source source) {
        this.source = source;
    }

    void selectRules(int formatVersion, long rulesId) {
        boolean hasJar = rulesId != VersionedRules.NO_RULES_ID;
        deferring = hasJar && formatVersion >= 4;
        selected = hasJar && !deferring ? source.getRules(rulesId) : GameRules.NONE;
    }

    /** Returns whether a custom action stays pending until a later entry carries its outcome. */
    boolean isDeferring() {
        return deferring;
    }

    /** Returns whether a jar has been called since the previous call of this method. */
    boolean takeJarCalled() {
        boolean called = jarCalled;
        jarCalled = false;
        return called;
    }

    /** Failing rules reject the call. A failure of the JVM strikes only some replicas, so it stops the node instead. */
    RulesOutcome invokeRules(RulesCall call) {
        jarCalled |= !selected.equals(GameRules.NONE);
        try {
            return call.invokeRules(selected);
        } catch (VirtualMachineError e) {
            throw e;
        } catch (Throwable e) {
            if (!failureLogged) {
                failureLogged = true;
                LOG.error("Game rules failed for avatarId={}; such calls are rejected", call.avatarId(), e);
            }
            return RulesOutcome.REJECTED;
        }
    }
}
