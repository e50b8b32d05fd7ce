package dev.throng.server.backup;

import com.fasterxml.jackson.databind.JsonNode;
import dev.throng.server.ChecksummedJson;
import dev.throng.server.DamagedFileException;
import dev.throng.server.UsageException;
import java.io.BufferedInputStream;
import java.io.DataInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.zip.CRC32;
import java.util.zip.CheckedInputStream;
import java.util.zip.Deflater;
import java.util.zip.ZipEntry;
import java.util.zip.ZipException;
import java.util.zip.ZipFile;
import java.util.zip.ZipOutputStream;

/**
 * The ZIP file of an online backup: {@code shards/ID} for each shard, {@code rules/ID.jar} for each deployed jar, and last {@code manifest.json}, which lists them. A shard's entry is
 * its snapshot's chunks, each after its length as a big-endian int.
 */
public final class WorldArchive implements AutoCloseable {
    private static final String COMMENT = "throng-world-backup";
    private static final String MANIFEST_NAME = "manifest.json";
    private static final int FORMAT_VERSION = 1;

    /**
     * @param backupVersion with the cluster identifier in {@code definition}, it names the backup
     * @param startTime when the backup was requested, in ISO 8601. It holds everything that was acknowledged before
     */
    public record Manifest(
            int formatVersion,
            long backupVersion,
            String startTime,
            JsonNode definition,
            List<Integer> shardIds,
            List<Long> rulesIds) {}

    /** Writes an archive, which is valid only after {@link #finishArchive}.  */
    static final class Writer {
        private final ZipOutputStream zip;
        private final List<Integer> shardIds = new ArrayList<>();
        private final List<Long> rulesIds = new ArrayList<>();

        Writer(OutputStream output) {
            zip = new ZipOutputStream(output);
            zip.setLevel(Deflater.BEST_SPEED);
            zip.setComment(COMMENT);
        }

        void addShard(int shardId, Path chunkFile) throws IOException {
            zip.putNextEntry(new ZipEntry(formatShardName(shardId)));
            Files.copy(chunkFile, zip);
            shardIds.add(shardId);
        }

        void addJar(long rulesId, byte[] jar) throws IOException {
            zip.putNextEntry(new ZipEntry(formatJarName(rulesId)));
            zip.write(jar);
            rulesIds.add(rulesId);
        }

        Manifest finishArchive(long backupVersion, Instant startTime, JsonNode definition) throws IOException {
            var manifest = new Manifest(
                    FORMAT_VERSION,
                    backupVersion,
                    startTime.toString(),
                    definition,
                    shardIds.stream().sorted().toList(),
                    List.copyOf(rulesIds));
            zip.putNextEntry(new ZipEntry(MANIFEST_NAME));
            zip.write(ChecksummedJson.encode(manifest));
            zip.close();
            return manifest;
        }
    }

    private interface EntryReader<T> {
        T readContent(DataInputStream input) throws IOException;
    }

    private final Path file;
    private final ZipFile zip;

    private WorldArchive(Path file, ZipFile zip) {
        this.file = file;
        this.zip = zip;
    }

    /** Throws {@link UsageException} unless {@code file} is a ZIP file. */
    public static WorldArchive open(Path file) throws IOException {
        try {
            return new WorldArchive(file, new ZipFile(file.toFile()));
        } catch (ZipException | NoSuchFileException | EOFException e) {
            throw describeDamage(file, e);
        }
    }

    /** Returns false for the archive of stopped nodes. */
    public boolean isOnlineBackup() {
        return COMMENT.equals(zip.getComment());
    }

    public Manifest readManifest() throws IOException {
        return readEntry(
                MANIFEST_NAME,
                input -> ChecksummedJson.decode(MANIFEST_NAME, input.readAllBytes(), Manifest.class, FORMAT_VERSION));
    }

    /** Returns the manifest, after checking that each of its shards and jars is present and intact. */
    public Manifest verifyArchive() throws IOException {
        Manifest manifest = readManifest();
        for (int shardId : manifest.shardIds) {
            var _ = readEntry(formatShardName(shardId), input -> input.transferTo(OutputStream.nullOutputStream()));
        }
        for (long rulesId : manifest.rulesIds) {
            var _ = readJar(rulesId);
        }
        return manifest;
    }

    public byte[] readJar(long rulesId) throws IOException {
        return readEntry(formatJarName(rulesId), DataInputStream::readAllBytes);
    }

    public List<byte[]> readSnapshot(int shardId) throws IOException {
        return readEntry(formatShardName(shardId), input -> {
            List<byte[]> chunks = new ArrayList<>();
            for (byte[] length = input.readNBytes(Integer.BYTES);
                    length.length == Integer.BYTES;
                    length = input.readNBytes(Integer.BYTES)) {
                chunks.add(input.readNBytes(Math.max(0, ByteBuffer.wrap(length).getInt())));
            }
            return chunks;
        });
    }

    @Override
    public void close() throws IOException {
        zip.close();
    }

    private <T> T readEntry(String name, EntryReader<T> reader) throws IOException {
        try {
            ZipEntry entry = zip.getEntry(name);
            if (entry == null) {
                throw new ZipException("it lacks entry=" + name);
            }
            try (var checked = new CheckedInputStream(zip.getInputStream(entry), new CRC32())) {
                T content = reader.readContent(new DataInputStream(new BufferedInputStream(checked)));
                if (checked.getChecksum().getValue() != entry.getCrc()) {
                    throw new ZipException("entry=%s has a wrong checksum".formatted(name));
                }
                return content;
            }
        } catch (ZipException | EOFException | DamagedFileException e) {
            throw describeDamage(file, e);
        }
    }

    private static UsageException describeDamage(Path file, IOException cause) {
        return new UsageException("archive=%s is missing or damaged: %s".formatted(file, cause.getMessage()));
    }

    private static String formatShardName(int shardId) {
        return "shards/" + shardId;
    }

    private static String formatJarName(long rulesId) {
        return "rules/%016x.jar".formatted(rulesId);
    }
}
