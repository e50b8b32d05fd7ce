package dev.throng.replication.log;

import static org.assertj.core.api.Assertions.assertThat;

import dev.throng.protocol.telemetry.StageRecorder;
import dev.throng.replication.ReplicationLimits;
import dev.throng.replication.storage.FileStorage;
import java.nio.file.Path;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class FileRecoveryTest {
    private static final int ENTRIES_PER_RUN = 60;
    private static final Membership MEMBERSHIP = new Membership(0, 0, List.of(), 0, false);

    private final Semaphore wakeUps = new Semaphore(0);

    @Test
    void recoversFromRecycledSegmentsAfterEachPowerCut(@TempDir Path directory) {
        for (int run = 0; run < 4; run++) {
            try (FileStorage storage = FileStorage.open(directory, wakeUps::release)) {
                var wal = new WriteAheadLog(
                        storage,
                        new ReplicationLimits(32 << 10, 1, 1),
                        new SplittableRandom(run),
                        () -> 0,
                        new StageRecorder());
                Recovery recovery = Recovery.recoverReplicas(wal);
                ReplicaStore store = run == 0
                        ? new ReplicaStore(1, wal, new Snapshot(0, 0, MEMBERSHIP, List.of()), 1)
                        : recovery.getReplicas().getFirst().store();
                RaftLog log = store.getLog();
                assertThat(log.getLastIndex()).isEqualTo(run * ENTRIES_PER_RUN);
                for (long index = log.getBaseIndex() + 1; index <= log.getLastIndex(); index++) {
                    assertThat(log.getEntry(index).payload()).isEqualTo(createPayload(index));
                }
                writeEntries(wal, store);
                assertThat(wal.getSegmentCount()).isLessThan(6);
            }
            FileStorage.discardUnsyncedWrites(directory);
        }
    }

    private void writeEntries(WriteAheadLog wal, ReplicaStore store) {
        for (int count = 0; count < ENTRIES_PER_RUN; count++) {
            long lastIndex = store.getLog().getLastIndex();
            if (lastIndex % 13 == 0) {
                var snapshot = new Snapshot(lastIndex, store.getLog().getLastTerm(), MEMBERSHIP, List.of());
                waitUntilDurable(wal, done -> store.writeCheckpoint(snapshot, done));
            }
            store.putEntry(lastIndex + 1, new LogEntry(1, false, createPayload(lastIndex + 1)));
            waitUntilDurable(wal, wal::runWhenDurable);
        }
    }

    private void waitUntilDurable(WriteAheadLog wal, Consumer<Runnable> write) {
        var durable = new AtomicBoolean();
        write.accept(() -> durable.set(true));
        wal.flushRecords();
        while (!durable.get()) {
            wakeUps.acquireUninterruptibly();
            wal.storage.poll();
        }
    }

    private static byte[] createPayload(long index) {
        var random = new SplittableRandom(index);
        var payload = new byte[random.nextInt(6000)];
        random.nextBytes(payload);
        return payload;
    }
}
