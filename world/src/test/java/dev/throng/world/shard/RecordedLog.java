package dev.throng.world.shard;

import static org.assertj.core.api.Assertions.assertThat;

import dev.throng.protocol.node.WorldStatus;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import java.util.zip.ZipEntry;
import java.util.zip.ZipInputStream;

/**
 * The entries that a {@link TestWorld} of release 0.3.0 committed, in order. Each carries that release's hash of the state before it.
 * In {@code released-logs.zip} an entry is its shard and its length, as big-endian integers, and its bytes.
 */
record RecordedLog(List<LoggedEntry> entries) {
    static final long MAX_SESSION_ID = 10_000;

    record LoggedEntry(int shardId, byte[] bytes) {}

    static RecordedLog readLog(String name) {
        try (var zip = new ZipInputStream(
                Objects.requireNonNull(RecordedLog.class.getResourceAsStream("/released-logs.zip")))) {
            for (ZipEntry file = zip.getNextEntry(); file != null; file = zip.getNextEntry()) {
                if (file.getName().equals(name)) {
                    return decodeLog(ByteBuffer.wrap(zip.readAllBytes()));
                }
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        throw new IllegalArgumentException("released-logs.zip has no log with name=" + name);
    }

    static RecordedLog decodeLog(ByteBuffer buffer) {
        List<LoggedEntry> entries = new ArrayList<>();
        while (buffer.hasRemaining()) {
            var entry = new LoggedEntry(buffer.getInt(), new byte[buffer.getInt()]);
            buffer.get(entry.bytes);
            entries.add(entry);
        }
        return new RecordedLog(entries);
    }

    /** Returns the world after the whole log, in the current format. */
    TestWorld upgradeWorld() {
        return upgradeWorld(entries.size(), new SplittableRandom(0));
    }

    /** Returns the world that was killed after {@code entryCount} entries, in the current format. Its followers have other snapshots. */
    TestWorld upgradeWorld(int entryCount, RandomGenerator random) {
        var world = new TestWorld();
        for (LoggedEntry entry : entries.subList(0, entryCount)) {
            world.replayEntry(entry);
            if (random.nextInt(100) == 0) {
                TestShard shard = world.getShard(entry.shardId);
                shard.restoreFollower(shard.takeSnapshot());
            }
        }
        assertThat(world.getCounter(WorldStatus.STATE_DIVERGENCES))
                .as("hashes that differ from the release's")
                .isZero();
        world.convertShards(
                entries.stream().map(LoggedEntry::shardId).distinct().toList());
        return world;
    }
}
