package dev.throng.world.home;

import static org.assertj.core.api.Assertions.assertThat;

import dev.throng.protocol.codec.ByteReader;
import dev.throng.protocol.codec.ByteWriter;
import dev.throng.replication.storage.BlobStore;
import dev.throng.world.shard.Snapshots;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class HashedTableTest {
    record Row(long key, List<Long> values) {}

    private final Random random = new Random(1);
    private final HashedTable<Row> table = HashedTable.createCaching(Row.class, Row::key);

    @Test
    void behavesAsMapAndLaterChangesDoNotAffectSnapshot() {
        Map<Long, Row> expected = new TreeMap<>();
        applyRandomChanges(expected);
        List<byte[]> snapshot = takeSnapshot();
        long snapshotHash = table.getHash();
        applyRandomChanges(new TreeMap<>(expected));

        restoreSnapshot(snapshot);

        assertThat(table.getHash()).isEqualTo(snapshotHash);
        assertContents(expected);
        applyRandomChanges(expected);
    }

    @Test
    void snapshotsShareAllUnchangedBuckets() {
        LongStream.range(0, 20_000).forEach(key -> table.put(createRow(key)));
        var firstChunks = new HashSet<Object>(takeSnapshot());

        table.put(createRow(7));

        int copiedByteCount = takeSnapshot().stream()
                .filter(chunk -> !firstChunks.contains(chunk))
                .mapToInt(chunk -> chunk.length)
                .sum();
        assertThat(copiedByteCount).isBetween(1, 8_000);
    }

    @Test
    void bucketAboveChunkLimitSurvivesSnapshot() {
        var row = new Row(1, random.longs(300_000).boxed().toList());
        table.put(row);

        List<byte[]> snapshot = takeSnapshot();
        restoreSnapshot(snapshot);

        assertThat(snapshot).allMatch(chunk -> chunk.length <= 1 << 20);
        assertContents(Map.of(1L, row));
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 8, 64, 1_024})
    void slicesPartitionKeysWhateverTheBucketCount(int sliceCount) {
        Map<Long, Row> expected = new TreeMap<>();
        applyRandomChanges(expected);

        for (int index = 0; index < sliceCount; index++) {
            var slice = new HashedTable.Slice(index, sliceCount);
            assertThat(table.listKeys(slice))
                    .isEqualTo(
                            expected.keySet().stream().filter(slice::contains).toList());
            table.removeKeys(slice, key -> key % 2 == 0);
        }

        expected.keySet().removeIf(key -> key % 2 == 0);
        assertContents(expected);
        HashedTable<Row> rebuilt = HashedTable.of(Row.class, Row::key);
        expected.values().forEach(rebuilt::put);
        assertThat(table.getHash()).isEqualTo(rebuilt.getHash());
        assertThat(table.getByteCount()).isEqualTo(rebuilt.getByteCount());
    }

    private void applyRandomChanges(Map<Long, Row> expected) {
        for (int step = 0; step < 10_000; step++) {
            long key = random.nextInt(5_000);
            if (random.nextInt(3) == 0) {
                assertThat(table.remove(key)).isEqualTo(expected.remove(key));
            } else {
                Row row = createRow(key);
                table.put(row);
                expected.put(key, row);
            }
        }
        assertContents(expected);
    }

    private void assertContents(Map<Long, Row> expected) {
        assertThat(table.size()).isEqualTo(expected.size());
        assertThat(table.listKeys()).isEqualTo(List.copyOf(expected.keySet()));
        expected.forEach((key, row) -> assertThat(table.get(key)).isEqualTo(row));
    }

    private Row createRow(long key) {
        return new Row(key, random.longs(random.nextInt(8)).boxed().toList());
    }

    private List<byte[]> takeSnapshot() {
        var writer = new ByteWriter();
        List<BlobStore.Blob> chunks = new ArrayList<>();
        table.write(writer, chunks);
        chunks.addFirst(writer::toByteArray);
        return Snapshots.createLazyList(chunks);
    }

    private void restoreSnapshot(List<byte[]> snapshot) {
        table.read(new ByteReader(snapshot.getFirst()), snapshot.listIterator(1));
    }
}
