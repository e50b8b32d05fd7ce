package dev.throng.server.admin;

import dev.throng.protocol.node.NodeDescriptor;
import dev.throng.protocol.settings.RulesDeployment;
import dev.throng.protocol.settings.RulesVersion;
import dev.throng.protocol.settings.VersionedSettings;
import dev.throng.replication.Replica;
import dev.throng.server.Json;
import dev.throng.server.UsageException;
import dev.throng.server.rules.InvalidJarException;
import dev.throng.server.security.Credentials;
import dev.throng.world.shard.VersionedRules;
import java.io.IOException;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Gatherers;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Deploys a rules jar: every reachable node stores and loads it, and then one version of the settings makes it the active one. */
public final class RulesRoutes {
    public static final int MAX_JAR_BYTES = 32 << 20;
    static final String PATH = "/api/rules";
    static final String STAGE_PATH = "/api/peer/rules/stage";
    private static final Logger LOG = LoggerFactory.getLogger(RulesRoutes.class);
    private static final int MAX_CONCURRENT_NODES = 64;

    public interface Stager {
        /** Stores {@code jar} durably, and returns once it runs. */
        RulesVersion stageJar(byte[] jar) throws IOException;
    }

    record StageReply(long clusterId, int nodeId, String failureDomain) {}

    /** @param unstagedNodeIds the nodes that did not load the jar in advance, and fetch it when they learn of it */
    private record Report(
            long settingsVersion,
            boolean deployed,
            String rulesId,
            int stateVersion,
            String converterRulesId,
            List<Integer> unstagedNodeIds) {}

    private record JarRoute(Credentials credentials, AdminServer.Route handler) implements AdminServer.RulesTokenRoute {
        @Override
        public Response answer(byte[] jar) throws IOException {
            return handler.answer(jar);
        }

        @Override
        public int getMaxRequestBytes() {
            return MAX_JAR_BYTES;
        }

        @Override
        public String readRulesToken() {
            try {
                return credentials.readRulesToken();
            } catch (UsageException _) {
                throw new ApiException(
                        ApiException.UNAUTHORIZED,
                        "this node accepts no jar, since its credentials have no valid rules.token");
            }
        }
    }

    private final NodeControl node;
    private final NodeDescriptor descriptor;
    private final Credentials credentials;
    private final VersionedRules rules;
    private final Stager stager;

    public RulesRoutes(
            NodeControl node, NodeDescriptor descriptor, Credentials credentials, VersionedRules rules, Stager stager) {
        this.node = node;
        this.descriptor = descriptor;
        this.credentials = credentials;
        this.rules = rules;
        this.stager = stager;
    }

    public Map<String, AdminServer.Route> createRoutes() {
        return Map.of(
                "GET " + PATH,
                _ -> createResponse(node.readSettings(), List.of()),
                "PUT " + PATH,
                new JarRoute(credentials, this::deployJar),
                "PUT " + STAGE_PATH,
                new JarRoute(credentials, jar -> {
                    var _ = stageJar(jar);
                    return Response.ofJson(
                            new StageReply(node.findClusterId(), descriptor.nodeId(), descriptor.failureDomain()));
                }));
    }

    private Response deployJar(byte[] jar) throws IOException {
        RulesVersion version = stageJar(jar);
        List<NodeDescriptor> nodes =
                node.listKnownNodes().stream().filter(NodeDescriptor::hasWorld).toList();
        List<StageReply> replies = stageOnNodes(nodes, jar);
        long domainCount =
                replies.stream().map(StageReply::failureDomain).distinct().count();
        if (domainCount < Replica.MIN_DOMAIN_COUNT) {
            throw new ApiException(
                    ApiException.UNAVAILABLE,
                    "nothing has changed: nodes in failureDomainCount=%d stored the jar, and %d must"
                            .formatted(domainCount, Replica.MIN_DOMAIN_COUNT));
        }
        VersionedSettings settings = node.readSettings();
        // A backup or another change can take the version first. Each repetition starts from that change.
        while (!settings.rules().active().equals(version)) {
            RulesDeployment deployment =
                    rules.selectRules(settings).deployment().withActive(version);
            settings = node.proposeSettings(settings.createDeployment(version.rulesId(), deployment));
        }
        LOG.atInfo()
                .addKeyValue("rulesId", formatId(version))
                .addKeyValue("version", settings.version())
                .log("Deployed the rules");
        Set<Integer> skippedIds = new HashSet<>(node.getGossipView().removedNodeIds());
        replies.forEach(reply -> skippedIds.add(reply.nodeId));
        return createResponse(
                settings,
                nodes.stream()
                        .map(NodeDescriptor::nodeId)
                        .filter(nodeId -> !skippedIds.contains(nodeId))
                        .sorted()
                        .toList());
    }

    private RulesVersion stageJar(byte[] jar) {
        try {
            return stager.stageJar(jar);
        } catch (InvalidJarException e) {
            throw new ApiException(ApiException.BAD_REQUEST, String.valueOf(e.getMessage()));
        } catch (IOException e) {
            throw new ApiException(
                    ApiException.UNAVAILABLE,
                    "nodeId=%d cannot stage the jar: %s".formatted(descriptor.nodeId(), e.getMessage()));
        }
    }

    private List<StageReply> stageOnNodes(List<NodeDescriptor> nodes, byte[] jar) {
        try (var client = AdminClient.createForServer(credentials)) {
            return nodes.stream()
                    .gather(Gatherers.mapConcurrent(MAX_CONCURRENT_NODES, peer -> stageOnNode(client, peer, jar)))
                    .flatMap(Optional::stream)
                    // An address can be outdated, or that of the original from which this world was restored.
                    .filter(reply -> reply.clusterId == node.findClusterId())
                    .toList();
        }
    }

    private static Optional<StageReply> stageOnNode(AdminClient client, NodeDescriptor peer, byte[] jar) {
        try {
            return Optional.of(Json.MAPPER.treeToValue(client.stageRules(peer.adminAddress(), jar), StageReply.class));
        } catch (IOException | UsageException e) {
            LOG.warn("nodeId={} did not stage the rules jar: {}", peer.nodeId(), e.getMessage());
            return Optional.empty();
        }
    }

    private Response createResponse(VersionedSettings settings, List<Integer> unstagedNodeIds) throws IOException {
        RulesDeployment deployment = rules.selectRules(settings).deployment();
        return Response.ofJson(new Report(
                settings.version(),
                !settings.rules().equals(RulesDeployment.NONE),
                formatId(deployment.active()),
                deployment.active().stateVersion(),
                formatId(deployment.converter()),
                unstagedNodeIds));
    }

    private static String formatId(RulesVersion version) {
        return "%016x".formatted(version.rulesId());
    }
}
