package dev.throng.loadtest.history;

import java.io.BufferedInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.stream.Stream;

/** A history in a file named {@code NAME.history}. */
public record HistoryFile(Path path) implements HistorySource {
    private static final String SUFFIX = ".history";

    /** Creates the directory and a new history in it. An existing history is never overwritten. */
    public static HistorySink create(Path directory, String name) {
        Path path = directory.resolve(name + SUFFIX);
        try {
            Files.createDirectories(directory);
            return new BackgroundSink(path.toString(), Files.newOutputStream(path, StandardOpenOption.CREATE_NEW));
        } catch (IOException e) {
            throw new HistoryException("cannot create history=" + path, e);
        }
    }

    /** Returns the histories in {@code directory} and its subdirectories, sorted by path; there must be one. */
    public static List<HistoryFile> findAll(Path directory) {
        try (Stream<Path> paths = Files.walk(directory)) {
            List<HistoryFile> files = paths.filter(
                            path -> path.toString().endsWith(SUFFIX) && Files.isRegularFile(path))
                    .sorted()
                    .map(HistoryFile::new)
                    .toList();
            if (files.isEmpty()) {
                throw new HistoryException("directory=%s contains no *%s file".formatted(directory, SUFFIX));
            }
            return files;
        } catch (IOException e) {
            throw new HistoryException("cannot read directory=" + directory, e);
        }
    }

    @Override
    public String getName() {
        return path.toString();
    }

    @Override
    public InputStream openStream() throws IOException {
        return new BufferedInputStream(Files.newInputStream(path));
    }
}
