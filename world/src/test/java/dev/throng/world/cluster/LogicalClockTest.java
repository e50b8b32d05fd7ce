package dev.throng.world.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import dev.throng.protocol.game.Limits;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class LogicalClockTest {
    private static final long MILLISECOND_NS = 1_000_000;

    private long nowNs = 123_456_789;
    private final LogicalClock clock = new LogicalClock(() -> nowNs);

    @Test
    void ignoresNeighbourThatIsBehind() {
        clock.follow(-20 * MILLISECOND_NS);
        nowNs += 100 * MILLISECOND_NS;

        assertThat(clock.getTimeNs()).isEqualTo(100 * MILLISECOND_NS);
    }

    @Test
    void slewsAtTwoPercentWithoutOvershoot() {
        long settledNs = settleClock();
        clock.follow(settledNs + 20 * MILLISECOND_NS);
        nowNs += 100 * MILLISECOND_NS;
        assertThat(clock.getTimeNs() - settledNs).isEqualTo(102 * MILLISECOND_NS);
        nowNs += 900 * MILLISECOND_NS;
        assertThat(clock.getTimeNs() - settledNs).isEqualTo(1_020 * MILLISECOND_NS);
    }

    @Test
    void stepsToLeadOfMoreThanOneTickAndReportsUnsettled() {
        long neighbourTimeNs = settleClock() + 7 * Limits.TICK_NS - MILLISECOND_NS;
        clock.follow(neighbourTimeNs);
        assertThat(clock.getTimeNs()).isEqualTo(neighbourTimeNs);
        assertThat(clock.isSettled()).isFalse();
    }

    @Test
    void omitsStepOfMonotonicClockAndTakesPhaseOfNextSample() {
        long settledNs = settleClock();
        nowNs += 3_600_017 * MILLISECOND_NS;
        assertThat(clock.getTimeNs()).isEqualTo(settledNs);
        clock.follow(settledNs + 30 * MILLISECOND_NS);
        assertThat(clock.getTimeNs()).isEqualTo(settledNs + 30 * MILLISECOND_NS);
    }

    /** Runs the clock until it is settled, and returns its time. */
    private long settleClock() {
        while (!clock.isSettled()) {
            nowNs += Limits.TICK_NS;
        }
        return clock.getTimeNs();
    }

    @Test
    void chainFollowsFastestClockWithoutRunningAway() {
        long delayNs = 300_000;
        long startNs = nowNs;
        var random = new SplittableRandom(1);
        List<LogicalClock> chain = IntStream.range(0, 30)
                .mapToObj(index -> {
                    double rate = index == 0 ? 1.001 : random.nextDouble(0.999, 1.001);
                    long originNs = random.nextLong(1L << 50);
                    return new LogicalClock(() -> originNs + (long) ((nowNs - startNs) * rate));
                })
                .toList();
        for (int round = 0; round < 6_000; round++) {
            nowNs += 100 * MILLISECOND_NS;
            for (int index = 1; index < chain.size(); index++) {
                long leftNs = chain.get(index - 1).getTimeNs();
                long rightNs = chain.get(index).getTimeNs();
                assertThat(Math.abs(leftNs - rightNs)).isLessThan(MILLISECOND_NS);
                chain.get(index).follow(leftNs - delayNs);
                chain.get(index - 1).follow(rightNs - delayNs);
            }
        }
        long limitNs = (long) ((nowNs - startNs) * 1.001) + 1;
        assertThat(chain).allMatch(member -> member.getTimeNs() <= limitNs);
    }
}
