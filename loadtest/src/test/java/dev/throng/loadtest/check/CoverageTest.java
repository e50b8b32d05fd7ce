package dev.throng.loadtest.check;

import static org.assertj.core.api.Assertions.assertThat;

import dev.throng.loadtest.history.FaultKind;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CoverageTest extends SyntheticRunTestBase {
    @Test
    void namesNothingIfOnlyFaultInterruptsSamples() {
        run.injectFault(FaultKind.KILL, 3_000, 12_000, 5);
        assertThat(assertPasses().unchecked()).isEmpty();
    }

    @Test
    void namesOwnerWithoutSamples() {
        run.sampledByNodeAndSecond = (nodeId, _) -> nodeId == 5;
        assertNodesUnsampled("[1, 2]");
    }

    @Test
    void namesReplicaWithoutSamples() {
        run.statusDoctorBySecond = (_, status) -> status.memberNodeIds = List.of(1, 2, 3, 4, 6);
        assertNodesUnsampled("[6]");
    }

    @ParameterizedTest
    @ValueSource(ints = {10, 99})
    void namesNodeWhoseSamplesPauseOrEnd(int resumeSecond) {
        run.sampledByNodeAndSecond = (nodeId, second) -> nodeId != 4 || second <= 4 || second >= resumeSecond;
        assertNodesUnsampled("[4]");
    }

    @Test
    void namesGapThatHistoryRecords() {
        run.schedule(0, () -> run.recorders.getFirst().recordMissingEvidence(List.of("P1"), "no custom action"));
        assertThat(assertPasses().unchecked()).containsOnlyKeys("P1").containsValue("no custom action");
    }

    private void assertNodesUnsampled(String nodeIds) {
        assertThat(assertPasses().unchecked())
                .containsOnlyKeys("P1", "P7", "P8")
                .containsValue("status samples of nodes %s are missing".formatted(nodeIds));
    }
}
