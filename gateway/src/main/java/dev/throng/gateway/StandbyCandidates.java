package dev.throng.gateway;

import static dev.throng.gateway.GatewayTiming.MAX_STANDBY_OPENING_DELAY_NS;
import static dev.throng.gateway.GatewayTiming.STANDBY_OPENING_INTERVAL_NS;

import dev.throng.protocol.client.Endpoint;
import dev.throng.protocol.client.SessionLimits;
import dev.throng.protocol.datagram.TicketMessage;
import dev.throng.protocol.node.Advertisement;
import dev.throng.protocol.node.Directory;
import dev.throng.protocol.node.NodeDescriptor;
import dev.throng.protocol.node.TokenBucket;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;

/** The gateways in other failure domains that take this gateway's sessions when it fails. Only {@link #refresh} needs the cluster thread. */
final class StandbyCandidates {
    private static final int UPDATES_PER_SECOND = 1000;
    private static final int BURST_UPDATES = 50;

    private final NodeDescriptor self;
    private final Directory directory;
    private final TokenBucket updateBudget;
    private volatile List<Endpoint> endpoints = List.of();
    private volatile List<Endpoint> drainTargets = List.of();
    private volatile List<TicketMessage.Target> ticketTargets = List.of();
    private long lastOpeningNs;

    StandbyCandidates(NodeDescriptor self, Directory directory, long nowNs) {
        this.self = self;
        this.directory = directory;
        updateBudget = new TokenBucket(UPDATES_PER_SECOND, BURST_UPDATES, nowNs);
        lastOpeningNs = nowNs;
    }

    Endpoint getOwnEndpoint() {
        return Endpoint.of(self);
    }

    /** Returns the same instance until the candidates change. */
    List<Endpoint> getEndpoints() {
        return endpoints;
    }

    /** Returns the candidates of this pool that are below their usable capacity. A condition that none meets is dropped. */
    List<Endpoint> getDrainTargets() {
        return drainTargets;
    }

    /**
     * Returns the gateways to which the sessions with {@code areaKey} present their tickets: two in different failure domains, or one if all
     * candidates share a domain. It returns none if too few offer UDP, so that the client holds standbys.
     */
    List<TicketMessage.Target> selectTicketTargets(int areaKey) {
        List<TicketMessage.Target> targets = ticketTargets;
        if (targets.isEmpty()) {
            return targets;
        }
        var random = new SplittableRandom(areaKey);
        TicketMessage.Target first = targets.get(random.nextInt(targets.size()));
        String usedDomain = first.gateway().failureDomain();
        List<TicketMessage.Target> others = targets.stream()
                .filter(target -> !target.gateway().failureDomain().equals(usedDomain))
                .toList();
        if (!others.isEmpty()) {
            return List.of(first, others.get(random.nextInt(others.size())));
        }
        return endpoints.stream().allMatch(gateway -> gateway.failureDomain().equals(usedDomain))
                ? List.of(first)
                : List.of();
    }

    /** Paces the announcement of a changed list to the sessions. */
    synchronized boolean tryTakeUpdate(long nowNs) {
        return updateBudget.tryTake(1, nowNs);
    }

    /** Returns how long a session waits before it opens standbys or replaces its ticket connection, so that those handshakes come in no burst. */
    synchronized int reserveOpeningDelayMs(long nowNs) {
        lastOpeningNs =
                Math.clamp(lastOpeningNs + STANDBY_OPENING_INTERVAL_NS, nowNs, nowNs + MAX_STANDBY_OPENING_DELAY_NS);
        return (int) TimeUnit.NANOSECONDS.toMillis(lastOpeningNs - nowNs);
    }

    /** Where the list cannot hold all gateways, the hash gives each gateway a different and stable subset. */
    void refresh() {
        List<NodeDescriptor> gateways = directory.listAvailableGateways().stream()
                .map(Advertisement.Gateway::descriptor)
                .sorted(Comparator.comparingLong(
                        gateway -> RendezvousHash.computeWeight(self.nodeId(), gateway.nodeId())))
                .toList();
        List<Endpoint> selected = FailureDomains.interleaveOtherDomains(gateways, self).stream()
                .limit(SessionLimits.MAX_STANDBY_CANDIDATE_COUNT)
                .map(Endpoint::of)
                .toList();
        if (!selected.isEmpty() && !selected.equals(endpoints)) {
            ticketTargets = listTicketTargets(selected);
            endpoints = selected;
        }
        Advertisement.Gateway own = directory.findGateway(self.nodeId());
        List<Endpoint> ownPool = preferMatching(
                endpoints, gateway -> own != null && gateway.pool().equals(own.pool()));
        drainTargets = preferMatching(ownPool, gateway -> gateway.sessionCount() < gateway.usableCapacity());
    }

    private List<TicketMessage.Target> listTicketTargets(List<Endpoint> candidates) {
        List<TicketMessage.Target> targets = new ArrayList<>();
        for (Endpoint candidate : candidates) {
            if (directory.findGateway(candidate.nodeId()) instanceof Advertisement.Gateway gateway
                    && gateway.udpAddress().port() != 0) {
                targets.add(new TicketMessage.Target(candidate, gateway.udpAddress()));
            }
        }
        return targets;
    }

    private List<Endpoint> preferMatching(List<Endpoint> candidates, Predicate<Advertisement.Gateway> condition) {
        List<Endpoint> matching = candidates.stream()
                .filter(endpoint -> directory.findGateway(endpoint.nodeId()) instanceof Advertisement.Gateway gateway
                        && condition.test(gateway))
                .toList();
        return matching.isEmpty() ? candidates : matching;
    }
}
