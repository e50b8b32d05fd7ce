package dev.throng.world.shard;

import static org.assertj.core.api.Assertions.assertThat;

import dev.throng.protocol.game.Action;
import java.util.Arrays;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Pins the effect of log entries to their format version, since a restart replays the entries of an older build. */
class FormatVersionTest {
    private static final Map<Integer, String> FRAME_DIGESTS_BY_VERSION =
            Map.of(2, "b73a97f7", 3, "713e6d2c", 4, "8cb67a65", 5, "8cb67a65");
    private static final Map<Integer, String> HASH_DIGESTS_BY_VERSION =
            Map.of(2, "cf011b55bd71868b", 3, "2f5d2ed41b390e", 4, "647da2297ba950d1", 5, "bde4f6d4844a4bb7");

    /** Only the current version's snapshots are written, so older versions have no digest. */
    private static final Map<Integer, String> SNAPSHOT_DIGESTS_BY_VERSION = Map.of(5, "aa783020");

    private static final Map<Integer, String> GRANT_FRAME_DIGESTS_BY_VERSION =
            Map.of(2, "f2c956a", 3, "f2c956a", 4, "f2c956a", 5, "a0b4768d");
    private static final Map<Integer, String> GRANT_HASH_DIGESTS_BY_VERSION =
            Map.of(2, "bc16f2e331b59d3d", 3, "88f3e09440e1f288", 4, "31dc4c133d649e47", 5, "b68a15bd115a894c");
    private static final Map<Integer, String> GRANT_SNAPSHOT_DIGESTS_BY_VERSION = Map.of(5, "e596a975");

    private static final String FAILURE_MESSAGE = """
            formatVersion=%d has %s=%s, expected %s.
            If you changed what applying an entry does, or the layout of entries or snapshots: raise \
            Entry.FORMAT_VERSION, keep the old rule for entries of older versions (as Memberships does), and add the new \
            version's digests to this test. Otherwise an upgraded node replays acknowledged entries to another state.
            Replace a pinned digest only if your commit changes no rule, but just \
            the entries that the script commits (ReplayScript, GrantScript, TestWorld, ChannelPump) or a client-facing encoding.""";

    static IntStream listReadableVersions() {
        return IntStream.rangeClosed(Entry.MIN_FORMAT_VERSION, Entry.FORMAT_VERSION);
    }

    @ParameterizedTest
    @MethodSource("listReadableVersions")
    void entriesOfEachVersionProducePinnedFramesAndStateHashes(int formatVersion) {
        ReplayScript.Result result = ReplayScript.run(formatVersion);
        assertPinned(formatVersion, "frameDigest", result.frameDigest(), FRAME_DIGESTS_BY_VERSION);
        assertPinned(formatVersion, "hashDigest", result.hashDigest(), HASH_DIGESTS_BY_VERSION);
    }

    @Test
    void entriesOfCurrentVersionProducePinnedSnapshots() {
        String digest = ReplayScript.run(Entry.FORMAT_VERSION).snapshotDigest();

        assertPinned(Entry.FORMAT_VERSION, "snapshotDigest", digest, SNAPSHOT_DIGESTS_BY_VERSION);
    }

    @ParameterizedTest
    @MethodSource("listReadableVersions")
    void grantsOfEachVersionProducePinnedFramesAndStateHashes(int formatVersion) {
        ReplayScript.Result result = ReplayScript.runGrants(formatVersion);
        assertPinned(formatVersion, "grantFrameDigest", result.frameDigest(), GRANT_FRAME_DIGESTS_BY_VERSION);
        assertPinned(formatVersion, "grantHashDigest", result.hashDigest(), GRANT_HASH_DIGESTS_BY_VERSION);
    }

    @Test
    void grantsOfCurrentVersionProducePinnedSnapshots() {
        String digest = ReplayScript.runGrants(Entry.FORMAT_VERSION).snapshotDigest();

        assertPinned(Entry.FORMAT_VERSION, "grantSnapshotDigest", digest, GRANT_SNAPSHOT_DIGESTS_BY_VERSION);
    }

    @Test
    void scriptCompletesEveryActionTypeThatNeedsNoGameRules() {
        assertThat(ReplayScript.run(Entry.FORMAT_VERSION).successfulActionTypes())
                .containsExactlyInAnyOrderElementsOf(listRecordTypes(Action.class)
                        .filter(type -> !type.equals(Action.Custom.class))
                        .toList());
    }

    private static Stream<Class<?>> listRecordTypes(Class<?> type) {
        return type.isRecord()
                ? Stream.of(type)
                : Arrays.stream(type.getPermittedSubclasses()).flatMap(FormatVersionTest::listRecordTypes);
    }

    private static void assertPinned(int formatVersion, String name, String digest, Map<Integer, String> digests) {
        assertThat(digest)
                .withFailMessage(FAILURE_MESSAGE, formatVersion, name, digest, digests.get(formatVersion))
                .isEqualTo(digests.get(formatVersion));
    }
}
