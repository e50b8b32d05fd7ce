package dev.throng.server.registry;

import static org.assertj.core.api.Assertions.assertThat;

import dev.throng.protocol.node.ClusterDefinition;
import dev.throng.protocol.node.NodeDescriptor;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class DefinitionConflictTest {
    private static final NodeDescriptor NODE = new NodeDescriptor(1, 1, "domain", "peer", "", "", 100);
    private static final ClusterDefinition ORIGINAL = new ClusterDefinition(10, List.of(NODE));
    private static final Map<String, ClusterDefinition> WORLDS = Map.of(
            "original",
            ORIGINAL,
            "restored",
            ORIGINAL.createRestored(11),
            "sibling",
            ORIGINAL.createRestored(12),
            "unrelated",
            new ClusterDefinition(20, List.of(NODE)));

    /** {@code holder} describes the one registered node of the published world. A stale entry may be that of an exited process. */
    @ParameterizedTest
    @CsvSource({
        "restored, starting, original, none, REPLACE",
        "restored, starting, sibling, none, REPLACE",
        "restored, starting, original, unready, WAIT",
        "restored, starting, unrelated, none, WAIT",
        "restored, ready, original, unready, REPLACE",
        "restored, ready, original, ready, WAIT",
        "restored, ready, sibling, ready, WAIT",
        "restored, ready, unrelated, none, WAIT",
        "sibling, unready, restored, none, WAIT",
        "original, unready, restored, none, WAIT",
        "original, starting, restored, none, WAIT",
        "original, unready, restored, stale, WAIT",
        "original, unready, restored, ready, STOP",
        "original, ready, restored, ready, STOP",
        "original, ready, restored, unready, REPLACE",
        "original, ready, restored, none, REPLACE",
    })
    void givesZooKeeperToRunningWorld(
            String own, String state, String published, String holder, DefinitionConflict expected) {
        var entry = new RegistryEntry(
                RegistryEntry.FORMAT_VERSION,
                NODE,
                WORLDS.get(published).clusterId(),
                0,
                !holder.equals("unready"),
                true,
                false,
                0,
                List.of());
        List<JoinPolicy.Registration> registry = holder.equals("none")
                ? List.of()
                : List.of(new JoinPolicy.Registration(entry, !holder.equals("stale")));

        assertThat(DefinitionConflict.resolveConflict(
                        WORLDS.get(own),
                        state.equals("ready"),
                        !state.equals("starting"),
                        WORLDS.get(published),
                        registry))
                .isEqualTo(expected);
    }
}
