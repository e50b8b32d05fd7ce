package dev.throng.loadtest.check;

import dev.throng.loadtest.history.HistoryRecord;
import dev.throng.loadtest.history.HistoryRecord.VersionSeen;
import dev.throng.loadtest.history.Promise;
import dev.throng.loadtest.history.VersionColumns;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.agrona.collections.Long2LongHashMap;

/** Compares versions between processes (P1). Most processes see most entities, so the entities are divided into concurrent partitions. */
final class SightingCheck implements Check {
    /** Sightings are kept for one to two periods, which is longer than any client may lag. */
    private static final long PERIOD_SLOTS = 15 * HistoryRecord.Activity.SLOTS_PER_SECOND;

    private static final int AVATARS_PER_PARTITION = 4_000;

    /** Bounds the decoded sightings in memory. */
    private static final int MAX_CONCURRENT_BATCH_COUNT = 16;

    private static final long ABSENT = -1;

    private final Run run;
    private final List<Partition> partitions;

    /** The sightings of one {@link HistoryRecord.VersionBatch}. */
    private record DecodedBatch(
            HistoryRecord.VersionBatch batch, long timeUs, List<List<VersionSeen>> sightingsByPartition) {}

    private final class Partition {
        private final int index;

        /** The owner and digest of each version's first sighting, by {@link #toKey}. */
        private Long2LongHashMap recentSightings = new Long2LongHashMap(ABSENT);

        private Long2LongHashMap olderSightings = new Long2LongHashMap(ABSENT);
        private long comparisonCount;

        Partition(int index) {
            this.index = index;
        }

        void startPeriod() {
            Long2LongHashMap expired = olderSightings;
            expired.clear();
            olderSightings = recentSightings;
            recentSightings = expired;
        }

        void compareBatch(DecodedBatch decoded) {
            for (VersionSeen seen : decoded.sightingsByPartition.get(index)) {
                // Their digests are shorter, so they have keys of their own.
                compareSighting(~toKey(seen), seen, decoded.timeUs);
            }
        }

        void compareSighting(long key, VersionSeen seen, long timeUs) {
            long value = (long) seen.ownerNodeId() << Integer.SIZE | Integer.toUnsignedLong(seen.digest());
            long first = recentSightings.get(key);
            first = first == ABSENT ? olderSightings.get(key) : first;
            if (first == ABSENT) {
                recentSightings.put(key, value);
                return;
            }
            comparisonCount++;
            if (first != value) {
                run.findings.reportSafety(
                        Promise.P1,
                        timeUs,
                        "two bot processes saw different owners or values of entity %d version %d, from nodes %d and %d",
                        seen.entityId(),
                        seen.version(),
                        first >> Integer.SIZE,
                        seen.ownerNodeId());
            }
        }
    }

    SightingCheck(Run run) {
        this.run = run;
        partitions = IntStream.rangeClosed(0, run.plan.avatarCount() / AVATARS_PER_PARTITION)
                .mapToObj(Partition::new)
                .toList();
    }

    static long toKey(VersionSeen seen) {
        return seen.entityId() * 0x9E3779B97F4A7C15L + seen.version();
    }

    @Override
    public void onEntries(List<Entry> entries) {
        var batches = new ArrayList<DecodedBatch>();
        for (Entry entry : entries) {
            if (entry.record() instanceof VersionSeen seen) {
                partitions.get(toPartitionIndex(seen)).compareSighting(toKey(seen), seen, entry.timeUs());
            } else if (entry.record() instanceof HistoryRecord.VersionBatch batch) {
                batches.add(new DecodedBatch(
                        batch,
                        entry.timeUs(),
                        Stream.<List<VersionSeen>>generate(ArrayList::new)
                                .limit(partitions.size())
                                .toList()));
                if (batches.size() == MAX_CONCURRENT_BATCH_COUNT) {
                    flushBatches(batches);
                }
            }
        }
        flushBatches(batches);
    }

    @Override
    public void onSlot(Snapshot snapshot) {
        if (snapshot.slot % PERIOD_SLOTS == 0) {
            partitions.forEach(Partition::startPeriod);
        }
    }

    @Override
    public void finish() {
        long comparisonCount = partitions.stream()
                .mapToLong(partition -> partition.comparisonCount)
                .sum();
        if (comparisonCount > 0) {
            run.countEvidence("versionsComparedBetweenProcesses", comparisonCount);
        }
    }

    private void flushBatches(List<DecodedBatch> batches) {
        if (!batches.isEmpty()) {
            run.forEachConcurrently(
                    batches,
                    decoded -> VersionColumns.decodeBatch(
                            decoded.batch,
                            seen -> decoded.sightingsByPartition
                                    .get(toPartitionIndex(seen))
                                    .add(seen)));
            run.forEachConcurrently(partitions, partition -> batches.forEach(partition::compareBatch));
            batches.clear();
        }
    }

    /** Consecutive identifiers share a partition, since a batch is sorted by them. */
    private int toPartitionIndex(VersionSeen seen) {
        return Math.floorMod(seen.entityId() >> Byte.SIZE, partitions.size());
    }
}
