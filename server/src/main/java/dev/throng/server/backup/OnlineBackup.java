package dev.throng.server.backup;

import dev.throng.protocol.node.ClusterDefinition;
import dev.throng.server.DurableFiles;
import dev.throng.server.admin.AdminClient;
import dev.throng.server.admin.ApiException;
import dev.throng.server.admin.BackupClient;
import dev.throng.server.admin.BackupRoutes;
import dev.throng.server.registry.DefinitionFormat;
import dev.throng.server.security.Credentials;
import dev.throng.world.backup.CutAssembly;
import dev.throng.world.backup.ShardCut;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Gatherers;
import org.apache.commons.io.FileUtils;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Starts a backup of a running cluster, and copies each shard's cut from one of its replicas into a {@link WorldArchive}. */
public final class OnlineBackup {
    private static final Logger LOG = LoggerFactory.getLogger(OnlineBackup.class);
    private static final Duration POLL_INTERVAL = Duration.ofMillis(100);
    private static final Duration RETRY_INTERVAL = Duration.ofSeconds(1);
    private static final int MAX_CONCURRENT_SHARDS = 4;

    private record Holder(String address, long bootNonce) {}

    private record FetchedShard(ShardCut.Header header, Path chunkFile) {}

    private final BackupClient client;
    private final BackupRoutes.StartedBackup started;
    private final ClusterDefinition definition;
    private final Path temporaryDirectory;
    private final Map<Integer, Set<Holder>> holdersByShardId = new ConcurrentHashMap<>();
    private final Set<Long> rulesIds = new TreeSet<>();
    /** The nodes whose list of cuts is awaited. A paused node must not delay the others. */
    private final Set<String> pendingAddresses = ConcurrentHashMap.newKeySet();

    private OnlineBackup(BackupClient client, BackupRoutes.StartedBackup started, Path temporaryDirectory)
            throws IOException {
        this.client = client;
        this.started = started;
        this.definition = DefinitionFormat.decodeTree("the cluster's definition", started.definition());
        this.temporaryDirectory = temporaryDirectory;
    }

    /** Creates {@code archive}, or leaves no file if no shard could be added for {@code timeout}. */
    public static WorldArchive.Manifest create(Credentials credentials, String address, Path archive, Duration timeout)
            throws IOException {
        DurableFiles.requireNewFile("archive", archive);
        Path temporaryDirectory = Files.createTempDirectory(DurableFiles.getParent(archive), ".backup");
        try (var client = new BackupClient(credentials)) {
            Instant startTime = Instant.now();
            var backup = new OnlineBackup(client, startBackup(client, address, timeout), temporaryDirectory);
            var manifest = new AtomicReference<WorldArchive.Manifest>();
            DurableFiles.createFile(archive, output -> {
                var writer = new WorldArchive.Writer(output);
                backup.copyShards(writer, timeout);
                backup.copyJars(writer);
                manifest.set(
                        writer.finishArchive(backup.started.backupVersion(), startTime, backup.started.definition()));
            });
            return Objects.requireNonNull(manifest.get());
        } finally {
            FileUtils.deleteDirectory(temporaryDirectory.toFile());
        }
    }

    private static BackupRoutes.StartedBackup startBackup(BackupClient client, String address, Duration timeout)
            throws IOException {
        long deadlineNs = System.nanoTime() + timeout.toNanos();
        while (true) {
            try {
                return client.startBackup(address);
            } catch (AdminClient.StatusException e) {
                boolean repeatable =
                        e.getStatus() == ApiException.CONFLICT || e.getStatus() == ApiException.UNAVAILABLE;
                if (!repeatable || System.nanoTime() - deadlineNs >= 0) {
                    throw e;
                }
                LockSupport.parkNanos(RETRY_INTERVAL.toNanos());
            }
        }
    }

    private void copyShards(WorldArchive.Writer writer, Duration timeout) throws IOException {
        var assembly = new CutAssembly(definition);
        long progressNs = System.nanoTime();
        while (!assembly.listMissingShardIds().isEmpty()) {
            Iterator<FetchedShard> shards = assembly.listMissingShardIds().stream()
                    .gather(Gatherers.mapConcurrent(MAX_CONCURRENT_SHARDS, this::fetchShard))
                    .flatMap(Optional::stream)
                    .iterator();
            if (!shards.hasNext()) {
                if (System.nanoTime() - progressNs >= timeout.toNanos()) {
                    throw new IOException(
                            "no node had shardIds=%s for timeoutSeconds=%d, so nothing was written. They cannot commit, their nodes' admin ports are unreachable, or a later backup has started"
                                    .formatted(assembly.listMissingShardIds(), timeout.toSeconds()));
                }
                started.nodeAddresses().stream()
                        .filter(pendingAddresses::add)
                        .forEach(address -> Thread.startVirtualThread(() -> updateHolders(address)));
                LockSupport.parkNanos(POLL_INTERVAL.toNanos());
            }
            while (shards.hasNext()) {
                FetchedShard shard = shards.next();
                assembly.addShard(shard.header);
                rulesIds.addAll(shard.header.rulesIds());
                writer.addShard(shard.header.shardId(), shard.chunkFile);
                Files.delete(shard.chunkFile);
                progressNs = System.nanoTime();
            }
        }
    }

    private void copyJars(WorldArchive.Writer writer) throws IOException {
        for (long rulesId : rulesIds) {
            writer.addJar(rulesId, client.fetchJar(started.nodeAddresses(), rulesId));
        }
    }

    private void updateHolders(String address) {
        try {
            BackupRoutes.CutList cuts = client.listCuts(address, started.backupVersion());
            // The address can be outdated, or that of the original from which this world was restored.
            if (cuts.clusterId() == definition.clusterId()) {
                cuts.shardIds().forEach(shardId -> getHolders(shardId).add(new Holder(address, cuts.bootNonce())));
            }
        } catch (IOException e) {
            LOG.debug("address={} listed no cuts: {}", address, e.getMessage());
        } finally {
            pendingAddresses.remove(address);
        }
    }

    private Optional<FetchedShard> fetchShard(int shardId) {
        Path file = temporaryDirectory.resolve(Integer.toString(shardId));
        List<Holder> holders = new ArrayList<>(getHolders(shardId));
        Collections.shuffle(holders);
        for (Holder holder : holders) {
            try (OutputStream output = Files.newOutputStream(file)) {
                return Optional.of(new FetchedShard(
                        client.fetchCut(holder.address, holder.bootNonce, started.backupVersion(), shardId, output),
                        file));
            } catch (IOException e) {
                LOG.warn("shardId={} was not copied from address={}: {}", shardId, holder.address, e.getMessage());
                holdersByShardId.values().forEach(others -> others.remove(holder));
            }
        }
        return Optional.empty();
    }

    private Set<Holder> getHolders(int shardId) {
        return holdersByShardId.computeIfAbsent(shardId, _ -> ConcurrentHashMap.newKeySet());
    }
}
