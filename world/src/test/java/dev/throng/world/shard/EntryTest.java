package dev.throng.world.shard;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.throng.replication.channel.Channels;
import java.util.HexFormat;
import java.util.List;
import org.junit.jupiter.api.Test;

class EntryTest {

    private static final long JAR_RULES_ID = 0xF1020304_05060708L;
    private static final String HEADER = "00" + "f102030405060708";

    /** After the version: node 3, 50 ms, hash -2, one acknowledgement, no batch, one command and no inputs. */
    private static final String BODY = "0664030182010e0001041200";

    private static Entry createEntry(long rulesId) {
        return new Entry(
                rulesId,
                3,
                50,
                -2,
                List.of(new Channels.Acknowledgement(65, 7)),
                List.of(),
                List.of(new Command.RefuseTeleport(9)),
                List.of());
    }

    private static int readFormatVersion(String hex) {
        return Entry.readFormatVersion(HexFormat.of().parseHex(hex));
    }

    @Test
    void encodesRulesIdInHeader() {
        assertThat(HexFormat.of().formatHex(createEntry(JAR_RULES_ID).encode())).isEqualTo(HEADER + "0c" + BODY);
    }

    @Test
    void decodesWhatItEncodes() {
        assertThat(Entry.decode(HexFormat.of().parseHex(HEADER + "0c" + BODY))).isEqualTo(createEntry(JAR_RULES_ID));
    }

    @Test
    void refusesUnreleasedFormats() {
        assertThatThrownBy(() -> readFormatVersion(HEADER + "02" + BODY)).hasMessageContaining("formatVersion=1");
        assertThatThrownBy(() -> readFormatVersion("04" + BODY)).hasMessageContaining("marker=4");
    }

    @Test
    void refusesLaterVersionWhateverFollowsIt() {
        assertThatThrownBy(() -> readFormatVersion(HEADER + "7e" + "ff")).hasMessageContaining("formatVersion=63");
    }
}
