package dev.throng.server.backup;

import com.fasterxml.jackson.databind.JsonNode;
import dev.throng.protocol.node.ClusterDefinition;
import dev.throng.server.ChecksummedJson;
import dev.throng.server.DamagedFileException;
import dev.throng.server.DurableFiles;
import dev.throng.server.UsageException;
import dev.throng.server.registry.DefinitionFormat;
import dev.throng.server.registry.DefinitionStore;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.security.DigestInputStream;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.HexFormat;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Fixes the identity of a restored world, and the archives that it comes from, before any node starts.
 *
 * @param definition that of the backup, with a new cluster identifier
 * @param founderCount the nodes that create the world from an online backup, or 0 for the archives of stopped nodes
 * @param shardIds those of an online backup
 * @param archiveHashes the SHA-256 of each archive
 */
public record RestorePlan(
        ClusterDefinition definition, int founderCount, List<Integer> shardIds, List<String> archiveHashes) {
    private static final int FORMAT_VERSION = 1;

    private record Document(
            int formatVersion,
            @Nullable JsonNode definition,
            int founderCount,
            List<Integer> shardIds,
            List<String> archiveHashes) {}

    public static RestorePlan read(Path file) throws IOException {
        try {
            Document document =
                    ChecksummedJson.decode("plan=" + file, Files.readAllBytes(file), Document.class, FORMAT_VERSION);
            if (document.definition == null) {
                throw new UsageException("plan=%s is not the output of 'throng plan-restore'".formatted(file));
            }
            return new RestorePlan(
                    DefinitionFormat.decodeTree("plan=" + file, document.definition),
                    document.founderCount,
                    document.shardIds,
                    document.archiveHashes);
        } catch (NoSuchFileException e) {
            throw new UsageException("plan=%s does not exist".formatted(file));
        } catch (DamagedFileException e) {
            throw new UsageException(String.valueOf(e.getMessage()));
        }
    }

    public static String hashArchive(Path archive) throws IOException {
        try (var input = new DigestInputStream(Files.newInputStream(archive), MessageDigest.getInstance("SHA-256"))) {
            input.transferTo(OutputStream.nullOutputStream());
            return HexFormat.of().formatHex(input.getMessageDigest().digest());
        } catch (NoSuchFileException e) {
            throw new UsageException("archive=%s does not exist".formatted(archive));
        } catch (NoSuchAlgorithmException e) {
            throw new IllegalStateException("the JDK lacks SHA-256", e);
        }
    }

    public void write(Path file) throws IOException {
        DurableFiles.requireNewFile("plan", file);
        byte[] bytes = ChecksummedJson.encode(new Document(
                FORMAT_VERSION, DefinitionFormat.encodeTree(definition), founderCount, shardIds, archiveHashes));
        DurableFiles.createFile(file, output -> output.write(bytes));
    }

    public boolean hasOnlineBackup() {
        return founderCount != 0;
    }

    public DefinitionStore.PlannedWorld toPlannedWorld() {
        return new DefinitionStore.PlannedWorld(definition, founderCount, shardIds);
    }
}
