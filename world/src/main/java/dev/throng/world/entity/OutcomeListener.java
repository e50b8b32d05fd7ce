package dev.throng.world.entity;

import dev.throng.protocol.settings.RulesVersion;

/** Gets each call of the game rules whose logged outcome an entry applies, unless one of its states had to be converted. */
public interface OutcomeListener {
    void onOutcome(RulesVersion rules, RulesCall call, RulesOutcome outcome);
}
