package dev.throng.server;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.DELETE_ON_CLOSE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import dev.throng.replication.storage.BlobStore;
import dev.throng.replication.storage.Storage;
import dev.throng.replication.storage.StorageException;
import java.io.IOException;
import java.lang.ref.Cleaner;
import java.lang.ref.Reference;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Moves blobs from the heap to an unlinked file, which the page cache holds while memory is free. A blob stays in the heap until it is
 * written, and its blocks, which need not be adjacent, are reused once its handle has been collected.
 */
public final class SpillFile implements BlobStore {
    private static final Logger LOGGER = LoggerFactory.getLogger(SpillFile.class);
    private static final Cleaner CLEANER = Cleaner.create();
    private static final long MIN_BYTES_PER_COLLECTION = 256 << 20;
    private static final int[] NO_BLOCKS = {};

    private final FileChannel channel;
    private final Executor writer;
    private final Queue<Integer> freeBlockIndexes = new ConcurrentLinkedQueue<>();

    // Only the writer uses these.
    private int blockCount;
    private long bytesSinceCollection;
    private boolean writeFailed;

    private final class SpilledBlob implements Blob {
        private final int length;

        /** Clearing it publishes {@link #blockIndexes} and {@link #checksum}. */
        private volatile byte @Nullable [] unwrittenBytes;

        private int[] blockIndexes = NO_BLOCKS;
        private int checksum;

        SpilledBlob(byte[] bytes) {
            length = bytes.length;
            unwrittenBytes = bytes;
        }

        @Override
        public byte[] readBytes() {
            byte[] bytes = unwrittenBytes;
            return bytes != null ? bytes : readBlob(this);
        }

        /** Returns the file offset of the byte at {@code buffer}'s position, and limits {@code buffer} to that byte's block. */
        long limitToBlock(ByteBuffer buffer) {
            int blockNumber = buffer.position() / Storage.BLOCK_BYTES;
            buffer.limit(Math.min(length, (blockNumber + 1) * Storage.BLOCK_BYTES));
            return (long) blockIndexes[blockNumber] * Storage.BLOCK_BYTES + buffer.position() % Storage.BLOCK_BYTES;
        }
    }

    /** {@code writer} must run one task at a time. */
    SpillFile(FileChannel channel, Executor writer) {
        this.channel = channel;
        this.writer = writer;
    }

    /** Opens a store that lasts as long as the process. */
    public static SpillFile open(Path directory) {
        Path file = directory.resolve("spill.tmp");
        try {
            return new SpillFile(
                    FileChannel.open(file, CREATE, READ, WRITE, DELETE_ON_CLOSE),
                    Executors.newSingleThreadExecutor(
                            Thread.ofPlatform().name("throng-spill").daemon().factory()));
        } catch (IOException e) {
            throw new StorageException("cannot create file=%s: %s".formatted(file, e), e);
        }
    }

    @Override
    public Blob storeBytes(byte[] bytes) {
        var blob = new SpilledBlob(bytes);
        writer.execute(() -> writeBlob(blob, bytes));
        return blob;
    }

    private void writeBlob(SpilledBlob blob, byte[] bytes) {
        blob.blockIndexes = allocateBlocks(blob);
        blob.checksum = computeChecksum(bytes);
        try {
            for (ByteBuffer buffer = ByteBuffer.wrap(bytes); buffer.position() < blob.length; ) {
                channel.write(buffer, blob.limitToBlock(buffer));
            }
            blob.unwrittenBytes = null;
        } catch (IOException e) {
            if (!writeFailed) {
                LOGGER.warn(
                        "Cannot write length={} to the spill file, so the data stays in the heap: {}",
                        blob.length,
                        e.toString());
            }
            writeFailed = true;
        }
    }

    private int[] allocateBlocks(SpilledBlob blob) {
        var blockIndexes = new int[Math.ceilDiv(blob.length, Storage.BLOCK_BYTES)];
        bytesSinceCollection += (long) blockIndexes.length * Storage.BLOCK_BYTES;
        if (bytesSinceCollection > Math.max(MIN_BYTES_PER_COLLECTION, (long) blockCount * Storage.BLOCK_BYTES / 4)) {
            bytesSinceCollection = 0;
            // Handles are too small to cause the major collection that frees their blocks. ZGC runs it concurrently.
            System.gc();
        }
        Arrays.setAll(blockIndexes, _ -> Objects.requireNonNullElseGet(freeBlockIndexes.poll(), () -> blockCount++));
        CLEANER.register(blob, () -> Arrays.stream(blockIndexes).forEach(freeBlockIndexes::add));
        return blockIndexes;
    }

    /** The file is never fsynced, so only the checksum reveals a failed write-back. */
    private byte[] readBlob(SpilledBlob blob) {
        ByteBuffer buffer = ByteBuffer.allocate(blob.length);
        try {
            while (buffer.position() < blob.length) {
                if (channel.read(buffer, blob.limitToBlock(buffer)) < 0) {
                    throw new IOException("the file ends early");
                }
            }
            if (computeChecksum(buffer.array()) != blob.checksum) {
                throw new IOException("the checksum differs");
            }
            return buffer.array();
        } catch (IOException e) {
            throw new StorageException(
                    "cannot read length=%d from blockIndex=%d of the spill file: %s"
                            .formatted(blob.length, blob.blockIndexes[0], e),
                    e);
        } finally {
            Reference.reachabilityFence(blob);
        }
    }

    private static int computeChecksum(byte[] bytes) {
        var crc = new CRC32C();
        crc.update(bytes);
        return (int) crc.getValue();
    }
}
