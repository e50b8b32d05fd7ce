package dev.throng.server;

import dev.throng.rules.GameRules;
import dev.throng.world.shard.VersionedRules;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** A copy of every rules jar that a node has run, in its data directory. A jar's identifier starts its SHA-256. */
final class RulesArchive {
    private final DataDirectory data;
    private final Map<Long, GameRules> loadedRules = new HashMap<>(Map.of(VersionedRules.NO_RULES_ID, GameRules.NONE));

    RulesArchive(DataDirectory data) {
        this.data = data;
    }

    /** Stores {@code jar} durably, loads the copy, and returns its identifier. */
    long addJar(@Nullable Path jar) throws IOException {
        if (jar == null) {
            return VersionedRules.NO_RULES_ID;
        }
        byte[] bytes = Files.readAllBytes(jar);
        long rulesId = computeId(bytes);
        data.writeRulesJar(rulesId, bytes);
        var _ = getRules(rulesId);
        return rulesId;
    }

    /** Returns the rules of a stored jar. Only the first call for an identifier reads the disk. */
    GameRules getRules(long rulesId) {
        return loadedRules.computeIfAbsent(rulesId, this::loadRules);
    }

    private GameRules loadRules(long rulesId) {
        Path jar = data.getRulesJar(rulesId);
        if (!Files.exists(jar)) {
            throw new IllegalStateException(
                    "a log entry needs the earlier rules jar=%s; copy it from another node's data directory"
                            .formatted(jar));
        }
        try {
            return RulesLoader.load(jar);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static long computeId(byte[] jar) {
        try {
            return ByteBuffer.wrap(MessageDigest.getInstance("SHA-256").digest(jar))
                    .getLong();
        } catch (NoSuchAlgorithmException e) {
            throw new IllegalStateException("the JDK lacks SHA-256", e);
        }
    }
}
