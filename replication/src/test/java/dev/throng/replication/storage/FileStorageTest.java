package dev.throng.replication.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.throng.protocol.telemetry.StageRecorder;
import dev.throng.replication.ReplicationLimits;
import dev.throng.replication.log.Recovery;
import dev.throng.replication.log.WriteAheadLog;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.AbstractList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class FileStorageTest {
    private static final Storage.SyncMark NO_MARK = new Storage.SyncMark(0, new byte[0]);

    @TempDir
    Path directory;

    private final Semaphore wakeUps = new Semaphore(0);

    @Test
    void readsBackSegmentsAndCheckpointsAfterReopening() {
        var large = new byte[700_000];
        new SplittableRandom(1).nextBytes(large);
        try (FileStorage storage = openStorage()) {
            waitForWrite(storage, done -> storage.writeSegment(1, 0, new byte[] {1}, NO_MARK, done));
            waitForWrite(storage, done -> storage.writeSegment(1, Storage.BLOCK_BYTES, large, NO_MARK, done));
            waitForWrite(storage, done -> storage.writeCheckpoint(5, () -> List.of(large), done));
            waitForWrite(
                    storage, done -> storage.writeCheckpoint(5, () -> List.of(new byte[] {1}, new byte[] {2}), done));
            waitForWrite(storage, done -> storage.writeCheckpoint(6, () -> List.of(large), done));
            waitForWrite(storage, done -> storage.deleteCheckpoint(6, done));
        }
        try (FileStorage storage = openStorage()) {
            assertThat(storage.listCheckpoints()).containsExactly(5);
            assertThat(storage.readCheckpoint(5)).containsExactly(1, 2);
            byte[] segment = storage.readSegment(1);
            assertThat(segment).startsWith(1, 0);
            assertThat(Arrays.copyOfRange(segment, Storage.BLOCK_BYTES, Storage.BLOCK_BYTES + large.length))
                    .isEqualTo(large);
        }
    }

    @Test
    void repeatsReadThatFailsTwice() {
        assertThat(readWithFailures(2)).containsExactly(7);
    }

    @Test
    void throwsAndNamesFileWhoseReadKeepsFailing() {
        assertThatThrownBy(() -> readWithFailures(3))
                .isInstanceOf(StorageException.class)
                .hasMessageContainingAll(directory.toString(), "Input/output error");
    }

    /** The file is a directory, which can be opened and fsynced but not read. */
    @ParameterizedTest
    @ValueSource(strings = {"0000000001.wal", "0000000002.wal", "0000000006.checkpoint"})
    void recoveryChangesNoFileIfOneIsUnreadable(String name) throws IOException {
        try (FileStorage storage = openStorage()) {
            waitForWrite(storage, done -> storage.writeSegment(1, 0, new byte[] {1}, NO_MARK, done));
            waitForWrite(storage, done -> storage.writeSegment(2, 0, new byte[] {2}, NO_MARK, done));
            waitForWrite(storage, done -> storage.writeCheckpoint(5, () -> List.of(new byte[] {5}), done));
        }
        Files.deleteIfExists(directory.resolve(name));
        Files.createDirectory(directory.resolve(name));

        try (FileStorage storage = openStorage()) {
            assertThatThrownBy(() -> Recovery.recoverReplicas(new WriteAheadLog(
                            storage, ReplicationLimits.DEFAULT, new SplittableRandom(1), () -> 0, new StageRecorder())))
                    .isInstanceOf(StorageException.class)
                    .hasMessageContaining(name);
        }

        assertThat(directory.resolve(name)).isDirectory();
        assertThat(directory.resolve("0000000005.checkpoint")).hasBinaryContent(new byte[] {5});
        assertThat(directory.resolve("0000000001.wal")).exists();
        assertThat(directory.resolve("0000000002.wal")).exists();
    }

    @Test
    void recyclesDeletedSegment() {
        try (FileStorage storage = openStorage()) {
            waitForWrite(storage, done -> storage.writeSegment(1, 0, new byte[3 * Storage.BLOCK_BYTES], NO_MARK, done));
            waitForWrite(storage, done -> storage.writeSegment(2, 0, new byte[] {2}, NO_MARK, done));
            storage.deleteSegment(1);
            waitForWrite(storage, done -> storage.deleteCheckpoint(1, done));
            waitForWrite(storage, done -> storage.writeSegment(3, 0, new byte[] {3}, NO_MARK, done));
            assertThat(storage.listSegments()).containsExactly(2L, 3L);
            assertThat(storage.readSegment(3)).startsWith(3).hasSize(3 * Storage.BLOCK_BYTES);
        }
    }

    @Test
    void overwritesZeroFilledFileWhileLogGrows() {
        var filled = new byte[3 * Storage.BLOCK_BYTES];
        Arrays.fill(filled, (byte) 1);
        try (FileStorage storage = openStorage()) {
            waitForWrite(storage, done -> storage.writeSegment(1, 0, filled, NO_MARK, done));
            waitForWrite(storage, done -> storage.writeSegment(2, 0, filled, NO_MARK, done));
            waitForWrite(storage, done -> storage.deleteCheckpoint(1, done));
            waitForWrite(storage, done -> storage.writeSegment(3, 0, new byte[] {3}, NO_MARK, done));

            assertThat(storage.listSegments()).containsExactly(1L, 2L, 3L);
            assertThat(storage.readSegment(3)).isEqualTo(Arrays.copyOf(new byte[] {3}, filled.length));
        }
    }

    @Test
    void discardsOnlyWritesAfterLastFsync() throws IOException {
        try (FileStorage storage = openStorage()) {
            waitForWrite(storage, done -> storage.writeSegment(1, 0, new byte[] {1}, NO_MARK, done));
        }
        Files.write(directory.resolve("0000000001.wal"), new byte[] {2}, StandardOpenOption.APPEND);
        Files.write(directory.resolve("0000000002.wal"), new byte[] {3});
        FileStorage.discardUnsyncedWrites(directory);
        try (FileStorage storage = openStorage()) {
            assertThat(storage.listSegments()).containsExactly(1L);
            assertThat(storage.readSegment(1)).startsWith(1).hasSize(Storage.BLOCK_BYTES);
        }
    }

    @Test
    void rewritesSegmentIntoNewFile() throws IOException {
        Path segment = directory.resolve("0000000001.wal");
        Path originalFile = Files.createLink(directory.resolve("original"), Files.write(segment, new byte[] {1, 2}));
        try (FileStorage storage = openStorage()) {
            storage.rewriteSegment(1);

            assertThat(storage.readSegment(1)).containsExactly(1, 2);
            assertThat(Files.isSameFile(segment, originalFile)).isFalse();
        }
    }

    @Test
    void refusesDirectoryInUse() {
        try (FileStorage _ = openStorage()) {
            assertThatThrownBy(this::openStorage)
                    .isInstanceOf(StorageException.class)
                    .hasMessageContaining("in use by another node");
        }
    }

    @Test
    void reportsFailedWriteAndNeverCompletesIt() throws IOException {
        try (FileStorage storage = openStorage()) {
            Files.createDirectory(directory.resolve("0000000001.wal"));
            assertThatThrownBy(() ->
                            waitForWrite(storage, done -> storage.writeSegment(1, 0, new byte[] {1}, NO_MARK, done)))
                    .isInstanceOf(StorageException.class)
                    .hasMessageContaining("failed to write and fsync the log in directory=" + directory);
        }
    }

    @Test
    void reportsErrorOnDiskThread() {
        FileStorage storage = openStorage();
        try (storage) {
            storage.writeCheckpoint(
                    1,
                    () -> {
                        throw new InternalError("injected page fault");
                    },
                    () -> {});
        }
        assertThatThrownBy(storage::poll)
                .isInstanceOf(StorageException.class)
                .hasMessageContaining("injected page fault");
    }

    @Test
    void reportsProgressWithinCheckpoint() {
        List<Long> progress = new ArrayList<>();
        try (FileStorage storage = openStorage()) {
            List<byte[]> parts = new AbstractList<>() {
                @Override
                public byte[] get(int index) {
                    progress.add(storage.getCheckpointProgressBytes());
                    return new byte[1 << 20];
                }

                @Override
                public int size() {
                    return 3;
                }
            };
            waitForWrite(storage, done -> storage.writeCheckpoint(1, () -> parts, done));
        }
        assertThat(progress).containsExactly(0L, 1L << 20, 2L << 20);
    }

    private FileStorage openStorage() {
        return FileStorage.open(directory, wakeUps::release);
    }

    private void waitForWrite(Storage storage, Consumer<Runnable> write) {
        List<Thread> callbackThreads = new ArrayList<>();
        write.accept(() -> callbackThreads.add(Thread.currentThread()));
        wakeUps.acquireUninterruptibly();
        storage.poll();
        assertThat(callbackThreads).containsExactly(Thread.currentThread());
    }

    private byte[] readWithFailures(int failureCount) {
        var remainingCount = new AtomicInteger(failureCount);
        return FileStorage.readWithRetries(directory, () -> {
            if (remainingCount.getAndDecrement() > 0) {
                throw new IOException("Input/output error");
            }
            return new ByteArrayInputStream(new byte[] {7});
        });
    }
}
