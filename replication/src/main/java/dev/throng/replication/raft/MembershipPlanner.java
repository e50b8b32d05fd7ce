package dev.throng.replication.raft;

import dev.throng.protocol.node.Advertisement;
import dev.throng.protocol.node.NodeDescriptor;
import dev.throng.protocol.node.ShardIds;
import dev.throng.protocol.node.ZoneLimit;
import dev.throng.replication.log.Membership;
import dev.throng.replication.log.Membership.Member;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Chooses a leader's next membership entry. It runs only while the latest one is committed, and takes the first step
 * that applies:
 *
 * <ol>
 *   <li>Rejoin: name the current incarnation of each restarted or new replica.
 *   <li>With six voters, remove the replaced one.
 *   <li>Promote a healthy learner, or remove one that is stalled, leaving or in another voter's failure domain.
 *   <li>Add a learner for a stalled voter, for one that shares its failure domain or exceeds the {@link ZoneLimit}, for the
 *       preferred leader, or for a voter that is being decommissioned.
 *   <li>Add a learner that levels the nodes' {@link ReplicaCounts}.
 * </ol>
 *
 * <p>Six voters need four, so the learner comes from a zone with fewer than two of the present five. Only if no such node is available
 * does it come from the replaced voter's zone, which then has three of six for two commits.
 */
final class MembershipPlanner {
    private static final Logger LOGGER = LoggerFactory.getLogger(MembershipPlanner.class);

    private final RaftReplica replica;
    private final HostContext context;
    private final Leader leader;
    /** The last learner that did not respond, which other candidates now precede. */
    private int failedLearnerId;

    /** The time that {@link HostContext#reserveRepairTime} has given this shard. */
    private OptionalLong repairTimeNs = OptionalLong.empty();

    private long levellingCheckNs;
    private boolean unlevel;

    MembershipPlanner(RaftReplica replica, Leader leader) {
        this.replica = replica;
        this.context = replica.context;
        this.leader = leader;
        this.levellingCheckNs = context.getNowNs();
    }

    void planNextChange() {
        Membership membership = replica.getLog().getMembership();
        if (membership.members().stream().anyMatch(member -> findCurrentNonce(member) != member.nonce())) {
            List<Member> members = membership.members().stream()
                    .map(member -> new Member(member.nodeId(), findCurrentNonce(member), member.voter()))
                    .toList();
            appendChange(Counter.REJOINS, members, membership.replacedNodeId());
        } else if (membership.countVoters() > Membership.VOTER_COUNT) {
            if (membership.replacedNodeId() != context.nodeId) {
                removeMember(membership, membership.replacedNodeId());
            }
        } else if (membership.members().size() > Membership.VOTER_COUNT) {
            advanceLearner(membership);
        } else if (!repairAtPace(membership)
                && !replaceVoter(membership, nodeId -> sharesDomain(membership, nodeId))
                && !addPreferredLeader(membership)
                && !replaceVoter(membership, context::isLeaving)) {
            levelReplicas(membership);
        }
    }

    /**
     * Moves a replica to a node that has at least two fewer, if the last check found such a move too. Regions are levelled only in a
     * cluster with zones, where a zone's loss shifts them; elsewhere the ring keeps them level with fewer peers.
     */
    private void levelReplicas(Membership membership) {
        if (context.getNowNs() < levellingCheckNs) {
            return;
        }
        // Random intervals keep the leaders from choosing one node on the same counts.
        levellingCheckNs = context.getNowNs()
                + Timing.LEVELLING_INTERVAL_NS
                + context.random.nextLong(Timing.LEVELLING_INTERVAL_NS);
        boolean confirmed = unlevel;
        unlevel = false;
        boolean home = ShardIds.isHome(replica.getShardId());
        if (!(home || context.isZoned()) || !membership.listVoterIds().stream().allMatch(leader::isHealthy)) {
            return;
        }
        var counts = new ReplicaCounts(context.directory, home);
        for (int voterId : counts.sortDescending(membership.listVoterIds())) {
            int nodeId = voterId == context.nodeId || voterId == ShardIds.getOriginNodeId(replica.getShardId())
                    ? 0
                    : chooseReplacement(membership, voterId, node -> counts.canRelieve(node.nodeId(), voterId));
            if (nodeId != 0) {
                unlevel = true;
                if (confirmed) {
                    addLearner(membership, nodeId, voterId);
                }
                return;
            }
        }
    }

    /** A zone's loss or return makes most shards of the cluster need a repair at the same moment. */
    private boolean repairAtPace(Membership membership) {
        IntPredicate needsRepair = nodeId -> isStalled(nodeId) || exceedsZoneLimit(membership, nodeId);
        if (membership.members().stream().noneMatch(member -> needsRepair.test(member.nodeId()))) {
            return false;
        }
        if (repairTimeNs.isEmpty()) {
            repairTimeNs = OptionalLong.of(context.reserveRepairTime());
        }
        if (context.getNowNs() < repairTimeNs.getAsLong()) {
            return false;
        }
        repairTimeNs = OptionalLong.empty();
        return replaceVoter(membership, needsRepair);
    }

    private boolean exceedsZoneLimit(Membership membership, int nodeId) {
        Advertisement.Node node = context.directory.findNode(nodeId);
        return node != null
                && node.descriptor().hasZone()
                && ZoneLimit.isZoneFull(listMembers(membership, nodeId), node.descriptor())
                && ZoneLimit.isEnforced(context.directory);
    }

    /** Returns the members that the directory knows, without {@code excludedNodeId}. */
    private List<NodeDescriptor> listMembers(Membership membership, int excludedNodeId) {
        return membership.members().stream()
                .filter(member -> member.nodeId() != excludedNodeId)
                .map(member -> context.directory.findNode(member.nodeId()))
                .filter(Objects::nonNull)
                .map(Advertisement.Node::descriptor)
                .toList();
    }

    private long findCurrentNonce(Member member) {
        FollowerStream stream = leader.findStream(member.nodeId());
        if (stream == null) {
            return replica.nonce;
        }
        return stream.getNonce() == Message.NO_NONCE ? member.nonce() : stream.getNonce();
    }

    private void advanceLearner(Membership membership) {
        Member learner = membership.members().getLast();
        if (context.isLeaving(learner.nodeId())) {
            removeMember(membership, learner.nodeId());
        } else if (sharesDomain(membership, learner.nodeId())) {
            failedLearnerId = learner.nodeId();
            removeMember(membership, learner.nodeId());
        } else if (leader.isHealthy(learner.nodeId())) {
            // The sixth voter raises the quorum from three to four, and is itself the fourth.
            List<Member> members = new ArrayList<>(membership.members());
            members.set(members.size() - 1, new Member(learner.nodeId(), learner.nonce(), true));
            appendChange(Counter.LEARNERS_PROMOTED, members, membership.replacedNodeId());
        } else if (leader.getStallNs(learner.nodeId()) >= Timing.LEARNER_TIMEOUT_NS) {
            failedLearnerId = learner.nodeId();
            removeMember(membership, learner.nodeId());
        }
    }

    private boolean replaceVoter(Membership membership, IntPredicate needsReplacement) {
        for (int voterId : listVotersToReplace(membership, needsReplacement)) {
            int nodeId = chooseReplacement(membership, voterId, _ -> true);
            if (nodeId != 0) {
                addLearner(membership, nodeId, voterId);
                return true;
            }
        }
        return false;
    }

    /** Orders unhealthy, leaving and older voters first, and the shard's origin and its leader last. */
    private List<Integer> listVotersToReplace(Membership membership, IntPredicate filter) {
        return membership.listVoterIds().stream()
                .filter(filter::test)
                .sorted(Comparator.comparing((Integer voterId) -> voterId == context.nodeId)
                        .thenComparing(leader::isHealthy)
                        .thenComparing(voterId -> !context.isLeaving(voterId))
                        .thenComparing(voterId -> voterId == ShardIds.getOriginNodeId(replica.getShardId())))
                .toList();
    }

    /** Returns whether the member and a voter that stays have reported the same failure domain. */
    private boolean sharesDomain(Membership membership, int nodeId) {
        String domain = leader.findReportedDomain(nodeId);
        for (Member other : membership.members()) {
            if (other.nodeId() != nodeId
                    && other.nodeId() != membership.replacedNodeId()
                    && domain != null
                    && domain.equals(leader.findReportedDomain(other.nodeId()))) {
                return true;
            }
        }
        return false;
    }

    /** Prefers a node that shares a shard with this one, since each further peer costs a connection. */
    private int chooseReplacement(Membership membership, int replacedNodeId, Predicate<NodeDescriptor> filter) {
        List<NodeDescriptor> voters = listMembers(membership, 0);
        List<NodeDescriptor> candidates = context.directory.listAvailableNodes().stream()
                .map(Advertisement.Node::descriptor)
                .filter(filter.and(createReplacementFilter(membership, replacedNodeId)))
                .toList();
        List<NodeDescriptor> untried = narrowCandidates(candidates, node -> node.nodeId() != failedLearnerId);
        List<NodeDescriptor> peers = narrowCandidates(
                narrowCandidates(untried, node -> !ZoneLimit.isZoneFull(voters, node)),
                node -> context.replicas.values().stream()
                        .anyMatch(other -> other.getLog().getMembership().isVoter(node.nodeId())));
        return peers.isEmpty()
                ? 0
                : peers.get(context.random.nextInt(peers.size())).nodeId();
    }

    private static List<NodeDescriptor> narrowCandidates(
            List<NodeDescriptor> nodes, Predicate<NodeDescriptor> preference) {
        List<NodeDescriptor> preferred = nodes.stream().filter(preference).toList();
        return preferred.isEmpty() ? nodes : preferred;
    }

    /** Replaces the voter in the preferred node's failure domain, or else an unhealthy, a leaving or the oldest one. */
    private boolean addPreferredLeader(Membership membership) {
        int nodeId = leader.getPreferredNodeId();
        Advertisement.Node preferred = context.directory.findNode(nodeId);
        if (preferred == null || preferred.draining() || !context.directory.isLive(nodeId)) {
            return false;
        }
        if (membership.findMember(nodeId) != null) {
            return false;
        }
        if (freeZone(membership, preferred.descriptor())) {
            return true;
        }
        Optional<Integer> replacedNodeId = listVotersToReplace(
                        membership,
                        voterId -> createReplacementFilter(membership, voterId).test(preferred.descriptor()))
                .stream()
                .findFirst();
        replacedNodeId.ifPresent(voterId -> addLearner(membership, nodeId, voterId));
        return replacedNodeId.isPresent();
    }

    /** Starts to move a voter out of the zone of {@code node}, if that zone is full and another has room. */
    private boolean freeZone(Membership membership, NodeDescriptor node) {
        List<NodeDescriptor> voters = listMembers(membership, 0);
        if (!ZoneLimit.isZoneFull(voters, node) || !ZoneLimit.isEnforced(context.directory)) {
            return false;
        }
        int voterId = listVotersToReplace(
                        membership,
                        otherId -> voters.stream()
                                .anyMatch(voter -> voter.nodeId() == otherId
                                        && voter.zone().equals(node.zone())))
                .getFirst();
        int learnerId = chooseReplacement(membership, voterId, candidate -> !ZoneLimit.isZoneFull(voters, candidate));
        if (learnerId != 0) {
            addLearner(membership, learnerId, voterId);
        }
        return learnerId != 0;
    }

    private Predicate<NodeDescriptor> createReplacementFilter(Membership membership, int replacedNodeId) {
        List<NodeDescriptor> limitingVoters =
                ZoneLimit.isEnforced(context.directory) ? listMembers(membership, replacedNodeId) : List.of();
        return candidate -> !ZoneLimit.isZoneFull(limitingVoters, candidate)
                && hasFreeDomain(membership, candidate, replacedNodeId);
    }

    /** A responsive member whose failure domain is not known yet might share the candidate's, so it blocks. */
    private boolean hasFreeDomain(Membership membership, NodeDescriptor candidate, int replacedNodeId) {
        return membership.findMember(candidate.nodeId()) == null
                && membership.members().stream()
                        .filter(member -> member.nodeId() != replacedNodeId)
                        .allMatch(member -> {
                            String domain = findDomain(member.nodeId());
                            return domain == null
                                    ? isStalled(member.nodeId())
                                    : !domain.equals(candidate.failureDomain());
                        });
    }

    private @Nullable String findDomain(int nodeId) {
        String reportedDomain = leader.findReportedDomain(nodeId);
        Advertisement.Node node = context.directory.findNode(nodeId);
        return reportedDomain != null || node == null
                ? reportedDomain
                : node.descriptor().failureDomain();
    }

    private void addLearner(Membership membership, int nodeId, int replacedNodeId) {
        LOGGER.info("Replacing nodeId={} with nodeId={} in shardId={}", replacedNodeId, nodeId, replica.getShardId());
        List<Member> members = new ArrayList<>(membership.members());
        members.add(new Member(nodeId, Message.NO_NONCE, false));
        appendChange(Counter.LEARNERS_ADDED, members, replacedNodeId);
    }

    private void removeMember(Membership membership, int nodeId) {
        List<Member> members = membership.members().stream()
                .filter(member -> member.nodeId() != nodeId)
                .toList();
        appendChange(Counter.MEMBERS_REMOVED, members, 0);
    }

    private void appendChange(Counter counter, List<Member> members, int replacedNodeId) {
        context.countEvent(counter);
        leader.appendMembership(members, replacedNodeId, false);
    }

    private boolean isStalled(int nodeId) {
        return leader.getStallNs(nodeId) >= Timing.REPLACEMENT_TIMEOUT_NS;
    }
}
