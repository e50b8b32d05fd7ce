package dev.throng.world.backup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.throng.protocol.node.ClusterDefinition;
import dev.throng.protocol.node.NodeDescriptor;
import dev.throng.replication.channel.Channels;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class CutAssemblyTest {
    private static final int HOME_ID = 64;
    private static final int REGION_ID = 65;
    private static final int ADDED_REGION_ID = 132;

    private final CutAssembly assembly =
            new CutAssembly(new ClusterDefinition(1, List.of(new NodeDescriptor(1, 1, "domain", "", "", "", 1))));

    @Test
    void isWholeOnlyWithEveryShardThatAnotherRequires() {
        assembly.addShard(new ShardCut.Header(REGION_ID, List.of(ADDED_REGION_ID), List.of(), List.of()));
        assembly.addShard(new ShardCut.Header(HOME_ID, List.of(REGION_ID), List.of(), List.of()));
        assertThat(assembly.listMissingShardIds()).containsExactly(ADDED_REGION_ID);

        assembly.addShard(new ShardCut.Header(ADDED_REGION_ID, List.of(REGION_ID), List.of(), List.of()));
        assertThat(assembly.listMissingShardIds()).isEmpty();
    }

    /** The region retains messages 4 and 5. */
    @ParameterizedTest
    @CsvSource({"2, false", "3, true", "5, true", "6, false"})
    void refusesChannelThatLosesOrRepeatsMessage(long receivedSequence, boolean consistent) {
        assembly.addShard(new ShardCut.Header(
                REGION_ID, List.of(), List.of(new Channels.Sequences(HOME_ID, 5, 3, 0)), List.of()));
        var home = new ShardCut.Header(
                HOME_ID, List.of(), List.of(new Channels.Sequences(REGION_ID, 0, 0, receivedSequence)), List.of());

        if (consistent) {
            assembly.addShard(home);
            assertThat(assembly.listMissingShardIds()).isEmpty();
        } else {
            assertThatThrownBy(() -> assembly.addShard(home)).hasMessageContaining("inconsistent");
        }
    }
}
