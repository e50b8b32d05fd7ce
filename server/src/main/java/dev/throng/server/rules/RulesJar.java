package dev.throng.server.rules;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.jar.Attributes;
import java.util.jar.JarFile;
import java.util.jar.Manifest;
import java.util.zip.ZipEntry;
import java.util.zip.ZipFile;
import java.util.zip.ZipInputStream;
import java.util.zip.ZipOutputStream;

/**
 * The whole content of a rules jar, so that no call of the rules depends on a read from the disk.
 *
 * @param classPath the libraries that its manifest names
 */
public record RulesJar(Map<String, byte[]> filesByName, Manifest manifest, List<String> classPath) {
    private static final int FIRST_VERSIONED_RELEASE = 9;

    /**
     * Returns the entries that the JDK's class loader finds in {@code file}, in a layout that {@link #unpack} can read from memory. That
     * cannot read a jar with a launch script, or an uncompressed entry whose size follows its content. Verifies each checksum.
     */
    public static byte[] repack(Path file) throws IOException {
        var bytes = new ByteArrayOutputStream();
        try (var source = new ZipFile(file.toFile());
                var target = new ZipOutputStream(bytes)) {
            for (String name : source.stream().map(ZipEntry::getName).distinct().toList()) {
                ZipEntry entry = source.getEntry(name);
                var copy = new ZipEntry(name);
                copy.setMethod(ZipEntry.STORED);
                copy.setSize(entry.getSize());
                copy.setCrc(entry.getCrc());
                target.putNextEntry(copy);
                source.getInputStream(entry).transferTo(target);
            }
        }
        return bytes.toByteArray();
    }

    /** Reads the result of {@link #repack}. */
    public static RulesJar unpack(byte[] bytes) throws IOException {
        Map<String, byte[]> files = new HashMap<>();
        try (var zip = new ZipInputStream(new ByteArrayInputStream(bytes))) {
            for (ZipEntry entry = zip.getNextEntry(); entry != null; entry = zip.getNextEntry()) {
                files.put(entry.getName(), zip.readAllBytes());
            }
        }
        var manifest = new Manifest(new ByteArrayInputStream(files.getOrDefault(JarFile.MANIFEST_NAME, new byte[0])));
        Attributes attributes = manifest.getMainAttributes();
        if (Boolean.parseBoolean(attributes.getValue(Attributes.Name.MULTI_RELEASE))) {
            applyVersionedFiles(files);
        }
        String classPath = Objects.requireNonNullElse(attributes.getValue(Attributes.Name.CLASS_PATH), "");
        return new RulesJar(
                files,
                manifest,
                classPath.isBlank() ? List.of() : List.of(classPath.trim().split(" +")));
    }

    private static void applyVersionedFiles(Map<String, byte[]> files) {
        for (int release = FIRST_VERSIONED_RELEASE; release <= Runtime.version().feature(); release++) {
            String prefix = "META-INF/versions/%d/".formatted(release);
            Map.copyOf(files).forEach((name, content) -> {
                // The JDK never versions the files under META-INF.
                if (name.startsWith(prefix) && !name.startsWith(prefix + "META-INF/")) {
                    files.put(name.substring(prefix.length()), content);
                }
            });
        }
    }
}
