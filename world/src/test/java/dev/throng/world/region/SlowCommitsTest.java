package dev.throng.world.region;

import static org.assertj.core.api.Assertions.assertThat;

import dev.throng.protocol.game.Limits;
import org.junit.jupiter.api.Test;

class SlowCommitsTest {
    private long nowNs;
    private final SlowCommits slowCommits = new SlowCommits(() -> nowNs);

    @Test
    void punctualCommitEndsTheEpisode() {
        commitSlowly();
        assertThat(slowCommits.isEpisodeRecent()).isTrue();

        slowCommits.onCommitted();
        assertThat(slowCommits.isEpisodeRecent()).isFalse();
    }

    @Test
    void regionThatHasStoppedCommittingIsNotSlow() {
        commitSlowly();
        nowNs += 6 * Limits.TICK_NS;

        assertThat(slowCommits.isEpisodeRecent()).isFalse();
    }

    @Test
    void lastingEpisodeCountsForThreeSeconds() {
        for (int commitCount = 1; commitCount <= 100; commitCount++) {
            commitSlowly();
            assertThat(slowCommits.isEpisodeRecent()).isEqualTo(commitCount <= 30);
        }
    }

    private void commitSlowly() {
        nowNs += Limits.TICK_NS;
        slowCommits.onCommitOverdue();
        nowNs += Limits.TICK_NS;
        slowCommits.onCommitted();
    }
}
