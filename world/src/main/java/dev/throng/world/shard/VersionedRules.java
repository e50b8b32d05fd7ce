package dev.throng.world.shard;

import dev.throng.protocol.settings.RulesDeployment;
import dev.throng.protocol.settings.RulesVersion;
import dev.throng.protocol.settings.VersionedSettings;
import dev.throng.rules.GameRules;

/** A node's game rules: those that the settings deploy, and until then those of its option. Entries carry their leader's outcomes. */
public final class VersionedRules {
    /** The identifier of {@link GameRules#NONE}. */
    public static final long NO_RULES_ID = 0;

    /** Returns the rules of a jar as entries of formats 2 and 3 run them, or throws if the node cannot get that jar. */
    public interface Source {
        GameRules getRules(long rulesId);
    }

    /** Runs jars by identifier. Any thread may call it. */
    public interface Jars {
        /** Does not block. Its calls wait while the jar is fetched or loaded. */
        RulesEvaluator getEvaluator(long rulesId);

        default boolean isLoaded(long rulesId) {
            return true;
        }
    }

    private final RulesDeployment optionRules;
    private final Jars jars;
    private final Source source;
    private volatile VersionedSettings newestSettings = VersionedSettings.INITIAL;

    public VersionedRules(RulesVersion optionRules, Jars jars, Source source) {
        this.optionRules = RulesDeployment.NONE.withActive(optionRules);
        this.jars = jars;
        this.source = source;
    }

    /** Creates the rules of a node that runs {@code evaluator} for every jar. */
    public VersionedRules(long optionRulesId, RulesEvaluator evaluator, Source source) {
        this(new RulesVersion(optionRulesId, 0), _ -> evaluator, source);
    }

    /** Returns the rules of a world that has never had a rules jar. */
    public static VersionedRules createWithoutJar() {
        return new VersionedRules(NO_RULES_ID, RulesEvaluator.NONE, _ -> GameRules.NONE);
    }

    /** A shard passes the settings that it has adopted, so no state has a version that its shard's settings cannot convert. */
    public ShardRules selectRules(VersionedSettings settings) {
        return new ShardRules(settings.rules().equals(RulesDeployment.NONE) ? optionRules : settings.rules(), jars);
    }

    /** Call it on the world thread with the settings of the directory and of each replica. */
    public void recordSettings(VersionedSettings settings) {
        if (settings.isNewerThan(newestSettings)) {
            newestSettings = settings;
        }
    }

    /** Any thread may call it. */
    public VersionedSettings getNewestSettings() {
        return newestSettings;
    }

    Jars getJars() {
        return jars;
    }

    Source getSource() {
        return source;
    }
}
