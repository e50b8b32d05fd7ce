package dev.throng.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.throng.rules.GameRules;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class VersionedRulesTest {
    private static final byte NODE_RULES_ID = 5;

    /** Rules whose initial state is their identifier. */
    private record NumberedRules(long rulesId) implements GameRules {
        @Override
        public byte[] createState(long avatarId) {
            return new byte[] {(byte) rulesId};
        }

        @Override
        public Optional<byte[]> applyAction(Actor actor, byte[] payload) {
            return Optional.empty();
        }
    }

    @Test
    void headerSelectsItsRulesAndAnEntryWithoutOneSelectsTheNodeRules() {
        var rules = new VersionedRules(NODE_RULES_ID, NumberedRules::new);

        assertThat(rules.selectRules(new byte[] {0, 0, 0, 0, 0, 0, 0, 0, 4, 2, 9}))
                .containsExactly(2, 9);
        assertThat(rules.createState(1)).containsExactly(4);

        assertThat(rules.selectRules(new byte[] {2, 9})).containsExactly(2, 9);
        assertThat(rules.createState(1)).containsExactly(NODE_RULES_ID);
    }

    @Test
    void missingJarNamesTheFileToCopy(@TempDir Path directory) throws IOException {
        try (DataDirectory data = DataDirectory.open(directory, 1)) {
            assertThatThrownBy(() -> new RulesArchive(data).getRules(0xABC))
                    .hasMessageContaining("rules-0000000000000abc.jar");
        }
    }
}
