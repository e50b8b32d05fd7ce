package dev.throng.world.migration;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.throng.protocol.game.Action;
import dev.throng.testing.ExpectedFailure;
import dev.throng.world.shard.VersionedRules;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Unreleased builds wrote format 3 with other meanings, which only a wrong state hash reveals. */
class UnreleasedFormatTest {
    private static final long JAR_RULES_ID = 1;

    private final LegacyShard region = TestShards.createRegion();

    @ParameterizedTest
    @ValueSource(longs = {VersionedRules.NO_RULES_ID, JAR_RULES_ID})
    void refusesEntryThatReplaysToAnotherState(long rulesId) {
        region.applyEntry(TestShards.encodeLogin(3, rulesId, new Action.Emote(1)));

        assertThatThrownBy(() -> region.applyEntry(encodeWrongHash(3, rulesId)))
                .hasMessageContaining("cannot interpret");
    }

    @ParameterizedTest
    @ValueSource(ints = {2, 4, 5})
    void reportsDifferenceInOtherFormats(int formatVersion) {
        assertThat(region.applyEntry(encodeWrongHash(formatVersion, VersionedRules.NO_RULES_ID)))
                .isFalse();
    }

    /** The difference could come from rules that are not deterministic, and such a world must open. */
    @Test
    void acceptsDifferenceAfterCallOfRules() {
        callRules();

        assertThat(region.applyEntry(encodeWrongHash(3, JAR_RULES_ID))).isFalse();
        assertThat(region.applyEntry(encodeWrongHash(3, VersionedRules.NO_RULES_ID)))
                .isFalse();
        assertThat(TestShards.convertAvatar(region).customState()).containsExactly(7);
    }

    @Test
    void acceptsSnapshotWithRulesJarThatDiffersFromLeader() {
        assertThat(TestShards.restoreCopy(region).applyEntry(encodeWrongHash(3, JAR_RULES_ID)))
                .isFalse();
    }

    /** The hash does not show whether the part of the state that differs is one that rules can change. */
    @Test
    @ExpectedFailure("refusal of the unreleased build's entry")
    void refusesDifferenceThatRulesDidNotCause() {
        callRules();

        assertThat(catchThrowable(() -> region.applyEntry(encodeWrongHash(3, JAR_RULES_ID))))
                .as("refusal of the unreleased build's entry")
                .hasMessageContaining("cannot interpret");
    }

    private void callRules() {
        region.applyEntry(TestShards.encodeLogin(3, JAR_RULES_ID, new Action.Custom(new byte[] {7})));
    }

    private static byte[] encodeWrongHash(int formatVersion, long rulesId) {
        return TestShards.encodeEntry(
                rulesId, new LegacyEntry(formatVersion, 1, 0, -1, List.of(), List.of(), List.of(), List.of()));
    }
}
