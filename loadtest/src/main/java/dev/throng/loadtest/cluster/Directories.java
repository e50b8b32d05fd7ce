package dev.throng.loadtest.cluster;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.apache.commons.io.FileUtils;

/** Operations on whole directories. */
public final class Directories {
    private Directories() {}

    /** Deletes {@code directory} and its contents, if it exists. It follows no symbolic link. */
    public static void delete(Path directory) throws IOException {
        FileUtils.deleteDirectory(directory.toFile());
    }

    /**
     * Copies a directory that a process is writing. All files are opened before any is read, so the copy includes
     * those that the process deletes meanwhile.
     */
    static void copyLive(Path source, Path target) throws IOException {
        Map<Path, InputStream> inputs = new LinkedHashMap<>();
        try {
            openFiles(source, inputs);
            Files.createDirectories(target);
            for (var entry : inputs.entrySet()) {
                Path file = target.resolve(source.relativize(entry.getKey()));
                Files.createDirectories(Objects.requireNonNull(file.getParent()));
                Files.copy(entry.getValue(), file);
            }
        } finally {
            for (InputStream input : inputs.values()) {
                input.close();
            }
        }
    }

    private static void openFiles(Path directory, Map<Path, InputStream> inputs) throws IOException {
        try (Stream<Path> entries = Files.list(directory)) {
            for (Path entry : entries.sorted().toList()) {
                try {
                    if (Files.isDirectory(entry)) {
                        openFiles(entry, inputs);
                    } else {
                        inputs.put(entry, Files.newInputStream(entry));
                    }
                } catch (NoSuchFileException _) {
                    // The process deleted the file after it was listed.
                }
            }
        }
    }
}
