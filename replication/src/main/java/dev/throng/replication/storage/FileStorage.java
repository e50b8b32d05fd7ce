package dev.throng.replication.storage;

import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.TRUNCATE_EXISTING;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.FileInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.channels.OverlappingFileLockException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Storage in one directory. One thread writes the log; a second writes checkpoints and deletes files, so that a commit
 * never queues behind them. Deleted segments are recycled, since fdatasync of an overwrite needs no metadata update.
 * A growing log gets zero-filled files instead.
 */
public final class FileStorage implements Storage, AutoCloseable {
    private static final Logger LOGGER = LoggerFactory.getLogger(FileStorage.class);
    private static final String SEGMENT_SUFFIX = ".wal";
    private static final String CHECKPOINT_SUFFIX = ".checkpoint";
    private static final String SPARE_SUFFIX = ".spare";
    /** An empty file whose name holds the number of the newest segment. */
    private static final String NEWEST_SUFFIX = ".newest";

    private static final String TEMPORARY_FILE = "checkpoint.tmp";
    private static final String LOCK_FILE = "wal.lock";
    private static final int MAX_SPARE_COUNT = 8;
    private static final int MAX_READ_ATTEMPTS = 3;
    private static final int WRITE_BUFFER_BYTES = 256 << 10;

    /** A checkpoint is fsynced in steps of this size, which bounds the writes behind which the log's fsync can queue. */
    private static final int CHECKPOINT_SYNC_BYTES = 512 << 10;

    // The lock file records the end of the last fsynced write. Only discardUnsyncedWrites reads it.
    private static final int SYNCED_SEGMENT_OFFSET = 0;
    private static final int SYNCED_LENGTH_OFFSET = 8;
    private static final int SYNCED_END_BYTES = 16;

    interface FileOpener {
        InputStream openFile() throws IOException;
    }

    private interface DiskOperation {
        void run() throws IOException;
    }

    private final Path directory;
    private final Runnable wakeUp;
    private final FileChannel lockChannel;
    private final ExecutorService logExecutor = createExecutor("throng-wal");
    private final ExecutorService checkpointExecutor = createExecutor("throng-checkpoint");
    private final ByteBuffer logBuffer = ByteBuffer.allocateDirect(WRITE_BUFFER_BYTES);
    private final ByteBuffer checkpointBuffer = ByteBuffer.allocateDirect(WRITE_BUFFER_BYTES);
    private final Queue<Runnable> completions = new ConcurrentLinkedQueue<>();
    private final Queue<Path> spareSegments = new ConcurrentLinkedQueue<>();
    private volatile @Nullable StorageException failure;
    private @Nullable FileChannel segmentChannel;
    private final AtomicLong checkpointProgressBytes = new AtomicLong();
    private long spareCount;

    private FileStorage(Path directory, Runnable wakeUp, FileChannel lockChannel) throws IOException {
        this.directory = directory;
        this.wakeUp = wakeUp;
        this.lockChannel = lockChannel;
        Files.deleteIfExists(directory.resolve(TEMPORARY_FILE));
        for (long number : listNumbers(directory, SPARE_SUFFIX)) {
            Files.delete(resolveFile(directory, number, SPARE_SUFFIX));
        }
        // A killed process leaves writes in the page cache. Recovery treats whatever it reads as durable.
        for (long number : listNumbers(directory, SEGMENT_SUFFIX)) {
            Path segment = resolveFile(directory, number, SEGMENT_SUFFIX);
            syncPath(segment);
            recordSyncedEnd(number, Files.size(segment));
        }
        syncPath(directory);
        syncPath(directory.toRealPath().resolve(".."));
    }

    /**
     * Creates {@code directory} if necessary, and locks it.
     *
     * @param wakeUp called on a disk thread when the driver should poll the world component
     * @throws StorageException if the directory is in use or not writable
     */
    public static FileStorage open(Path directory, Runnable wakeUp) {
        try {
            Files.createDirectories(directory);
            FileChannel lockChannel = lockDirectory(directory);
            try {
                return new FileStorage(directory, wakeUp, lockChannel);
            } catch (IOException e) {
                lockChannel.close();
                throw e;
            }
        } catch (IOException e) {
            throw describeFailure("open", directory, e);
        }
    }

    /** Emulates a power cut on the directory of a killed node, by dropping every write whose fsync had not returned. */
    public static void discardUnsyncedWrites(Path directory) {
        try (FileChannel lockChannel = lockDirectory(directory)) {
            ByteBuffer syncedEnd = ByteBuffer.allocate(SYNCED_END_BYTES);
            lockChannel.read(syncedEnd, 0);
            long syncedNumber = syncedEnd.getLong(SYNCED_SEGMENT_OFFSET);
            for (long number : listNumbers(directory, SEGMENT_SUFFIX)) {
                Path segment = resolveFile(directory, number, SEGMENT_SUFFIX);
                if (number > syncedNumber) {
                    Files.delete(segment);
                } else if (number == syncedNumber) {
                    try (FileChannel channel = FileChannel.open(segment, WRITE)) {
                        channel.truncate(syncedEnd.getLong(SYNCED_LENGTH_OFFSET));
                    }
                }
            }
            Files.deleteIfExists(directory.resolve(TEMPORARY_FILE));
        } catch (IOException e) {
            throw describeFailure("discard unsynced writes", directory, e);
        }
    }

    /** Fsyncs a file or a directory, with its metadata. */
    public static void syncPath(Path path) throws IOException {
        try (FileChannel channel = FileChannel.open(path, READ)) {
            channel.force(true);
        }
    }

    /** Returns a channel that locks {@code file} until it is closed, or null if any process holds the lock. */
    public static @Nullable FileChannel tryLockFile(Path file) throws IOException {
        FileChannel channel = FileChannel.open(file, CREATE, READ, WRITE);
        boolean locked = false;
        try {
            locked = channel.tryLock() != null;
        } catch (OverlappingFileLockException _) {
            // This process holds the lock.
        } finally {
            if (!locked) {
                channel.close();
            }
        }
        return locked ? channel : null;
    }

    @Override
    public long readNewestSegmentNumber() {
        List<Long> numbers = listNumbers(directory, NEWEST_SUFFIX);
        return numbers.isEmpty() ? 0 : numbers.getLast();
    }

    @Override
    public List<Long> listSegments() {
        return listNumbers(directory, SEGMENT_SUFFIX);
    }

    @Override
    public byte[] readSegment(long segmentNumber) {
        return readFile(resolveFile(directory, segmentNumber, SEGMENT_SUFFIX));
    }

    /** Writes a new file, since a failed writeback can also leave the old one's blocks unallocated. */
    @Override
    public void rewriteSegment(long segmentNumber) {
        Path segment = resolveFile(directory, segmentNumber, SEGMENT_SUFFIX);
        try {
            replaceFile(segment, List.of(readFile(segment)));
        } catch (IOException e) {
            throw describeFailure("rewrite " + segment.getFileName(), directory, e);
        }
    }

    @Override
    public List<Integer> listCheckpoints() {
        return listNumbers(directory, CHECKPOINT_SUFFIX).stream()
                .map(Math::toIntExact)
                .toList();
    }

    @Override
    public byte[] readCheckpoint(int shardId) {
        return readFile(resolveFile(directory, shardId, CHECKPOINT_SUFFIX));
    }

    @Override
    public void writeSegment(long segmentNumber, int offset, byte[] bytes, SyncMark mark, Runnable onDurable) {
        submitOperation(logExecutor, "write and fsync the log", () -> {
            FileChannel channel = offset == 0 ? createSegment(segmentNumber) : Objects.requireNonNull(segmentChannel);
            var padding = new byte[Math.floorMod(-bytes.length, BLOCK_BYTES)];
            writeParts(channel.position(offset), logBuffer, List.of(bytes, padding));
            channel.force(false);
            recordSyncedEnd(segmentNumber, (long) offset + bytes.length + padding.length);
            if (offset == 0) {
                recordNewestSegment(segmentNumber);
            }
            writeAt(channel, mark.offset(), ByteBuffer.wrap(mark.bytes()));
            reportCompletion(onDurable);
        });
    }

    @Override
    public void writeCheckpoint(int shardId, Supplier<List<byte[]>> encoder, Runnable onDurable) {
        submitOperation(checkpointExecutor, "write and fsync a checkpoint", () -> {
            replaceFile(resolveFile(directory, shardId, CHECKPOINT_SUFFIX), encoder.get());
            reportCompletion(onDurable);
        });
    }

    @Override
    public long getCheckpointProgressBytes() {
        return checkpointProgressBytes.get();
    }

    @Override
    public void deleteSegment(long segmentNumber) {
        submitOperation(checkpointExecutor, "delete a log segment", () -> {
            Path segment = resolveFile(directory, segmentNumber, SEGMENT_SUFFIX);
            if (spareSegments.size() < MAX_SPARE_COUNT) {
                spareSegments.add(Files.move(segment, resolveFile(directory, ++spareCount, SPARE_SUFFIX), ATOMIC_MOVE));
            } else {
                Files.delete(segment);
            }
        });
    }

    @Override
    public void deleteCheckpoint(int shardId, Runnable onDurable) {
        submitOperation(checkpointExecutor, "delete a checkpoint", () -> {
            Files.deleteIfExists(resolveFile(directory, shardId, CHECKPOINT_SUFFIX));
            syncPath(directory);
            reportCompletion(onDurable);
        });
    }

    @Override
    public void poll() {
        StorageException reported = failure;
        if (reported != null) {
            throw reported;
        }
        for (Runnable completion = completions.poll(); completion != null; completion = completions.poll()) {
            completion.run();
        }
    }

    @Override
    public long getNextCompletionNs() {
        return Long.MAX_VALUE;
    }

    /** Finishes the queued writes and releases the directory. Call it after the world thread has stopped. */
    @Override
    public void close() {
        logExecutor.close();
        checkpointExecutor.close();
        try (lockChannel) {
            if (segmentChannel != null) {
                segmentChannel.close();
            }
        } catch (IOException e) {
            throw describeFailure("close", directory, e);
        }
    }

    /** Queues {@code operation}. Nothing runs after a failure, because a retried fsync can falsely succeed. */
    private void submitOperation(ExecutorService executor, String description, DiskOperation operation) {
        executor.execute(() -> {
            try {
                if (failure == null) {
                    operation.run();
                }
            } catch (IOException | RuntimeException | Error e) {
                failure = describeFailure(description, directory, e);
                wakeUp.run();
            }
        });
    }

    /** Runs on the checkpoint thread, or during recovery, before that thread has work. */
    private void replaceFile(Path file, List<byte[]> parts) throws IOException {
        Path temporary = directory.resolve(TEMPORARY_FILE);
        try (FileChannel channel = FileChannel.open(temporary, CREATE, WRITE, TRUNCATE_EXISTING)) {
            Iterator<byte[]> remainingParts = parts.iterator();
            do {
                List<byte[]> batch = new ArrayList<>();
                for (long byteCount = 0; remainingParts.hasNext() && byteCount < CHECKPOINT_SYNC_BYTES; ) {
                    batch.add(remainingParts.next());
                    byteCount += batch.getLast().length;
                }
                long startPosition = channel.position();
                writeParts(channel, checkpointBuffer, batch);
                channel.force(false);
                checkpointProgressBytes.addAndGet(channel.position() - startPosition);
            } while (remainingParts.hasNext());
        }
        Files.move(temporary, file, ATOMIC_MOVE);
        syncPath(directory);
    }

    private void reportCompletion(Runnable onDurable) {
        completions.add(onDurable);
        wakeUp.run();
    }

    private FileChannel createSegment(long segmentNumber) throws IOException {
        long previousBytes = 0;
        if (segmentChannel != null) {
            previousBytes = segmentChannel.position();
            segmentChannel.close();
        }
        Path segment = resolveFile(directory, segmentNumber, SEGMENT_SUFFIX);
        Path spare = spareSegments.poll();
        if (spare != null) {
            Files.move(spare, segment, ATOMIC_MOVE);
        }
        FileChannel channel = FileChannel.open(segment, CREATE, WRITE);
        segmentChannel = channel;
        syncPath(directory);
        if (previousBytes > 0) {
            prepareSpare(previousBytes);
        }
        return channel;
    }

    private void prepareSpare(long byteCount) {
        submitOperation(checkpointExecutor, "prepare a log segment", () -> {
            if (spareSegments.isEmpty()) {
                Path spare = resolveFile(directory, ++spareCount, SPARE_SUFFIX);
                replaceFile(
                        spare, Collections.nCopies((int) Math.ceilDiv(byteCount, BLOCK_BYTES), new byte[BLOCK_BYTES]));
                spareSegments.add(spare);
            }
        });
    }

    private void recordSyncedEnd(long segmentNumber, long length) throws IOException {
        writeAt(
                lockChannel,
                0,
                ByteBuffer.allocate(SYNCED_END_BYTES)
                        .putLong(SYNCED_SEGMENT_OFFSET, segmentNumber)
                        .putLong(SYNCED_LENGTH_OFFSET, length));
    }

    private void recordNewestSegment(long segmentNumber) throws IOException {
        Files.write(resolveFile(directory, segmentNumber, NEWEST_SUFFIX), new byte[0]);
        syncPath(directory);
        for (long number : listNumbers(directory, NEWEST_SUFFIX)) {
            if (number < segmentNumber) {
                Files.delete(resolveFile(directory, number, NEWEST_SUFFIX));
            }
        }
    }

    private static void writeAt(FileChannel channel, long position, ByteBuffer buffer) throws IOException {
        while (buffer.hasRemaining()) {
            channel.write(buffer, position + buffer.position());
        }
    }

    private static void writeParts(FileChannel channel, ByteBuffer buffer, List<byte[]> parts) throws IOException {
        for (byte[] part : parts) {
            for (int offset = 0; offset < part.length; ) {
                int length = Math.min(buffer.remaining(), part.length - offset);
                buffer.put(part, offset, length);
                offset += length;
                if (!buffer.hasRemaining()) {
                    drainBuffer(channel, buffer);
                }
            }
        }
        drainBuffer(channel, buffer);
    }

    private static void drainBuffer(FileChannel channel, ByteBuffer buffer) throws IOException {
        buffer.flip();
        while (buffer.hasRemaining()) {
            channel.write(buffer);
        }
        buffer.clear();
    }

    private static FileChannel lockDirectory(Path directory) throws IOException {
        FileChannel channel = tryLockFile(directory.resolve(LOCK_FILE));
        if (channel == null) {
            throw new StorageException("directory=%s is in use by another node".formatted(directory));
        }
        return channel;
    }

    private static List<Long> listNumbers(Path directory, String suffix) {
        try (Stream<Path> files = Files.list(directory)) {
            return files.map(file -> file.getFileName().toString())
                    .filter(name -> name.endsWith(suffix))
                    .map(name -> name.substring(0, name.length() - suffix.length()))
                    .filter(stem -> stem.matches("[0-9]{10}"))
                    .map(Long::valueOf)
                    .sorted()
                    .toList();
        } catch (IOException e) {
            throw describeFailure("list files", directory, e);
        }
    }

    private static Path resolveFile(Path directory, long number, String suffix) {
        return directory.resolve(String.format(Locale.ROOT, "%010d%s", number, suffix));
    }

    private byte[] readFile(Path file) {
        // A channel would keep a direct buffer of the file's size for this thread.
        return readWithRetries(file, () -> new FileInputStream(file.toFile()));
    }

    /** Nothing tells a bad sector from storage that will return, so a read error never counts as damage. */
    static byte[] readWithRetries(Path file, FileOpener opener) {
        for (int attemptCount = 1; ; attemptCount++) {
            try (InputStream input = opener.openFile()) {
                return input.readAllBytes();
            } catch (IOException e) {
                if (attemptCount == MAX_READ_ATTEMPTS) {
                    throw new StorageException(
                            ("cannot read file=%s: %s. No stored data was changed. Check the disk and start the node again. If the file stays"
                                            + " unreadable and the other nodes serve every shard, move it away: the node then rebuilds its replicas from them.")
                                    .formatted(file, e),
                            e);
                }
                LOGGER.warn("Reading file={} failed, and is repeated: {}", file, e.toString());
            }
        }
    }

    private static StorageException describeFailure(String description, Path directory, Throwable cause) {
        return new StorageException(
                "storage failed to %s in directory=%s: %s. Check the disk's free space, permissions and health."
                        .formatted(description, directory, cause),
                cause);
    }

    private static ExecutorService createExecutor(String threadName) {
        return Executors.newSingleThreadExecutor(
                Thread.ofPlatform().name(threadName).daemon().factory());
    }
}
