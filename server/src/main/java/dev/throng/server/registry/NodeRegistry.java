package dev.throng.server.registry;

import dev.throng.protocol.game.Ids;
import dev.throng.protocol.node.ClusterDefinition;
import dev.throng.protocol.node.NodeDescriptor;
import dev.throng.replication.log.Membership;
import dev.throng.server.Json;
import dev.throng.server.UsageException;
import java.io.IOException;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.stream.IntStream;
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
 * <p>Node 1 creates the definition once all founders have registered. A node that has a definition on disk republishes
 * it before it registers, so one surviving founder prevents a second cluster even if ZooKeeper has lost everything.
 */
public final class NodeRegistry implements AutoCloseable {
    public static final int MIN_FAILURE_DOMAIN_COUNT = Membership.VOTER_COUNT;

    private static final Logger LOG = LoggerFactory.getLogger(NodeRegistry.class);
    private static final String DEFINITION_PATH = "/throng/definition";
    private static final String NODES_PATH = "/throng/nodes";
    private static final int SESSION_TIMEOUT_MS = 15_000;
    private static final int CONNECTION_TIMEOUT_MS = 2_000;
    private static final long RETRY_INTERVAL_MS = 1_000;
    private static final long PUBLISH_INTERVAL_MS = 30_000;
    /** Gossip spreads the other nodes, so the load on ZooKeeper per node does not grow with the cluster. */
    private static final int MAX_DISCOVERED_PER_ROUND = 8;

    /** The running node. It is called on the registry's thread. */
    public interface Member {
        RegistryEntry createEntry();

        /** Returns whether the server has joined a running world, even if some shards have no leader. */
        boolean isServing();

        Set<Integer> listLiveNodeIds();

        void addPeer(NodeDescriptor peer);
    }

    private final Ensemble ensemble;
    private final NodeDescriptor node;
    private final int founderCount;
    private final CompletableFuture<ClusterDefinition> definition = new CompletableFuture<>();
    private final Semaphore wakeups = new Semaphore(0);
    private final Watcher watcher = _ -> wakeups.release();
    private final Thread thread = Thread.ofPlatform().daemon().name("registry").unstarted(this::run);
    private volatile @Nullable Member member;
    private volatile Consumer<NodeDescriptor> conflictListener = _ -> {};
    private volatile boolean suspended;
    private volatile boolean registered;
    private long verifiedSessionId;
    private String lastLoggedState = "";

    public NodeRegistry(Ensemble ensemble, NodeDescriptor node, int founderCount, @Nullable ClusterDefinition stored) {
        this.ensemble = ensemble;
        this.node = node;
        this.founderCount = founderCount;
        if (stored != null) {
            definition.complete(stored);
        }
    }

    public void start() {
        thread.start();
    }

    /** Returns the cluster's definition, or null while it is unknown. */
    public @Nullable ClusterDefinition findDefinition() {
        return definition.isDone() ? waitForDefinition() : null;
    }

    /** Blocks until the definition is known. Throws {@link UsageException} if the founders cannot form a cluster. */
    public ClusterDefinition waitForDefinition() {
        try {
            return definition.join();
        } catch (CompletionException e) {
            throw (UsageException) Objects.requireNonNull(e.getCause());
        }
    }

    /** {@code listener} gets the process at another address that holds this node's entry. It may have stopped. */
    public void setConflictListener(Consumer<NodeDescriptor> listener) {
        conflictListener = listener;
    }

    public void setMember(Member member) {
        this.member = member;
        wakeups.release();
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
            while (true) {
                boolean settled = !suspended && trySynchronize(client);
                var _ = wakeups.tryAcquire(settled ? PUBLISH_INTERVAL_MS : RETRY_INTERVAL_MS, TimeUnit.MILLISECONDS);
                wakeups.drainPermits();
            }
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
    }

    /** Returns whether the node is registered and serving. Until then it looks for peers every second. */
    private boolean trySynchronize(CuratorFramework client) throws InterruptedException {
        try {
            return synchronize(client);
        } catch (InterruptedException e) {
            throw e;
        } catch (UsageException e) {
            definition.completeExceptionally(e);
        } catch (Exception e) { // Curator declares Exception.
            registered = false;
            logState("Not registered in ZooKeeper: " + (e instanceof KeeperException failure ? failure.code() : e));
        }
        return false;
    }

    private boolean synchronize(CuratorFramework client) throws Exception {
        if (!client.getZookeeperClient().isConnected()) {
            throw new KeeperException.ConnectionLossException();
        }
        long sessionId = client.getZookeeperClient().getZooKeeper().getSessionId();
        if (definition.isDone() && sessionId != verifiedSessionId) {
            publishDefinition(client, definition.join());
            verifiedSessionId = sessionId;
        }
        Member running = member;
        RegistryEntry entry = running == null ? RegistryEntry.ofStartingNode(node) : running.createEntry();
        register(client, sessionId, entry);
        registered = true;
        if (!definition.isDone()) {
            readDefinition(client);
        } else if (running != null) {
            logState("Registered in ZooKeeper");
            discoverPeers(client, running);
        }
        return entry.ready() || (running != null && running.isServing());
    }

    private void publishDefinition(CuratorFramework client, ClusterDefinition own) throws Exception {
        try {
            client.create().creatingParentsIfNeeded().forPath(DEFINITION_PATH, DefinitionFormat.encode(own));
        } catch (KeeperException.NodeExistsException _) {
            long publishedId = DefinitionFormat.decode(client.getData().forPath(DEFINITION_PATH))
                    .clusterId();
            if (publishedId != own.clusterId()) {
                throw new IOException("it holds clusterId=%d, but this node's data directory has clusterId=%d"
                        .formatted(publishedId, own.clusterId()));
            }
        }
    }

    private void register(CuratorFramework client, long sessionId, RegistryEntry entry) throws Exception {
        String path = getNodePath(node.nodeId());
        byte[] data = Json.MAPPER.writeValueAsBytes(entry);
        Stat existing = client.checkExists().forPath(path);
        if (existing != null && existing.getEphemeralOwner() == sessionId) {
            client.setData().forPath(path, data);
            return;
        }
        if (existing != null) {
            // An entry with this node's address is from an earlier run, since this run holds the port.
            NodeDescriptor holder = readDescriptor(client, node.nodeId());
            if (!holder.peerAddress().equals(node.peerAddress())) {
                conflictListener.accept(holder);
                throw new IOException(
                        "--node-id=%d is in use by the node at %s".formatted(node.nodeId(), holder.peerAddress()));
            }
            client.delete().withVersion(existing.getVersion()).forPath(path);
        }
        client.create().creatingParentsIfNeeded().withMode(CreateMode.EPHEMERAL).forPath(path, data);
    }

    private void readDefinition(CuratorFramework client) throws Exception {
        if (client.checkExists().usingWatcher(watcher).forPath(DEFINITION_PATH) != null) {
            definition.complete(DefinitionFormat.decode(client.getData().forPath(DEFINITION_PATH)));
        } else if (node.nodeId() == 1 && node.hasWorld()) {
            createDefinition(client);
        } else {
            logState("Waiting for node 1 to create the cluster");
        }
    }

    private void createDefinition(CuratorFramework client) throws Exception {
        Set<String> names =
                new HashSet<>(client.getChildren().usingWatcher(watcher).forPath(NODES_PATH));
        List<Integer> missingIds = IntStream.rangeClosed(1, founderCount)
                .filter(id -> !names.contains(Integer.toString(id)))
                .boxed()
                .toList();
        if (!missingIds.isEmpty()) {
            logState("Waiting for %d founders, such as nodeId=%d".formatted(missingIds.size(), missingIds.getFirst()));
            return;
        }
        List<NodeDescriptor> founders = new ArrayList<>();
        for (int nodeId = 1; nodeId <= founderCount; nodeId++) {
            NodeDescriptor founder = readDescriptor(client, nodeId);
            if (!founder.hasWorld()) {
                logState("Waiting for the founder with nodeId=%d, which a gateway uses".formatted(nodeId));
                return;
            }
            founders.add(founder);
        }
        long domainCount =
                founders.stream().map(NodeDescriptor::failureDomain).distinct().count();
        if (domainCount < MIN_FAILURE_DOMAIN_COUNT) {
            throw new UsageException("the founders have %d distinct --failure-domain values; a cluster needs %d"
                    .formatted(domainCount, MIN_FAILURE_DOMAIN_COUNT));
        }
        var created = new ClusterDefinition(new SecureRandom().nextLong(1, Ids.MAX_ID), founders);
        // The watch on this path fires, and the next round reads whichever definition was stored first.
        client.create().forPath(DEFINITION_PATH, DefinitionFormat.encode(created));
        LOG.info("Created clusterId={} with founderCount={}", created.clusterId(), founderCount);
    }

    private void discoverPeers(CuratorFramework client, Member running) throws Exception {
        List<String> names = new ArrayList<>(client.getChildren().forPath(NODES_PATH));
        Collections.shuffle(names);
        Set<Integer> liveIds = running.listLiveNodeIds();
        List<Integer> unknownIds = names.stream()
                .map(Integer::valueOf)
                .filter(nodeId -> nodeId != node.nodeId() && !liveIds.contains(nodeId))
                .limit(MAX_DISCOVERED_PER_ROUND)
                .toList();
        for (int nodeId : unknownIds) {
            try {
                running.addPeer(readDescriptor(client, nodeId));
            } catch (KeeperException.NoNodeException _) {
                // The node's session ended after it was listed.
            }
        }
    }

    private void logState(String state) {
        if (!state.equals(lastLoggedState)) {
            lastLoggedState = state;
            LOG.atLevel(registered ? Level.INFO : Level.WARN).log(state);
        }
    }

    private static NodeDescriptor readDescriptor(CuratorFramework client, int nodeId) throws Exception {
        return Json.MAPPER
                .readValue(client.getData().forPath(getNodePath(nodeId)), RegistryEntry.class)
                .node();
    }

    private static String getNodePath(int nodeId) {
        return NODES_PATH + "/" + nodeId;
    }
}
