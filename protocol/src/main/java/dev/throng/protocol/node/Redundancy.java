package dev.throng.protocol.node;

import java.util.List;
import java.util.stream.Stream;

/**
 * Which further failures the cluster would survive, as one server sees it.
 *
 * @param healthy whether it would survive the loss of any two servers and, with two or more zones, of any zone
 * @param zoneCount the zones that its nodes name
 * @param layoutProblems the problems that would remain if every server were up
 * @param neededNodeCount the nodes of the present mean capacity that the present load needs, with room to grow and for those losses
 * @param neededGatewayCount likewise for the gateways
 */
public record Redundancy(
        boolean healthy,
        int zoneCount,
        List<String> layoutProblems,
        Loss twoNodes,
        Loss zone,
        int neededNodeCount,
        int neededGatewayCount) {
    /**
     * The worst case of one kind of loss.
     *
     * @param survivable whether every shard would commit, and the remaining servers would carry the present load
     * @param spareAvatars the capacity of the remaining nodes beyond the load. It is negative if they could not carry it
     * @param spareSessions likewise for the gateways
     */
    public record Loss(boolean survivable, long spareAvatars, long spareSessions, List<String> problems) {}

    /** Returns the problems that make the cluster unhealthy. */
    public List<String> listProblems() {
        return Stream.of(layoutProblems, twoNodes.problems(), zoneCount > 1 ? zone.problems() : List.<String>of())
                .flatMap(List::stream)
                .distinct()
                .toList();
    }
}
