package dev.throng.server.net;

import dev.throng.protocol.node.ClusterDefinition;
import dev.throng.server.registry.DefinitionFormat;

/**
 * What two nodes must have in common to connect.
 *
 * @param definitionHash see {@link DefinitionFormat#computeHash}
 * @param rulesId identifies the jar of {@code --rules}, or is 0 without one. A dedicated gateway runs no rules, so it is exempt
 */
public record ClusterIdentity(long clusterId, long definitionHash, long rulesId) {
    /** Replaces {@code rulesId} on a node that knows of a deployed jar. The option then has no effect, so it matches any other. */
    public static final long DEPLOYED_RULES_ID = -1;

    boolean hasSameRules(ClusterIdentity other) {
        return rulesId == other.rulesId || rulesId == DEPLOYED_RULES_ID || other.rulesId == DEPLOYED_RULES_ID;
    }

    public static ClusterIdentity of(ClusterDefinition definition, long rulesId) {
        return new ClusterIdentity(definition.clusterId(), DefinitionFormat.computeHash(definition), rulesId);
    }
}
