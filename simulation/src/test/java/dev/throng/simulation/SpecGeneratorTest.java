package dev.throng.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.throng.loadtest.scenario.Fault;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SpecGeneratorTest {
    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3})
    void recoveryFaultsSpareOneGateway(int gatewayCount) {
        List<Fault> faults = LongStream.range(300, 340)
                .mapToObj(seed -> SpecGenerator.generateSpec(seed, List.of(Workload.RECOVERY), gatewayCount, 0))
                .flatMap(spec -> spec.scenario().faults().stream())
                .toList();

        assertThat(faults)
                .isNotEmpty()
                .filteredOn(fault -> fault.target() == Fault.Target.GATEWAY || fault.target() == Fault.Target.RANDOM)
                .allMatch(fault -> fault.count() < gatewayCount);
    }
}
