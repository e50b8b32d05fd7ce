package dev.throng.server.registry;

import dev.throng.protocol.node.ClusterDefinition;
import dev.throng.protocol.node.NodeDescriptor;
import dev.throng.replication.log.Membership;
import dev.throng.server.DamagedFileException;
import dev.throng.server.Json;
import dev.throng.server.UsageException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.OptionalInt;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.apache.curator.CuratorZookeeperClient;
import org.apache.curator.framework.CuratorFramework;
import org.apache.curator.framework.CuratorFrameworkFactory;
import org.apache.curator.retry.RetryNTimes;
import org.apache.zookeeper.CreateMode;
import org.apache.zookeeper.KeeperException;
import org.apache.zookeeper.Watcher;
import org.apache.zookeeper.data.Stat;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.slf4j.event.Level;

/**
 * A node's use of ZooKeeper, on its own thread: {@code /throng/nodes/ID} is its ephemeral {@link RegistryEntry}, and
 * {@code /throng/definition} the {@link ClusterDefinition}.
 *
 * <p>{@link JoinPolicy} decides when a definition is created or adopted. A node that has one republishes it before it registers, so one
 * surviving node prevents a second cluster even if ZooKeeper has lost everything. A gateway publishes none, and follows ZooKeeper's.
 */
public final class NodeRegistry implements AutoCloseable {
    public static final int MIN_FAILURE_DOMAIN_COUNT = Membership.VOTER_COUNT;

    private static final Logger LOG = LoggerFactory.getLogger(NodeRegistry.class);
    private static final int SESSION_TIMEOUT_MS = 15_000;
    private static final int CONNECTION_TIMEOUT_MS = 2_000;

    private static final long RETRY_INTERVAL_MS = 1_000;
    private static final long PUBLISH_INTERVAL_MS = 10_000;
    /** The rounds without a connection after which a server that is not serving gives up its session. */
    private static final int MAX_DISCONNECTED_ROUND_COUNT = 3;
    /** Gossip spreads the other nodes, so the load on ZooKeeper per node does not grow with the cluster. */
    private static final int MAX_DISCOVERED_PER_ROUND = 8;

    /** The running node. It is called on the registry's thread. */
    public interface Member {
        RegistryEntry createEntry();

        Set<Integer> listLiveNodeIds();

        void addPeer(NodeDescriptor peer);
    }

    private final Ensemble ensemble;
    private final NodeDescriptor node;
    private final JoinPolicy policy;
    private final DefinitionStore store;
    private final ConnectionDiagnosis diagnosis;
    private final CompletableFuture<ClusterDefinition> definition = new CompletableFuture<>();
    private final CompletableFuture<ClusterDefinition> replacement = new CompletableFuture<>();
    private final Semaphore wakeups = new Semaphore(0);
    private final Watcher watcher = _ -> wakeups.release();
    private final Thread thread = Thread.ofPlatform().daemon().name("registry").unstarted(this::run);
    private volatile @Nullable Member member;
    private volatile Consumer<NodeDescriptor> conflictListener = _ -> {};
    ;

    private volatile boolean suspended;
    private volatile boolean registered;

    /** What ZooKeeper held in the last round, if that was this server's own definition. Its size grows with the founders. */
    private RegistryPaths.@Nullable StoredDefinition matchingDefinition;

    /** The other world that ZooKeeper defines, and a transaction from when this node first saw it. */
    private long conflictClusterId;

    private long conflictZxid;
    private boolean hadConnection;
    private int disconnectedRoundCount;
    private String lastLoggedState = "";

    public NodeRegistry(Ensemble ensemble, NodeDescriptor node, int founderCount, DefinitionStore store) {
        this.ensemble = ensemble;
        this.node = node;
        this.policy = new JoinPolicy(node, founderCount);
        this.store = store;
        this.diagnosis = new ConnectionDiagnosis(ensemble);
        DefinitionStore.State stored = store.getState();
        if (stored.definition() != null) {
            definition.complete(stored.definition());
        }
    }

    public void start() {
        thread.start();
    }

    /** Returns the cluster's definition, or null while it is unknown. */
    public @Nullable ClusterDefinition findDefinition() {
        return definition.isDone() ? waitForDefinition() : null;
    }

    /** Blocks until the definition is known and stored. Throws {@link UsageException} if the founders cannot form a cluster. */
    public ClusterDefinition waitForDefinition() {
        try {
            return definition.join();
        } catch (CompletionException e) {
            throw (RuntimeException) Objects.requireNonNull(e.getCause());
        }
    }

    /**
     * Blocks until the server's world has been replaced, and returns the new one. The registry then stops. For a gateway that is any other
     * world once it has lost its own, and for a node a restore of its own that is serving.
     */
    public ClusterDefinition waitForReplacement() {
        return replacement.join();
    }

    /** {@code listener} gets the process at another address that holds this node's entry. It may have stopped. */
    public void setConflictListener(Consumer<NodeDescriptor> listener) {
        conflictListener = listener;
    }

    public void setMember(Member member) {
        this.member = member;
        wakeups.release();
    }

    /** Returns 0 for an external ensemble. */
    public int countEmbeddedMembers() {
        return ensemble.members().size();
    }

    /** Returns whether the node's entry was written in the last attempt. */
    public boolean isRegistered() {
        return registered;
    }

    /** Stops or resumes all requests, which is how an injected partition applies to the registry. */
    public void setSuspended(boolean suspended) {
        this.suspended = suspended;
        wakeups.release();
    }

    /** Ends the session, which removes the node's entry. It waits at most 1 s. */
    @Override
    public void close() {
        thread.interrupt();
        try {
            thread.join(RETRY_INTERVAL_MS);
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
    }

    private void run() {
        ensemble.configureTls();
        try (CuratorFramework client = CuratorFrameworkFactory.builder()
                .connectString(ensemble.connectString())
                .ensembleTracker(false)
                .sessionTimeoutMs(SESSION_TIMEOUT_MS)
                .connectionTimeoutMs(CONNECTION_TIMEOUT_MS)
                .retryPolicy(new RetryNTimes(0, 0))
                .defaultData(new byte[0])
                .build()) {
            client.getConnectionStateListenable().addListener((_, _) -> wakeups.release());
            client.start();
            var paths = new RegistryPaths(client);
            while (!replacement.isDone()) {
                boolean settled = !suspended && trySynchronize(paths);
                var _ = wakeups.tryAcquire(settled ? PUBLISH_INTERVAL_MS : RETRY_INTERVAL_MS, TimeUnit.MILLISECONDS);
                wakeups.drainPermits();
            }
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
    }

    /** Returns whether the node is registered and serving. Until then it looks for peers every second. */
    private boolean trySynchronize(RegistryPaths paths) throws InterruptedException {
        try {
            return synchronize(paths);
        } catch (InterruptedException e) {
            throw e;
        } catch (Exception e) { // Curator declares Exception.
            registered = false;
            if (e instanceof RuntimeException failure
                    && (e instanceof UsageException || e instanceof UncheckedIOException)
                    && definition.completeExceptionally(failure)) {
                return false;
            }
            logState("Not registered in ZooKeeper: " + (e instanceof KeeperException failure ? failure.code() : e));
        }
        return false;
    }

    private boolean synchronize(RegistryPaths paths) throws Exception {
        Member running = member;
        RegistryEntry status = running == null ? RegistryEntry.ofStartingNode(node) : running.createEntry();
        if (status.ready() && !store.getState().complete()) {
            store.markComplete();
        }
        requireConnection(paths.client().getZookeeperClient(), status.serving());
        DefinitionStore.State stored = store.getState();
        RegistryEntry entry =
                status.withWorld(definition.isDone() ? definition.join().clusterId() : 0, stored.getPlannedClusterId());
        if (!definition.isDone()) {
            joinWorld(paths, stored, entry);
            return false;
        }
        publishDefinition(paths, definition.join(), status);
        var _ = register(paths, entry);
        if (running != null) {
            logState("Registered in ZooKeeper" + describeMissingFounder(paths, stored));
            List<NodeDescriptor> silentPeers = discoverPeers(paths, running);
            if (!status.serving()) {
                diagnosis.onPeersSilent(silentPeers);
            }
        }
        return status.serving();
    }

    /** Returns a sentence if the first shards wait for a founder that has stopped, or else nothing. */
    private String describeMissingFounder(RegistryPaths paths, DefinitionStore.State stored) throws Exception {
        if (!stored.isFounding(definition.join())) {
            return "";
        }
        Set<Integer> registeredIds = Set.copyOf(paths.listNodeIds());
        return definition.join().founders().stream()
                .map(NodeDescriptor::nodeId)
                .filter(nodeId -> !registeredIds.contains(nodeId))
                .findFirst()
                .map(". Waiting for the founder with nodeId=%d, since a new shard needs all its replicas"::formatted)
                .orElse("");
    }

    /** A ZooKeeper that has lost its data refuses a client that has seen later transactions, until its session times out. */
    private void requireConnection(CuratorZookeeperClient client, boolean serving) throws Exception {
        if (client.isConnected()) {
            if (serving || disconnectedRoundCount > 0 || !hadConnection) {
                diagnosis.onConnected();
            }
            hadConnection = true;
            disconnectedRoundCount = 0;
            return;
        }

        conflictClusterId = 0;
        diagnosis.onEnsembleUnreachable();
        if (hadConnection && !serving && ++disconnectedRoundCount >= MAX_DISCONNECTED_ROUND_COUNT) {
            hadConnection = false;
            client.reset();
        }
        throw new KeeperException.ConnectionLossException();
    }

    /** Throws if ZooKeeper defines another world. */
    private void publishDefinition(RegistryPaths paths, ClusterDefinition own, RegistryEntry status) throws Exception {
        RegistryPaths.StoredDefinition stored = paths.findDefinition(watcher, matchingDefinition);
        if (stored != null && stored.equals(matchingDefinition)) {
            return;
        }
        matchingDefinition = null;
        ClusterDefinition published = null;
        try {
            published = decodeDefinition(stored);
        } catch (DamagedFileException e) {
            LOG.warn(e.getMessage());
        }
        if (published != null && DefinitionFormat.computeHash(published) == DefinitionFormat.computeHash(own)) {
            matchingDefinition = stored;
            conflictClusterId = 0;
            return;
        }
        if (published == null) {
            if (node.hasWorld()) {
                writeDefinition(paths, stored, own);
            }
            return;
        }
        List<JoinPolicy.Registration> registrations = listConflictingRegistrations(paths, published);
        DefinitionConflict conflict = node.hasWorld()
                ? DefinitionConflict.resolveConflict(
                        own, status.ready(), store.getState().complete(), published, registrations)
                : status.serving() ? DefinitionConflict.WAIT : DefinitionConflict.STOP;
        if (conflict == DefinitionConflict.REPLACE) {
            writeDefinition(paths, stored, own);
            return;
        }
        if (conflict == DefinitionConflict.STOP) {
            replacement.complete(published);
        }
        // The entry would make restored nodes wait for this one.
        RegistryPaths.StoredEntry entry = paths.findEntry(node.nodeId());
        if (entry != null && entry.entry().node().equals(node)) {
            paths.client().delete().forPath(RegistryPaths.getNodePath(node.nodeId()));
        }
        throw new IOException(describeConflict(published, own, registrations));
    }

    private List<JoinPolicy.Registration> listConflictingRegistrations(RegistryPaths paths, ClusterDefinition published)
            throws Exception {
        if (conflictClusterId != published.clusterId()) {
            conflictZxid = paths.drawZxid();
            conflictClusterId = published.clusterId();
        }
        return paths.listRegistrations(conflictZxid);
    }

    private void writeDefinition(
            RegistryPaths paths, RegistryPaths.@Nullable StoredDefinition previous, ClusterDefinition own)
            throws Exception {
        try {
            paths.writeDefinition(previous, own);
        } catch (KeeperException.NodeExistsException | KeeperException.BadVersionException _) {
            // Another node was first. The watch has fired, so the next round compares its definition.
        }
    }

    private static String describeConflict(
            ClusterDefinition published, ClusterDefinition own, List<JoinPolicy.Registration> registrations) {
        String conflict = "it holds clusterId=%d, but this server has clusterId=%d"
                .formatted(published.clusterId(), own.clusterId());
        if (published.clusterId() == own.clusterId()) {
            return conflict + " with other founders; one copy of the definition is damaged";
        }
        if (!published.isRelatedTo(own)) {
            return conflict;
        }
        OptionalInt holderId = registrations.stream()
                .filter(other -> other.entry().runsWorld(published))
                .mapToInt(other -> other.entry().node().nodeId())
                .min();
        return conflict
                + ". A restore has separated the two, and each may hold acknowledged changes that the other lacks. Keep the data directories of both, and stop the nodes of one"
                + (holderId.isPresent() ? "; nodeId=%d runs the other".formatted(holderId.getAsInt()) : "");
    }

    /** Writes {@code entry}, and returns the transaction that created it. */
    private long register(RegistryPaths paths, RegistryEntry entry) throws Exception {
        CuratorFramework client = paths.client();
        String path = RegistryPaths.getNodePath(node.nodeId());
        byte[] data = Json.MAPPER.writeValueAsBytes(entry);
        RegistryPaths.StoredEntry existing = paths.findEntry(node.nodeId());
        long sessionId = client.getZookeeperClient().getZooKeeper().getSessionId();
        var stat = new Stat();
        if (existing != null && existing.stat().getEphemeralOwner() == sessionId) {
            stat = client.setData().forPath(path, data);
        } else {
            if (existing != null) {
                // An entry with this node's address is from an earlier run, unless a host name has moved. Peers detect
                // that.
                NodeDescriptor holder = existing.entry().node();
                if (!holder.peerAddress().equals(node.peerAddress())) {
                    conflictListener.accept(holder);
                    throw new IOException(
                            "--node-id=%d is in use by the node at %s".formatted(node.nodeId(), holder.peerAddress()));
                }
                client.delete().withVersion(existing.stat().getVersion()).forPath(path);
            }
            client.create()
                    .storingStatIn(stat)
                    .creatingParentsIfNeeded()
                    .withMode(CreateMode.EPHEMERAL)
                    .forPath(path, data);
        }

        registered = true;
        return stat.getCzxid();
    }

    private void joinWorld(RegistryPaths paths, DefinitionStore.State stored, RegistryEntry entry) throws Exception {
        long registrationZxid = register(paths, entry);
        RegistryPaths.StoredDefinition published = paths.findDefinition(watcher, null);
        switch (policy.decide(stored, decodeDefinition(published), () -> paths.listRegistrations(registrationZxid))) {
            case JoinPolicy.Wait(String reason) -> logState(reason);
            case JoinPolicy.Join(ClusterDefinition joined) -> adoptDefinition(joined);
            case JoinPolicy.Create(ClusterDefinition created) -> {
                paths.writeDefinitionAndEntry(published, created, entry.withWorld(created.clusterId(), 0));
                LOG.info(
                        "Created clusterId={} with founderCount={} and ancestorIds={}",
                        created.clusterId(),
                        created.founders().size(),
                        created.ancestorIds());
                adoptDefinition(created);
            }
        }
    }

    private void adoptDefinition(ClusterDefinition adopted) {
        try {
            store.storeDefinition(adopted);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        definition.complete(adopted);
        wakeups.release();
    }

    /** Tells {@code running} of some registered nodes that it has not heard from, and returns them. */
    private List<NodeDescriptor> discoverPeers(RegistryPaths paths, Member running) throws Exception {
        Set<Integer> liveIds = running.listLiveNodeIds();
        List<Integer> unknownIds = paths.listNodeIds().stream()
                .filter(nodeId -> nodeId != node.nodeId() && !liveIds.contains(nodeId))
                .limit(MAX_DISCOVERED_PER_ROUND)
                .toList();
        List<NodeDescriptor> peers = new ArrayList<>();
        for (int nodeId : unknownIds) {
            RegistryPaths.StoredEntry stored = paths.findEntry(nodeId);
            if (stored != null) {
                peers.add(stored.entry().node());
            }
        }
        peers.forEach(running::addPeer);
        return peers.stream().filter(NodeDescriptor::hasWorld).toList();
    }

    private void logState(String state) {
        if (!state.equals(lastLoggedState)) {
            lastLoggedState = state;
            LOG.atLevel(registered ? Level.INFO : Level.WARN).log(state);
        }
    }

    private static @Nullable ClusterDefinition decodeDefinition(RegistryPaths.@Nullable StoredDefinition stored)
            throws DamagedFileException {
        return stored == null
                ? null
                : DefinitionFormat.decode(RegistryPaths.DEFINITION_PATH + " in ZooKeeper", stored.bytes());
    }
}
