package dev.throng.world.shard;

import dev.throng.rules.GameRules;

/** A node's game rules. Entries carry the outcomes that their leader got from its {@link RulesEvaluator}. */
public final class VersionedRules {
    /** The identifier of {@link GameRules#NONE}. */
    public static final long NO_RULES_ID = 0;

    /** Returns the rules of a jar as entries of formats 2 and 3 run them, or throws if the node cannot get that jar. */
    public interface Source {
        GameRules getRules(long rulesId);
    }

    private final long nodeRulesId;
    private final RulesEvaluator evaluator;
    private final Source source;

    public VersionedRules(long nodeRulesId, RulesEvaluator evaluator, Source source) {
        this.nodeRulesId = nodeRulesId;
        this.evaluator = evaluator;
        this.source = source;
    }

    /** Returns the rules of a world that has never had a rules jar. */
    public static VersionedRules createWithoutJar() {
        return new VersionedRules(NO_RULES_ID, RulesEvaluator.NONE, _ -> GameRules.NONE);
    }

    public RulesEvaluator getEvaluator() {
        return evaluator;
    }

    long getNodeRulesId() {
        return nodeRulesId;
    }

    Source getSource() {
        return source;
    }
}
