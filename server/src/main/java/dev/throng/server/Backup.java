package dev.throng.server;

import java.io.BufferedInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import java.util.zip.CRC32;
import java.util.zip.CheckedInputStream;
import java.util.zip.ZipEntry;
import java.util.zip.ZipException;
import java.util.zip.ZipFile;
import java.util.zip.ZipInputStream;
import java.util.zip.ZipOutputStream;

/**
 * A ZIP archive of a directory that is, or contains, the data directories of stopped nodes. The archives of all nodes
 * are consistent with each other if no node ran between them. Restored nodes start as after a power cut.
 *
 * <p>ZIP checksums neither the names nor the list of its files, so the archive's comment has a checksum of both.
 */
public final class Backup {
    private static final String VERSION_1_COMMENT = "throng-backup 1";
    private static final String VERSION_2_COMMENT_PREFIX = "throng-backup 2 names=";
    /** ZooKeeper's data is republished by the nodes. The others describe processes, not the world. */
    private static final Pattern OMITTED_NAME = Pattern.compile(
            DataDirectory.ZOOKEEPER_DIRECTORY + "(-unreadable-[0-9]+)?|disk-copy|pid|.*\\.(lock|log|spare|tmp)");

    private Backup() {}

    /** Writes a new archive that only its owner can read, and returns the node count. It refuses a running node. */
    public static int create(Path directory, Path archive) throws IOException {
        DurableFiles.requireNewFile("archive", archive);
        List<Path> dataDirectories = listDataDirectories(directory);
        if (dataDirectories.isEmpty()) {
            throw new UsageException("directory=%s contains no data directory of a node".formatted(directory));
        }
        List<DataDirectory> locks = new ArrayList<>();
        try {
            for (Path dataDirectory : dataDirectories) {
                locks.add(DataDirectory.lock(dataDirectory));
            }
            boolean migrated = false;
            for (DataDirectory data : locks) {
                migrated |= !NodeIdentity.hasVersion1(data);
            }
            writeArchive(directory, archive, migrated);
        } finally {
            for (DataDirectory lock : locks) {
                lock.close();
            }
        }
        return dataDirectories.size();
    }

    /** Extracts the files of an archive whose names {@code filter} accepts, and verifies their checksums. */
    static void extractFiles(Path archive, Path directory, Predicate<String> filter) throws IOException {
        try (var zip = new ZipFile(archive.toFile())) {
            verifyNames(archive, zip);
            for (ZipEntry entry :
                    zip.stream().filter(entry -> filter.test(entry.getName())).toList()) {
                extract(zip, entry, directory);
            }
        } catch (ZipException | NoSuchFileException | EOFException e) {
            throw new UsageException("archive=%s is missing or damaged: %s".formatted(archive, e.getMessage()));
        }
    }

    private static void verifyNames(Path archive, ZipFile zip) throws IOException {
        List<String> names = zip.stream().map(ZipEntry::getName).toList();
        String comment = Objects.requireNonNullElse(zip.getComment(), "");
        if (comment.startsWith(VERSION_2_COMMENT_PREFIX)) {
            if (!comment.equals(formatComment(names))) {
                throw new ZipException("its file names have a wrong checksum");
            }
        } else if (comment.equals(VERSION_1_COMMENT)) {
            if (!names.equals(readLocalNames(archive))) {
                throw new ZipException("its two copies of the file names differ");
            }
        } else {
            throw new UsageException("archive=%s is not in the format 'throng-backup' 1 or 2".formatted(archive));
        }
    }

    /** Returns the names in the header of each file. {@link ZipFile} reads only those in the central directory. */
    private static List<String> readLocalNames(Path archive) throws IOException {
        List<String> names = new ArrayList<>();
        try (var input = new ZipInputStream(new BufferedInputStream(Files.newInputStream(archive)))) {
            for (ZipEntry entry = input.getNextEntry(); entry != null; entry = input.getNextEntry()) {
                names.add(entry.getName());
            }
        } catch (IllegalArgumentException e) {
            throw new ZipException("a file name is not UTF-8: " + e.getMessage());
        }
        return names;
    }

    private static String formatComment(List<String> names) {
        var checksum = new CRC32();
        checksum.update(String.join("\0", names).getBytes(StandardCharsets.UTF_8));
        return VERSION_2_COMMENT_PREFIX + "%08x".formatted(checksum.getValue());
    }

    /** Unless a directory is {@code migrated}, the archive has version 1, so that the release that wrote the data can restore it. */
    private static void writeArchive(Path directory, Path archive, boolean migrated) throws IOException {
        DurableFiles.createFile(archive, output -> {
            try (var zip = new ZipOutputStream(output)) {
                List<String> names = listFiles(directory).stream()
                        .map(file -> directory.relativize(file).toString())
                        .toList();
                zip.setComment(migrated ? formatComment(names) : VERSION_1_COMMENT);
                for (String name : names) {
                    zip.putNextEntry(new ZipEntry(name));
                    Files.copy(directory.resolve(name), zip);
                }
            }
        });
    }

    private static void extract(ZipFile zip, ZipEntry entry, Path directory) throws IOException {
        Path file = directory.resolve(entry.getName()).normalize();
        if (!file.startsWith(directory)) {
            throw new ZipException("entry=%s lies outside the directory".formatted(entry.getName()));
        }
        Files.createDirectories(DurableFiles.getParent(file));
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

    static List<Path> listDataDirectories(Path directory) throws IOException {
        return listFiles(directory).stream()
                .filter(file -> file.endsWith(DataDirectory.IDENTITY_FILE))
                .map(DurableFiles::getParent)
                .toList();
    }
}
