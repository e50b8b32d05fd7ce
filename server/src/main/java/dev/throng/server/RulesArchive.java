package dev.throng.server;

import dev.throng.replication.storage.StorageException;
import dev.throng.rules.GameRules;
import dev.throng.server.rules.RulesJar;
import dev.throng.server.rules.RulesLoader;
import dev.throng.world.shard.VersionedRules;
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

    /** The jar of the option {@code --rules}, which is known to load. */
    record NodeJar(byte[] bytes, byte[] repackedBytes) {
        static NodeJar load(Path file) {
            try {
                var jar = new NodeJar(Files.readAllBytes(file), RulesJar.repack(file));
                RulesLoader.load(RulesJar.unpack(jar.repackedBytes), file);
                return jar;
            } catch (IOException e) {
                throw new UsageException("--rules=%s cannot be read as a jar: %s".formatted(file, e));
            } catch (IllegalArgumentException e) {
                throw new UsageException("--rules=%s failed to load: %s".formatted(file, e.getMessage()));
            }
        }
    }

    private final DataDirectory data;
    private final Peers peers;
    private final Map<Long, GameRules> loadedRules = new HashMap<>();

    RulesArchive(DataDirectory data, Peers peers) {
        this.data = data;
        this.peers = peers;
    }

    /** Stores {@code jar} durably, and returns its identifier. */
    long addJar(@Nullable NodeJar jar) throws IOException {
        if (jar == null) {
            return VersionedRules.NO_RULES_ID;
        }
        long rulesId = computeId(jar.bytes);
        data.writeRulesJar(rulesId, jar.bytes);
        return rulesId;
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
            byte[] stored = DurableFiles.readIfPresent(file);
            if (stored == null || !isValid(rulesId, stored)) {
                repairJar(rulesId);
            }
            return RulesLoader.loadForFormat3(RulesJar.unpack(RulesJar.repack(file)), file);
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
        data.writeRulesJar(rulesId, bytes);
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
