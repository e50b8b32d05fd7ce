package dev.throng.server;

import dev.throng.replication.storage.FileStorage;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import java.util.zip.CRC32;
import java.util.zip.CheckedInputStream;
import java.util.zip.ZipEntry;
import java.util.zip.ZipException;
import java.util.zip.ZipFile;
import java.util.zip.ZipOutputStream;
import org.apache.commons.io.FileUtils;

/**
 * A ZIP archive of a directory that is, or contains, the data directories of stopped nodes. The archives of all nodes
 * are consistent with each other if no node ran between them; restoring them is then like a restart after a power cut.
 */
public final class Backup {
    private static final String FORMAT_COMMENT = "throng-backup 1";
    /** ZooKeeper's data is republished by the nodes. The others describe processes, not the world. */
    private static final Pattern OMITTED_NAME =
            Pattern.compile(DataDirectory.ZOOKEEPER_DIRECTORY + "|disk-copy|pid|.*\\.(lock|log|spare|tmp)");

    private Backup() {}

    /** Writes a new archive that only its owner can read, and returns the node count. It refuses a running node. */
    public static int create(Path directory, Path archive) throws IOException {
        if (Files.exists(archive)) {
            throw new UsageException("archive=%s already exists".formatted(archive));
        }
        List<Path> dataDirectories = listFiles(directory).stream()
                .filter(file -> file.endsWith(DataDirectory.IDENTITY_FILE))
                .map(file -> Objects.requireNonNull(file.getParent()))
                .toList();
        if (dataDirectories.isEmpty()) {
            throw new UsageException("directory=%s contains no data directory of a node".formatted(directory));
        }
        List<DataDirectory> locks = new ArrayList<>();
        try {
            for (Path dataDirectory : dataDirectories) {
                locks.add(DataDirectory.lock(dataDirectory));
            }
            writeArchive(directory, archive);
        } finally {
            for (DataDirectory lock : locks) {
                lock.close();
            }
        }
        return dataDirectories.size();
    }

    /** Creates {@code directory} from an archive. It overwrites nothing, and a failure leaves no partial directory. */
    public static void restore(Path archive, Path directory) throws IOException {
        if (Files.exists(directory)) {
            throw new UsageException("directory=%s already exists; move it away first".formatted(directory));
        }
        Path parent = Files.createDirectories(getParent(directory));
        Path staging = Files.createTempDirectory(parent, ".restore");
        try (var zip = new ZipFile(archive.toFile())) {
            if (!FORMAT_COMMENT.equals(zip.getComment())) {
                throw new UsageException("archive=%s is not in the format '%s'".formatted(archive, FORMAT_COMMENT));
            }
            for (ZipEntry entry : zip.stream().toList()) {
                extract(zip, entry, staging);
            }
            try (Stream<Path> paths = Files.walk(staging)) {
                for (Path path : paths.toList()) {
                    FileStorage.syncPath(path);
                }
            }
            Files.move(staging, directory, StandardCopyOption.ATOMIC_MOVE);
            FileStorage.syncPath(parent);
        } catch (ZipException | NoSuchFileException e) {
            throw new UsageException("archive=%s is missing or damaged: %s".formatted(archive, e.getMessage()));
        } finally {
            FileUtils.deleteDirectory(staging.toFile());
        }
    }

    private static void writeArchive(Path directory, Path archive) throws IOException {
        Path parent = getParent(archive);
        Path temporary = Files.createTempFile(parent, ".backup", ".tmp");
        try {
            try (var zip = new ZipOutputStream(new BufferedOutputStream(Files.newOutputStream(temporary)))) {
                zip.setComment(FORMAT_COMMENT);
                for (Path file : listFiles(directory)) {
                    zip.putNextEntry(new ZipEntry(directory.relativize(file).toString()));
                    Files.copy(file, zip);
                }
            }
            FileStorage.syncPath(temporary);
            Files.move(temporary, archive);
            FileStorage.syncPath(parent);
        } finally {
            Files.deleteIfExists(temporary);
        }
    }

    private static void extract(ZipFile zip, ZipEntry entry, Path directory) throws IOException {
        Path file = directory.resolve(entry.getName()).normalize();
        if (!file.startsWith(directory)) {
            throw new ZipException("entry=%s lies outside the directory".formatted(entry.getName()));
        }
        Files.createDirectories(getParent(file));
        try (var input = new CheckedInputStream(zip.getInputStream(entry), new CRC32())) {
            Files.copy(input, file);
            if (input.getChecksum().getValue() != entry.getCrc()) {
                throw new ZipException("entry=%s has a wrong checksum".formatted(entry.getName()));
            }
        }
    }

    private static List<Path> listFiles(Path directory) throws IOException {
        if (!Files.isDirectory(directory)) {
            throw new UsageException("directory=%s does not exist".formatted(directory));
        }
        List<Path> files = new ArrayList<>();
        try (Stream<Path> entries = Files.list(directory)) {
            for (Path entry : entries.sorted().toList()) {
                if (!OMITTED_NAME.matcher(entry.getFileName().toString()).matches()) {
                    files.addAll(Files.isDirectory(entry) ? listFiles(entry) : List.of(entry));
                }
            }
        }
        return files;
    }

    private static Path getParent(Path path) {
        return Objects.requireNonNull(path.toAbsolutePath().normalize().getParent());
    }
}
