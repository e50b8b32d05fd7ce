package dev.throng.world.shard;

import dev.throng.rules.GameRules;
import java.util.Optional;
import java.util.function.LongFunction;

/**
 * The game rules under which the current entry was written, so that a replay after a change of the rules jar repeats what
 * clients saw. The replicas of one node share it. See journal/rules-versions.md.
 */
public final class VersionedRules implements GameRules {
    /** The identifier of {@link GameRules#NONE}. */
    public static final long NO_RULES_ID = 0;

    private final long nodeRulesId;
    private final LongFunction<GameRules> rulesById;
    private long selectedId;
    private GameRules selected;

    public VersionedRules(long nodeRulesId, LongFunction<GameRules> rulesById) {
        this.nodeRulesId = nodeRulesId;
        this.rulesById = rulesById;
        selectedId = nodeRulesId;
        selected = rulesById.apply(nodeRulesId);
    }

    /** Returns the rules of a world that has never had a rules jar. */
    public static VersionedRules createWithoutJar() {
        return new VersionedRules(NO_RULES_ID, _ -> GameRules.NONE);
    }

    @Override
    public byte[] createState(long avatarId) {
        return selected.createState(avatarId);
    }

    @Override
    public Optional<byte[]> applyAction(Actor actor, byte[] payload) {
        return selected.applyAction(actor, payload);
    }

    long getNodeRulesId() {
        return nodeRulesId;
    }

    void selectRules(long rulesId) {
        if (rulesId != selectedId) {
            selected = rulesById.apply(rulesId);
            selectedId = rulesId;
        }
    }
}
