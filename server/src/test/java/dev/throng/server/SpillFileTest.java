package dev.throng.server;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import dev.throng.replication.storage.BlobStore;
import dev.throng.replication.storage.Storage;
import dev.throng.replication.storage.StorageException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SpillFileTest {
    private final Random random = new Random(1);
    private FileChannel channel;
    private SpillFile store;

    @BeforeEach
    void openFile(@TempDir Path directory) throws IOException {
        channel = FileChannel.open(directory.resolve("spill"), CREATE, READ, WRITE);
        store = new SpillFile(channel, Runnable::run);
    }

    @AfterEach
    void closeFile() throws IOException {
        channel.close();
    }

    @Test
    void reusesOnlyExtentsOfUnreachableBlobs() throws IOException {
        Map<BlobStore.Blob, byte[]> retained = new HashMap<>();
        long storedBytes = 0;
        for (int index = 0; index < 2_000; index++) {
            byte[] bytes = createBytes();
            storedBytes += bytes.length;
            BlobStore.Blob blob = store.storeBytes(bytes.clone());
            if (index % 100 == 0) {
                retained.put(blob, bytes);
                System.gc();
            }
        }

        assertThat(channel.size()).isLessThan(storedBytes / 2);
        retained.forEach((blob, expected) -> assertThat(blob.readBytes()).isEqualTo(expected));
    }

    @Test
    void growingBlobReusesBlocksOfItsSmallerVersions() {
        var blockCount = new AtomicInteger();
        await().atMost(Duration.ofSeconds(30)).untilAsserted(() -> {
            System.gc();
            long previousFileBytes = channel.size();
            var bytes = new byte[blockCount.incrementAndGet() * Storage.BLOCK_BYTES];
            random.nextBytes(bytes);

            assertThat(store.storeBytes(bytes.clone()).readBytes()).isEqualTo(bytes);
            assertThat(channel.size() - previousFileBytes).as("file growth").isLessThan(bytes.length / 2);
        });
    }

    @Test
    void rejectsCorruptExtent() throws IOException {
        BlobStore.Blob blob = store.storeBytes(new byte[] {1, 2, 3});
        channel.write(ByteBuffer.wrap(new byte[] {9}), 1);

        assertThatThrownBy(blob::readBytes).isInstanceOf(StorageException.class).hasMessageContaining("checksum");
    }

    @Test
    void keepsBlobInHeapAfterFailedWrite() throws IOException {
        channel.close();
        byte[] bytes = createBytes();

        assertThat(store.storeBytes(bytes).readBytes()).isEqualTo(bytes);
    }

    private byte[] createBytes() {
        var bytes = new byte[random.nextInt(1, 20_000)];
        random.nextBytes(bytes);
        return bytes;
    }
}
