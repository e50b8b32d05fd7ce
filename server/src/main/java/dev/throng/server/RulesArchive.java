package dev.throng.server;

import dev.throng.replication.storage.StorageException;
import dev.throng.rules.GameRules;
import dev.throng.server.rules.RulesJar;
import dev.throng.server.rules.RulesLoader;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A copy of every rules jar that a node has needed, in its data directory. A jar's identifier starts its SHA-256. */
final class RulesArchive {
    private static final Logger LOG = LoggerFactory.getLogger(RulesArchive.class);

    /** The archives of the other nodes. */
    interface Peers {
        /** Returns a copy that {@code verifier} accepts, or null if no node has one. */
        byte @Nullable [] fetchJar(long rulesId, Predicate<byte[]> verifier);
    }

    private final DataDirectory data;
    private final Peers peers;
    private final Map<Long, GameRules> loadedRules = new HashMap<>();

    RulesArchive(DataDirectory data, Peers peers) {
        this.data = data;
        this.peers = peers;
    }

    /** Returns the jar of the option {@code --rules}, or throws {@link UsageException} if it cannot run. */
    static byte[] readOptionJar(Path file) {
        try {
            byte[] bytes = Files.readAllBytes(file);
            RulesLoader.load(RulesJar.unpack(RulesJar.repack(file)), file);
            return bytes;
        } catch (IOException e) {
            throw new UsageException("--rules=%s cannot be read as a jar: %s".formatted(file, e));
        } catch (IllegalArgumentException e) {
            throw new UsageException("--rules=%s failed to load: %s".formatted(file, e.getMessage()));
        }
    }

    /** Stores a jar durably, and returns its identifier. */
    synchronized long addJar(byte[] bytes) throws IOException {
        long rulesId = computeId(bytes);
        data.writeRulesJar(rulesId, bytes);
        return rulesId;
    }

    /** Returns the file of a jar, after fetching it from another node if it is missing or damaged. */
    Path requireJar(long rulesId) throws IOException {
        Path file = data.getRulesJar(rulesId);
        byte[] stored = DurableFiles.readIfPresent(file);
        if (stored == null || !isValid(rulesId, stored)) {
            repairJar(rulesId);
        }
        return file;
    }

    /** Only a jar that has never loaded may be removed. */
    void removeJar(long rulesId) throws IOException {
        Files.deleteIfExists(data.getRulesJar(rulesId));
    }

    /** Returns the rules for entries of formats 2 and 3. The first call for a jar can wait for other nodes. */
    GameRules getRules(long rulesId) {
        return loadedRules.computeIfAbsent(rulesId, this::loadRules);
    }

    /** Returns the stored jar, or null if it is missing or damaged. Any thread may call it. */
    byte @Nullable [] findJar(long rulesId) {
        try {
            byte[] bytes = Files.readAllBytes(data.getRulesJar(rulesId));
            return isValid(rulesId, bytes) ? bytes : null;
        } catch (IOException | StorageException _) {
            return null;
        }
    }

    /** An operator may replace an earlier jar with a corrected one, which the node then has under its own identifier too. */
    private boolean isValid(long rulesId, byte[] bytes) {
        long actualId = computeId(bytes);
        return actualId == rulesId || DurableFiles.exists(data.getRulesJar(actualId));
    }

    private GameRules loadRules(long rulesId) {
        Path file = data.getRulesJar(rulesId);
        try {
            return RulesLoader.loadForFormat3(RulesJar.unpack(RulesJar.repack(requireJar(rulesId))), file);
        } catch (IOException | IllegalArgumentException e) {
            throw new IllegalStateException(
                    "a log entry needs the rules jar=%s: %s".formatted(file, e.getMessage()), e);
        }
    }

    private void repairJar(long rulesId) throws IOException {
        LOG.warn("Fetching jar={} from another node: it is missing or damaged", data.getRulesJar(rulesId));
        byte[] bytes = peers.fetchJar(rulesId, copy -> isValid(rulesId, copy));
        if (bytes == null) {
            throw new IOException("it is missing or damaged, and no node that answers has a copy");
        }
        synchronized (this) {
            data.writeRulesJar(rulesId, bytes);
        }
    }

    static long computeId(byte[] jar) {
        try {
            return ByteBuffer.wrap(MessageDigest.getInstance("SHA-256").digest(jar))
                    .getLong();
        } catch (NoSuchAlgorithmException e) {
            throw new IllegalStateException("the JDK lacks SHA-256", e);
        }
    }
}
