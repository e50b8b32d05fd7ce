package dev.throng.client;

import dev.throng.protocol.client.Endpoint;
import dev.throng.protocol.client.SessionLimits;
import dev.throng.protocol.node.Clock;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** Opens and closes a client's connections: to any gateway while it needs one, and otherwise to two standbys unless it has a ticket. */
final class LinkPool {
    private static final int STANDBY_COUNT = 2;
    private static final int TOLERATED_FAILURE_COUNT = 3;
    private static final int MAX_PARALLEL_ATTEMPTS = 4;
    private static final int FIRST_ROUND_SIZE = 8;

    /** Small rounds keep the attempts of a whole crowd cheap while the cluster is down. */
    private static final int LATER_ROUND_SIZE = 3;

    private static final long ATTEMPT_STAGGER_NS = TimeUnit.MILLISECONDS.toNanos(150);
    /**
     * How long the only unanswered attempt delays the next before the first session. A busy gateway's handshakes take longer than {@link
     * #ATTEMPT_STAGGER_NS}, and each further attempt would slow them. The login is still answered within 1 s if three seeds are silent.
     */
    private static final long LOGIN_STAGGER_NS = TimeUnit.MILLISECONDS.toNanos(350);

    /** The same once every seed, or four, have an unanswered attempt. It doubles for each of those after the first. */
    private static final long REPEAT_STAGGER_NS = TimeUnit.MILLISECONDS.toNanos(700);

    private static final long ANSWER_TIMEOUT_NS = TimeUnit.SECONDS.toNanos(5);

    /** Below the idle timeouts of common proxies. */
    private static final long KEEPALIVE_INTERVAL_NS = TimeUnit.SECONDS.toNanos(40);

    /** More gateways than two failures explain: the cluster itself is down, and further handshakes would only add load. */
    private static final int OUTAGE_GATEWAY_COUNT = 4;

    private static final long OUTAGE_ATTEMPT_INTERVAL_NS = TimeUnit.SECONDS.toNanos(5);

    /** How long the standbys have to answer before the client also opens new connections, to their gateways too. */
    static final long STANDBY_TIMEOUT_NS = TimeUnit.MILLISECONDS.toNanos(200);

    private static final int MAX_RECENT_ADDRESS_COUNT = 3;
    private static final int MAX_IMMEDIATE_RETRY_COUNT = 8;
    private static final long MIN_BACKOFF_NS = TimeUnit.MILLISECONDS.toNanos(50);
    private static final long MAX_BACKOFF_NS = TimeUnit.SECONDS.toNanos(1);

    private final Clock clock;
    private final Connector connector;
    private final RandomGenerator random;
    private final GatewayLink.Owner owner;
    private final List<String> seedAddresses;
    private final List<GatewayLink> links = new ArrayList<>();
    private final ArrayDeque<String> untriedAddresses = new ArrayDeque<>();

    /** The addresses of the session's latest gateways, oldest first. A gateway's list of candidates omits that gateway. */
    private final LinkedHashSet<String> recentAddresses = new LinkedHashSet<>();

    private List<Endpoint> candidates = List.of();
    private int immediateRetryCount;

    /** The end of the interval that follows a second connection to a disconnected gateway. */
    private long duplicateIntervalEndNs = Long.MIN_VALUE;

    private long attemptDueNs = Long.MIN_VALUE;
    private long backoffNs;

    LinkPool(
            Clock clock,
            Connector connector,
            RandomGenerator random,
            GatewayLink.Owner owner,
            List<String> seedAddresses) {
        this.clock = clock;
        this.connector = connector;
        this.random = random;
        this.owner = owner;
        this.seedAddresses = List.copyOf(seedAddresses);
    }

    /** Returns a copy of the open links. */
    List<GatewayLink> listLinks() {
        links.removeIf(link -> !link.isOpen());
        return List.copyOf(links);
    }

    /** Returns the known gateways' own addresses. A seed address may be an alias or a load balancer's. */
    Set<String> listGatewayAddresses() {
        Set<String> addresses = new HashSet<>(recentAddresses);
        candidates.forEach(gateway -> addresses.add(gateway.address()));
        return addresses;
    }

    /** Returns whether an open link has delivered a message lately. After a network change, dead links stay open. */
    boolean hasLiveLink(long nowNs) {
        return listLinks().stream().anyMatch(link -> link.getLastReceiveNs() > nowNs - ANSWER_TIMEOUT_NS);
    }

    /** Closes the idle links to gateways that have left the list, and returns whether there were any. */
    boolean updateCandidates(List<Endpoint> nextCandidates, GatewayLink active) {
        candidates = nextCandidates;
        // A list of the maximum size omits healthy gateways too.
        if (candidates.size() >= SessionLimits.MAX_STANDBY_CANDIDATE_COUNT) {
            return false;
        }
        List<GatewayLink> unlisted = listLinks().stream()
                .filter(link -> link != active && !isListed(link))
                .toList();
        unlisted.forEach(GatewayLink::close);
        // A surplus attempt of the login, which has no endpoint yet, shows no failure.
        return unlisted.stream().anyMatch(link -> link.getEndpoint() != null);
    }

    private boolean isListed(GatewayLink link) {
        Endpoint endpoint = link.getEndpoint();
        return endpoint != null && candidates.contains(endpoint);
    }

    /** Returns a random healthy link to one of {@code gatewayIds}. */
    Optional<GatewayLink> findStandby(List<Integer> gatewayIds) {
        return shuffle(listLinks()).stream()
                .filter(link -> link.isHealthy()
                        && gatewayIds.contains(
                                Objects.requireNonNull(link.getEndpoint()).nodeId()))
                .findFirst();
    }

    /** Returns the link with a WebSocket to {@code gateway}, which it opens if there is none. */
    GatewayLink connectTo(Endpoint gateway) {
        for (GatewayLink link : listLinks()) {
            Endpoint endpoint = link.getEndpoint();
            if (endpoint != null && endpoint.nodeId() == gateway.nodeId() && !link.isTicketBased()) {
                return link;
            }
        }
        return openLink(gateway.address(), gateway);
    }

    void addLink(GatewayLink link) {
        links.add(link);
    }

    /** Starts the next round of attempts without delay, and with {@code preferredAddress} if it is not null. */
    void resetAttempts(@Nullable String preferredAddress) {
        untriedAddresses.clear();
        backoffNs = 0;
        immediateRetryCount = 0;
        attemptDueNs = Long.MIN_VALUE;
        if (preferredAddress != null) {
            untriedAddresses.add(preferredAddress);
        }
    }

    /** Lets the next address of the round follow a failed attempt at once. */
    void onAttemptFailed() {
        if (!untriedAddresses.isEmpty() || backoffNs == 0) {
            attemptDueNs = Long.MIN_VALUE;
        }
    }

    void onActivated(GatewayLink link) {
        recentAddresses.addLast(Objects.requireNonNull(link.getEndpoint()).address());
        if (recentAddresses.size() > MAX_RECENT_ADDRESS_COUNT) {
            recentAddresses.removeFirst();
        }
    }

    /**
     * Handles a gateway's answer that it cannot serve. While no other gateway is known, an address that may be a load balancer's is
     * retried without backoff, since it leads to another gateway next.
     */
    void onUnavailable(GatewayLink link) {
        if (candidates.isEmpty()
                && untriedAddresses.isEmpty()
                && !link.hasGatewayAddress(link.getAddress())
                && immediateRetryCount < MAX_IMMEDIATE_RETRY_COUNT) {
            immediateRetryCount++;
            untriedAddresses.add(link.getAddress());
            attemptDueNs = Long.MIN_VALUE;
        }
    }

    /** Handles a negative health report. It keeps one link to that gateway, so that disconnected links count gateways. */
    void onDisconnected(GatewayLink link, @Nullable GatewayLink active) {
        onUnavailable(link);
        for (GatewayLink other : listLinks()) {
            if (other != link && other.isDisconnected() && Objects.equals(other.getEndpoint(), link.getEndpoint())) {
                (other == active ? link : other).close();
                duplicateIntervalEndNs = clock.nanoTime() + OUTAGE_ATTEMPT_INTERVAL_NS;
            }
        }
    }

    /**
     * Tries the known addresses in overlapping attempts, and returns when to call it again. {@code activeStalled} says that the
     * active link may be half-open, so that its own gateway is worth a new connection. Another link that has delivered a
     * message since {@code suspectedSinceNs} is late and not half-open.
     */
    long connectToAny(
            @Nullable GatewayLink active,
            boolean activeStalled,
            boolean ticketTried,
            long suspectedSinceNs,
            long nowNs) {
        List<GatewayLink> open = listLinks();
        long dueNs = Math.max(attemptDueNs, findLoginAttemptDueNs(open));
        if (nowNs < dueNs) {
            return dueNs;
        }
        attemptDueNs = nowNs + ATTEMPT_STAGGER_NS;
        List<GatewayLink> disconnected =
                open.stream().filter(GatewayLink::isDisconnected).toList();
        if (disconnected.size() >= OUTAGE_GATEWAY_COUNT) {
            GatewayLink newest = disconnected.stream()
                    .filter(link -> link != active)
                    .toList()
                    .getLast();
            if (nowNs - newest.getLastSendNs() < OUTAGE_ATTEMPT_INTERVAL_NS) {
                return attemptDueNs;
            }
            newest.close();
        } else if (nowNs < duplicateIntervalEndNs && areAllCandidatesAmong(disconnected)) {
            return attemptDueNs;
        }
        if (open.stream().filter(link -> !link.isWelcomed()).count() >= MAX_PARALLEL_ATTEMPTS) {
            return attemptDueNs;
        }
        List<GatewayLink> responsive = open.stream()
                .filter(link -> link == active
                        ? !activeStalled
                        : link.getLastReceiveNs() > suspectedSinceNs
                                || !link.isStalledSince(nowNs - STANDBY_TIMEOUT_NS))
                .toList();
        if (untriedAddresses.isEmpty()) {
            // A session without standbys tries two gateways at once, since one may share the failure.
            boolean lacksStandbys = backoffNs == 0
                    && !ticketTried
                    && !candidates.isEmpty()
                    && open.stream().allMatch(link -> link == active);
            startRound();
            if (lacksStandbys) {
                connectToNextAddress(responsive);
            }
        }
        connectToNextAddress(responsive);
        if (untriedAddresses.isEmpty() && backoffNs > 0) {
            attemptDueNs = nowNs + backoffNs / 2 + random.nextLong(backoffNs / 2);
        }
        return attemptDueNs;
    }

    void sendKeepalives(long nowNs) {
        for (GatewayLink link : listLinks()) {
            if (link.isWelcomed() && nowNs - link.getLastSendNs() >= KEEPALIVE_INTERVAL_NS) {
                link.sendPing();
            }
        }
    }

    void closeUnresponsiveLinks(@Nullable GatewayLink active, long nowNs) {
        for (GatewayLink link : listLinks()) {
            if (link != active && nowNs - ANSWER_TIMEOUT_NS >= link.getAwaitedSinceNs()) {
                link.onClosed(Connector.Listener.ABNORMAL_CLOSURE, "gateway has not answered within 5 s");
            }
        }
    }

    /** Keeps or opens two standbys in distinct failure domains if {@code required}, and closes the other idle links. */
    void maintainStandbys(GatewayLink active, @Nullable GatewayLink migrationTarget, boolean required) {
        int standbyCount = required ? STANDBY_COUNT : 0;
        Set<String> usedDomains = new HashSet<>();
        usedDomains.add(Objects.requireNonNull(active.getEndpoint()).failureDomain());
        List<GatewayLink> open = new ArrayList<>(listLinks());
        // The links that owe nothing come first; a gateway that was just abandoned is the last choice.
        open.sort(Comparator.comparingLong(GatewayLink::getAwaitedSinceNs).reversed());
        for (GatewayLink link : open) {
            Endpoint endpoint = link.getEndpoint();
            boolean retained = link == active
                    || link == migrationTarget
                    || (endpoint != null
                            && !link.isTicketBased()
                            && usedDomains.size() <= standbyCount
                            && usedDomains.add(endpoint.failureDomain()));
            if (!retained) {
                link.close();
            }
        }
        if (usedDomains.size() <= standbyCount && migrationTarget == null) {
            for (Endpoint candidate : shuffle(candidates)) {
                if (usedDomains.size() <= standbyCount && usedDomains.add(candidate.failureDomain())) {
                    openLink(candidate.address(), candidate);
                }
            }
        }
    }

    void closeLinks() {
        listLinks().forEach(GatewayLink::close);
    }

    /** Returns until when the unanswered attempts of a login delay the next one. */
    private long findLoginAttemptDueNs(List<GatewayLink> open) {
        List<GatewayLink> attempts =
                open.stream().filter(link -> !link.isWelcomed()).toList();
        if (!recentAddresses.isEmpty() || attempts.isEmpty()) {
            return Long.MIN_VALUE;
        }
        long addressCount =
                attempts.stream().map(GatewayLink::getAddress).distinct().count();
        long sinceNs = attempts.getLast().getAwaitedSinceNs();
        if (addressCount >= seedAddresses.size() || attempts.size() > TOLERATED_FAILURE_COUNT) {
            return sinceNs + (REPEAT_STAGGER_NS << (attempts.size() - 1));
        }
        return attempts.size() == 1 ? sinceNs + LOGIN_STAGGER_NS : Long.MIN_VALUE;
    }

    private boolean areAllCandidatesAmong(List<GatewayLink> someLinks) {
        return !candidates.isEmpty() && candidates.stream().allMatch(node -> hasLinkTo(someLinks, node.address()));
    }

    private static boolean hasLinkTo(List<GatewayLink> someLinks, String address) {
        return someLinks.stream().anyMatch(link -> link.hasGatewayAddress(address));
    }

    private void connectToNextAddress(List<GatewayLink> responsive) {
        while (!untriedAddresses.isEmpty()) {
            String address = untriedAddresses.remove();
            if (!hasLinkTo(responsive, address)) {
                openLink(
                        address,
                        candidates.stream()
                                .filter(gateway -> gateway.address().equals(address))
                                .findFirst()
                                .orElse(null));
                return;
            }
        }
    }

    private void startRound() {
        Set<String> addresses = new LinkedHashSet<>();
        shuffle(candidates).forEach(node -> addresses.add(node.address()));
        addresses.addAll(shuffle(seedAddresses));
        addresses.addAll(recentAddresses);
        if (backoffNs == 0) {
            // A stalled link more often means a failed gateway than a failed connection, so its address comes last.
            List<GatewayLink> open = listLinks();
            addresses.stream()
                    .sorted(Comparator.comparing(address -> hasLinkTo(open, address)))
                    .limit(FIRST_ROUND_SIZE)
                    .forEach(untriedAddresses::add);
        } else {
            shuffle(List.copyOf(addresses)).stream().limit(LATER_ROUND_SIZE).forEach(untriedAddresses::add);
        }
        backoffNs = Math.clamp(backoffNs * 2, MIN_BACKOFF_NS, MAX_BACKOFF_NS);
    }

    private GatewayLink openLink(String address, @Nullable Endpoint endpoint) {
        var link = new GatewayLink(owner, clock, address, endpoint);
        link.connect(connector);
        links.add(link);
        return link;
    }

    private <T> List<T> shuffle(List<T> items) {
        List<T> shuffled = new ArrayList<>(items);
        Collections.shuffle(shuffled, random);
        return shuffled;
    }
}
