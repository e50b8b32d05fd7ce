package dev.throng.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import dev.throng.gateway.mirror.RegionClock;
import dev.throng.protocol.game.Limits;
import dev.throng.protocol.node.Transport;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntUnaryOperator;
import java.util.function.LongBinaryOperator;
import org.junit.jupiter.api.Test;

class BatchLeadsTest {
    private static final long MS = 1_000_000;

    private final BatchLeads leads = new BatchLeads();

    @Test
    void sendsTwoBatchesUntilTheTransitIsMeasured() {
        for (int index = 0; index < 300; index++) {
            leads.recordBatch(0, 0, null);
        }
        assertThat(listLeadsMs()).containsExactly(18.0, 3.0);
    }

    @Test
    void sendsOneBatchOverSteadyLinkDespiteOneStall() {
        recordJitter(index -> index == 200 ? 30 : index % 3);
        assertThat(listLeadsMs()).containsExactly(3.0);
    }

    @Test
    void addsSecondBatchWhileRareDelaysAreMuchLongerThanUsualOnes() {
        recordJitter(index -> index % 64 == 0 ? 14 : 2);
        assertThat(listLeadsMs()).containsExactly(15.0, 2.5);
        recordJitter(_ -> 2);
        assertThat(listLeadsMs()).containsExactly(3.0);
    }

    @Test
    void limitsBothLeadsOnOverloadedLink() {
        recordJitter(index -> index % 32);
        assertThat(listLeadsMs()).containsExactly(25.0, 10.0);
    }

    @Test
    void addsOwnLatenessNearTheTickToTheJitter() {
        for (int index = 0; index < 256; index++) {
            leads.recordBatch(9 * MS, 11 * MS, new Transport.Transit(0, 2 * MS));
            leads.recordBatch(4 * MS, 0, null);
        }
        assertThat(listLeadsMs()).containsExactly(7.0);
    }

    @Test
    void offersEarlyBatchAndOneAtTheMedianDelay() {
        recordJitter(index -> index % 8);
        assertThat(listLeadsMs()).containsExactly(8.0);
        assertThat(listLeadsMs(leads::findNextOptionalNs)).containsExactly(20.0, 3.5);
    }

    @Test
    void roundsUpSafeLeadThatSecondBatchFollows() {
        recordJitter(index -> index % 64 == 0 ? 11 : 2);
        assertThat(listLeadsMs()).containsExactly(15.0, 2.5);
    }

    @Test
    void lastSendTimeFollowsTheLinkUnlessItsReportIsOutdated() {
        // The leader's clock is two hours and 1 ms ahead, so the report has wrapped around. The transit takes 1 ms.
        long aheadUs = 7_200_001_000L;
        var clock = new RegionClock(47 * MS, 50 * MS + aheadUs * 1_000, 0);

        assertThat(clock.findLastSendTimeNs(new Transport.Transit((int) (aheadUs + 1_000), 0)))
                .isEqualTo(49 * MS);
        assertThat(clock.findLastSendTimeNs(new Transport.Transit((int) (aheadUs - 9_000), 0)))
                .isEqualTo(47 * MS);
        assertThat(clock.findLastSendTimeNs(null)).isEqualTo(47 * MS);
    }

    private void recordJitter(IntUnaryOperator jitterMsByIndex) {
        for (int index = 0; index < 256; index++) {
            leads.recordBatch(0, 0, new Transport.Transit(0, jitterMsByIndex.applyAsInt(index) * MS));
        }
    }

    private List<Double> listLeadsMs() {
        return listLeadsMs(leads::findNextDueNs);
    }

    private static List<Double> listLeadsMs(LongBinaryOperator nextTimeFinder) {
        List<Double> leadsMs = new ArrayList<>();
        for (long dueNs = nextTimeFinder.applyAsLong(0, 0);
                dueNs <= Limits.TICK_NS;
                dueNs = nextTimeFinder.applyAsLong(0, dueNs)) {
            leadsMs.add((Limits.TICK_NS - dueNs) / (double) MS);
        }
        return leadsMs;
    }
}
