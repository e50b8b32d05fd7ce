package dev.throng.server;

import dev.throng.gateway.stream.StreamPublisher;
import dev.throng.protocol.node.ClusterDefinition;
import dev.throng.protocol.node.NodeEnvironment;
import dev.throng.protocol.settings.RulesDeployment;
import dev.throng.protocol.settings.RulesVersion;
import dev.throng.protocol.settings.VersionedSettings;
import dev.throng.replication.ReplicationLimits;
import dev.throng.replication.ShardHosts;
import dev.throng.replication.storage.FileStorage;
import dev.throng.server.admin.AdminServer;
import dev.throng.server.admin.NodeControl;
import dev.throng.server.admin.RulesExchange;
import dev.throng.server.admin.RulesRoutes;
import dev.throng.server.backup.WorldArchive;
import dev.throng.server.net.ClusterIdentity;
import dev.throng.server.net.PeerNetwork;
import dev.throng.server.net.PeerTransport;
import dev.throng.server.registry.Coordination;
import dev.throng.server.registry.EmbeddedZooKeeper;
import dev.throng.server.registry.Ensemble;
import dev.throng.server.registry.NodeRegistry;
import dev.throng.world.WorldNode;
import dev.throng.world.cluster.DirectoryTopology;
import dev.throng.world.shard.VersionedRules;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Starts a node: its data directory and rules, the world component and, by default, an embedded gateway. */
final class NodeRole implements ServerRole {
    private static final Logger LOG = LoggerFactory.getLogger(NodeRole.class);
    private static final Duration RULES_CHECK_INTERVAL = Duration.ofMillis(250);

    private final NodeOptions options;
    private final ServerContext context;
    private final DataDirectory data;
    private final RulesArchive archive;
    private final RulesPools pools;
    private final long rulesId;
    private final VersionedRules rules;
    private boolean deploymentKnown;

    NodeRole(NodeOptions options, ServerContext context) throws IOException {
        this.options = options;
        this.context = context;
        // An invalid jar fails here, before it is archived.
        byte[] jar = options.rulesJar == null ? null : RulesArchive.readOptionJar(options.rulesJar);
        data = DataDirectory.open(options.getDataDirectory(), options.nodeId);
        archive = new RulesArchive(
                data, new RulesExchange(options.getCredentials(), context.addresses()::listNodes)::fetchJar);
        pools = new RulesPools(archive);
        RulesVersion optionRules = jar == null ? RulesVersion.NONE : pools.stageJar(jar);
        rulesId = optionRules.rulesId();
        rules = new VersionedRules(optionRules, pools, archive::getRules);
    }

    @Override
    public long planHeapBytes() {
        return HeapSizer.computeNodeBytes(options.capacity);
    }

    @Override
    public Coordination createCoordination() throws IOException {
        data.getIdentity().recordStart(context.descriptor().bootNonce());
        Ensemble ensemble = options.getEnsemble();
        Path zooKeeperDirectory = options.getDataDirectory().resolve(DataDirectory.ZOOKEEPER_DIRECTORY);
        return new Coordination(
                new NodeRegistry(ensemble, context.descriptor(), options.founderCount, data.getIdentity()),
                isZooKeeperMember()
                        ? new EmbeddedZooKeeper(
                                ensemble, options.nodeId, options.resolveBindAddress(), zooKeeperDirectory)
                        : null);
    }

    @Override
    public Map<String, AdminServer.Route> createAdminRoutes(NodeControl control) {
        Map<String, AdminServer.Route> routes = new HashMap<>(RulesExchange.createRoutes(archive::findJar));
        routes.putAll(new RulesRoutes(control, context.descriptor(), options.getCredentials(), rules, pools::stageJar)
                .createRoutes());
        return routes;
    }

    @Override
    public Components startComponents(ClusterDefinition definition, PeerNetwork network) {
        network.setIdentity(ClusterIdentity.of(definition, rulesId));
        PeerTransport transport = network.getWorldTransport();
        FileStorage storage = FileStorage.open(
                DataDirectory.getReplicaDirectory(options.getDataDirectory()), transport::wakeReplicationIo);
        // The gateway starts first, so that it exists when the world sends its first notice.
        RunningGateway gateway = options.embeddedGateway
                ? RunningGateway.startEmbedded(
                        context, definition, network.getGatewayTransport(), options.createGatewayOptions())
                : null;
        NodeEnvironment environment = context.createEnvironment(transport);
        WorldNode world = transport.startComponent(
                () -> {
                    var created = new WorldNode(
                            environment,
                            context.descriptor(),
                            definition,
                            ShardHosts.createFactory(
                                    storage, ReplicationLimits.DEFAULT, Duration.ofMillis(options.failureTimeoutMs)),
                            new StreamPublisher(environment),
                            rules,
                            options.createWorldTiming(),
                            SpillFile.open(options.getDataDirectory()));
                    if (data.getIdentity().canCreateInitialShards(definition)) {
                        created.createInitialShards(
                                shardId -> readFirstSnapshot(definition, shardId),
                                data.getIdentity()::markInitialShardsStored);
                    }
                    transport.startReplicationIo(created.createReplicationIo(
                            transport.getLoop()::requestCycle, transport::wakeReplicationIo));
                    return created;
                },
                created -> new DirectoryTopology(created.getDirectory(), context.clock()));
        transport.getLoop().scheduleRepeating(() -> followDeployment(definition, network), RULES_CHECK_INTERVAL);
        var decommission = new DecommissionControl(data, isZooKeeperMember());
        var components = new NodeComponents(context, transport, world, gateway, decommission);
        decommission.resumeDecommission(components);
        var peers = new PeerStore(options.getDataDirectory(), options.nodeId);
        peers.listPeers().forEach(components::addStoredPeer);
        peers.startUpdating(() -> components.callDirectoryThread(world.getDirectory()::listNodes));
        if (data.getIdentity().isCopy()) {
            transport.getLoop().execute(() -> world.setDiskCopied(true));
            CopiedDirectoryMonitor.start(
                    data.getIdentity(),
                    () -> components.createEntry().ready(),
                    () -> transport.getLoop().execute(() -> world.setDiskCopied(false)));
        }
        return components;
    }

    private void followDeployment(ClusterDefinition definition, PeerNetwork network) {
        VersionedSettings settings = rules.getNewestSettings();
        pools.retainJars(rules.selectRules(settings).deployment());
        if (!settings.rules().equals(RulesDeployment.NONE) && !deploymentKnown) {
            deploymentKnown = true;
            network.setIdentity(ClusterIdentity.of(definition, ClusterIdentity.DEPLOYED_RULES_ID));
            if (rulesId != VersionedRules.NO_RULES_ID
                    && rulesId != settings.rules().active().rulesId()) {
                LOG.warn("--rules has no effect, since another jar has been deployed");
            }
        }
    }

    private List<byte[]> readFirstSnapshot(ClusterDefinition definition, int shardId) {
        if (definition.restoredShardIds().isEmpty()) {
            return List.of();
        }
        try (var archive = WorldArchive.open(data.getPath().resolve(DataDirectory.BACKUP_FILE))) {
            return archive.readSnapshot(shardId);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private boolean isZooKeeperMember() {
        return options.nodeId <= options.getEnsemble().members().size();
    }
}
