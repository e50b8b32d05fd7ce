package dev.throng.server;

import dev.throng.replication.storage.FileStorage;
import dev.throng.replication.storage.StorageException;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Changes to the file system that survive a power cut once they have returned, and reads that never take an error for absence. */
public final class DurableFiles {
    public interface ContentWriter {
        void writeContent(OutputStream output) throws IOException;
    }

    private DurableFiles() {}

    /** Creates a file that only its owner can read. It overwrites nothing, and has its name only once it is whole. */
    public static void createFile(Path file, ContentWriter content) throws IOException {
        Path temporary = Files.createTempFile(getParent(file), "." + file.getFileName(), ".tmp");
        try {
            try (var output = new BufferedOutputStream(Files.newOutputStream(temporary))) {
                content.writeContent(output);
            }
            FileStorage.syncPath(temporary);
            Files.move(temporary, file);
            FileStorage.syncPath(getParent(file));
        } finally {
            Files.deleteIfExists(temporary);
        }
    }

    /** Throws {@link UsageException} unless {@code file} can be created without replacing one. Messages call it {@code name}. */
    public static void requireNewFile(String name, Path file) {
        if (exists(file)) {
            throw new UsageException("%s=%s already exists".formatted(name, file));
        }
        if (!Files.isDirectory(getParent(file))) {
            throw new UsageException("the directory of %s=%s does not exist".formatted(name, file));
        }
    }

    /** Creates {@code directory} and its missing parents, and returns it. */
    public static Path createDirectories(Path directory) throws IOException {
        if (!Files.isDirectory(directory)) {
            Path parent = createDirectories(getParent(directory));
            Files.createDirectories(directory);
            FileStorage.syncPath(parent);
        }
        return directory;
    }

    /** Unlike {@link Files#exists}, it throws {@link StorageException} if the file system cannot tell. */
    public static boolean exists(Path file) {
        try {
            file.getFileSystem().provider().checkAccess(file);
            return true;
        } catch (NoSuchFileException _) {
            return false;
        } catch (IOException e) {
            throw describeReadFailure(file, e);
        }
    }

    /** Returns null if {@code file} does not exist, and throws {@link StorageException} if it cannot be read. */
    static byte @Nullable [] readIfPresent(Path file) {
        try {
            return Files.readAllBytes(file);
        } catch (NoSuchFileException _) {
            return null;
        } catch (IOException e) {
            throw describeReadFailure(file, e);
        }
    }

    /** Replaces {@code file} atomically. */
    public static void write(Path file, byte[] bytes) throws IOException {
        move(Files.write(file.resolveSibling(file.getFileName() + ".tmp"), bytes), file);
    }

    /** Renames a file, or a directory whose files are already durable, within its parent. */
    public static void move(Path source, Path target) throws IOException {
        FileStorage.syncPath(source);
        Files.move(source, target, StandardCopyOption.ATOMIC_MOVE);
        FileStorage.syncPath(getParent(target));
    }

    public static Path getParent(Path path) {
        return Objects.requireNonNull(path.toAbsolutePath().normalize().getParent());
    }

    private static StorageException describeReadFailure(Path file, IOException cause) {
        return new StorageException(
                "cannot read file=%s: %s. It was not changed. Check the disk's permissions and health."
                        .formatted(file, cause),
                cause);
    }
}
