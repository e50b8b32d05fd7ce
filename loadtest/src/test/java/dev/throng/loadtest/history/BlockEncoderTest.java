package dev.throng.loadtest.history;

import static org.assertj.core.api.Assertions.assertThat;

import dev.throng.loadtest.history.HistoryRecord.Activity;
import dev.throng.loadtest.history.HistoryRecord.VersionSeen;
import dev.throng.protocol.game.Ids;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

class BlockEncoderTest {
    private final SplittableRandom random = new SplittableRandom(1);
    private final MemoryHistory history = new MemoryHistory();
    private final AtomicLong timeUs = new AtomicLong(-1_000_000);
    private final HistoryWriter writer = new HistoryWriter(history, timeUs::get);

    @Test
    void restoresEveryActivityWithinOneSecondOfItsTime() {
        Map<Activity, Long> writtenUs = new HashMap<>();
        for (int count = 0; count < 2_000; count++) {
            var activity = new Activity(
                    random.nextLong(1, 50),
                    count / 100,
                    random.ints(8).boxed().toList(),
                    random.nextInt(16),
                    random.nextInt(40),
                    random.nextInt(40),
                    random.nextLong(5_000) * 1000,
                    random.nextLong(-1_000_000, 30_000_000),
                    random.nextInt(3_000),
                    random.nextInt(3_000),
                    random.nextLong(500) * Activity.BYTE_COUNT_UNIT);
            writtenUs.put(activity, timeUs.addAndGet(random.nextLong(20_000)));
            writer.append(activity);
        }
        writer.close();

        try (var reader = new HistoryReader(history)) {
            while (reader.readRecord() instanceof HistoryRecord.ActivityBatch batch) {
                for (Activity activity : reader.decodeActivities(batch)) {
                    assertThat(reader.getTimeUs() - writtenUs.remove(activity)).isBetween(0L, 999_999L);
                }
            }
        }
        assertThat(writtenUs).isEmpty();
    }

    @Test
    void restoresBatchedVersionsWithTheHighByteOfTheirDigests() {
        var expected = new ArrayList<VersionSeen>();
        for (int count = 0; count < 1_000; count++) {
            long entityId = random.nextLong(1, count % 2 == 0 ? 100 : Ids.MAX_ID);
            long version = random.nextLong(1, 1_000) * 64 - entityId % 64;
            var seen = new VersionSeen(entityId, version, random.nextInt(4096), random.nextInt());
            writer.appendBatched(seen);
            expected.add(new VersionSeen(entityId, version, seen.ownerNodeId(), seen.digest() >> 24));
        }
        writer.close();

        var restored = new ArrayList<VersionSeen>();
        try (var reader = new HistoryReader(history)) {
            VersionColumns.decodeBatch((HistoryRecord.VersionBatch) reader.readRecord(), restored::add);
        }
        assertThat(restored).containsExactlyInAnyOrderElementsOf(expected);
    }
}
