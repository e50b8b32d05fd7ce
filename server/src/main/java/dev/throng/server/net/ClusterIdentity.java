package dev.throng.server.net;

/**
 * What two nodes must have in common to connect.
 *
 * @param rulesId identifies the rules jar, or is 0 without one. A dedicated gateway runs no rules, so it is exempt
 */
public record ClusterIdentity(long clusterId, long rulesId) {}
