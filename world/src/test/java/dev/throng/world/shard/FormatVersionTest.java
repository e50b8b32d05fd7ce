package dev.throng.world.shard;

import static org.assertj.core.api.Assertions.assertThat;

import dev.throng.protocol.codec.Tag;
import dev.throng.protocol.game.Action;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.Type;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Pins the current format, since a restart replays the entries of an older build. The logs of earlier formats are in {@link MigrationTest}. */
class FormatVersionTest {
    private static final int PINNED_VERSION = 6;

    private static final String FAILURE_MESSAGE = """
            If you changed what applying an entry does, or the layout of entries or snapshots, a released format needs a new \
            Entry.FORMAT_VERSION and a migration (journal/format-migration.md). Replace a pinned digest only for an unreleased format, \
            or if your commit changes just the entries that the script commits, or a client-facing encoding""";

    @Test
    void scriptProducesPinnedFramesSnapshotsAndHashes() {
        assertPinned(formatDigests(ReplayScript.run()), "frames=ec7b079f snapshots=849e75ed hashes=52bc7567710a7257");
    }

    @Test
    void grantsProducePinnedFramesSnapshotsAndHashes() {
        assertPinned(
                formatDigests(ReplayScript.runGrants()), "frames=2d8a195e snapshots=fa0fa043 hashes=47c4600cf7aa76f3");
    }

    /** It covers the commands and messages that the scripts lack. */
    @Test
    void commandsAndChannelMessagesHavePinnedLayouts() {
        String layout = describeLayout(Command.class) + describeLayout(ChannelMessage.class);

        assertPinned(Integer.toHexString(layout.hashCode()), "b7b44508");
    }

    @Test
    void scriptCompletesEveryActionTypeThatNeedsNoGameRules() {
        assertThat(ReplayScript.run().successfulActionTypes())
                .containsExactlyInAnyOrderElementsOf(listRecordTypes(Action.class)
                        .filter(type -> !type.equals(Action.Custom.class) && !type.equals(Action.UseObject.class))
                        .toList());
    }

    private static void assertPinned(String digests, String expectedDigests) {
        assertThat(Entry.FORMAT_VERSION).as("version of the pinned digests").isEqualTo(PINNED_VERSION);
        assertThat(digests).as(FAILURE_MESSAGE).isEqualTo(expectedDigests);
    }

    private static String formatDigests(ReplayScript.Result result) {
        return "frames=%s snapshots=%s hashes=%s"
                .formatted(result.frameDigest(), result.snapshotDigest(), result.hashDigest());
    }

    /** Returns the tags, enum constants and component types that decide the encoding of {@code type}. */
    private static String describeLayout(Type type) {
        if (type instanceof ParameterizedType list) {
            return "List<%s>".formatted(describeLayout(list.getActualTypeArguments()[0]));
        }
        var plain = (Class<?>) type;
        if (plain.isRecord()) {
            List<String> components = Arrays.stream(plain.getRecordComponents())
                    .map(component -> describeLayout(component.getGenericType()))
                    .toList();
            return (plain.getAnnotation(Tag.class) instanceof Tag tag ? tag.value() : "") + components.toString();
        }
        if (plain.isEnum()) {
            return Arrays.toString(plain.getEnumConstants());
        }
        return plain.isSealed()
                ? listRecordTypes(plain)
                        .map(FormatVersionTest::describeLayout)
                        .sorted()
                        .toList()
                        .toString()
                : plain.getSimpleName();
    }

    private static Stream<Class<?>> listRecordTypes(Class<?> type) {
        return type.isRecord()
                ? Stream.of(type)
                : Arrays.stream(type.getPermittedSubclasses()).flatMap(FormatVersionTest::listRecordTypes);
    }
}
