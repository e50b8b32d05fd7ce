package dev.throng.protocol.link;

import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The path of one {@link Link}'s outbound messages: direct, or through one relay.
 *
 * <p>Missing acknowledgements start a search, which sends only probes. The path changes once the peer has answered through
 * a relay twice in sequence, and has received nothing on the current path meanwhile. A dead or paused peer does not answer,
 * and a late one reports progress. A relayed route becomes direct when a recent direct probe has arrived.
 */
final class Route {
    private static final int NONE = 0;

    private static final class Search {
        final long firstProbeNumber;
        /** The last message that precedes the first probe. */
        final long lastSequence;
        /** The first probe that was sent after a relayed reply without later progress. */
        long confirmingProbeNumber = Long.MAX_VALUE;

        Search(long firstProbeNumber, long lastSequence) {
            this.firstProbeNumber = firstProbeNumber;
            this.lastSequence = lastSequence;
        }
    }

    private final LinkRouter router;
    private final Link link;
    private final int peerId;

    private int nextHopId;
    private int knownRelayId = NONE;
    private boolean suspected;
    private @Nullable Search search;
    private long probeNumber;
    private long probeDueNs;

    /** Outlasts a search, so that occasional messages to a dead peer do not restart the backoff. */
    private int unansweredRoundCount;

    /** Until this time the peer is probably late again, since a search has recently ended without another path. */
    private long lateUntilNs = Long.MIN_VALUE;

    Route(LinkRouter router, Link link, int peerId) {
        this.router = router;
        this.link = link;
        this.peerId = peerId;
        nextHopId = peerId;
    }

    int getNextHopId() {
        return nextHopId;
    }

    boolean isRelayed() {
        return nextHopId != peerId;
    }

    /** Adds {@code relayId} to each round of a search. */
    void rememberRelay(int relayId) {
        knownRelayId = relayId;
    }

    /** Probes {@code relayId} as soon as a message is unacknowledged. */
    void suggestRelay(int relayId) {
        if (relayId != nextHopId) {
            knownRelayId = relayId;
            suspected = search == null || search.confirmingProbeNumber == Long.MAX_VALUE;
        }
    }

    /** Ends a search that has found the current path working. */
    void cancelSearch() {
        if (search != null) {
            lateUntilNs = probeDueNs + LinkTiming.LATENESS_RETENTION_NS;
        }
        search = null;
    }

    void onProgress(boolean usualPath) {
        unansweredRoundCount = 0;
        if (usualPath) {
            cancelSearch();
        } else if (search != null) {
            search.confirmingProbeNumber = Long.MAX_VALUE;
        }
    }

    /** {@code stallStartNs} is when the wait for an acknowledgement began, or {@link Long#MAX_VALUE} without a wait. */
    long getDueNs(long stallStartNs) {
        long dueNs = search != null || isRelayed() ? probeDueNs : Long.MAX_VALUE;
        return Math.min(dueNs, getSearchDueNs(stallStartNs));
    }

    void poll(long stallStartNs, long nowNs) {
        if (nowNs < getDueNs(stallStartNs)) {
            return;
        }
        probeNumber++;
        if (search == null && nowNs >= getSearchDueNs(stallStartNs)) {
            search = new Search(probeNumber, link.getSentSequence());
        }
        Set<Integer> hopIds = new LinkedHashSet<>(List.of(peerId, nextHopId));
        if (search == null) {
            probeDueNs = nowNs + LinkTiming.DIRECT_PROBE_INTERVAL_NS;
        } else {
            suspected = false;
            if (knownRelayId != NONE) {
                hopIds.add(knownRelayId);
            }
            if (probeNumber != search.confirmingProbeNumber) {
                router.getRelaySelector().selectRelays(peerId, unansweredRoundCount++, nowNs, hopIds::add);
            }
            // The first round finds a relay around a single broken link, and all further ones would delay a late peer.
            long backoffCount = unansweredRoundCount + (nowNs < lateUntilNs ? 1L : -RelaySelector.REPLICA_ROUND_COUNT);
            int doublingCount = Math.clamp(backoffCount, 0, 16);
            probeDueNs = nowNs
                    + Math.min(LinkTiming.MIN_SEARCH_INTERVAL_NS << doublingCount, LinkTiming.MAX_SEARCH_INTERVAL_NS);
        }
        hopIds.forEach(hopId -> link.sendProbe(hopId, probeNumber));
    }

    /** {@code accepted} tells whether the peer has accepted this component's incarnation, and so takes its messages. */
    void onProbeReply(int hopId, ControlMessage.ProbeReply reply, boolean accepted, long nowNs) {
        // The relayed probe of a round can overtake the direct one, so the previous round counts as recent too.
        if (accepted && isRelayed() && reply.directNumber() >= probeNumber - 1) {
            changePath(peerId, nowNs);
            return;
        }
        Search current = search;
        if (current == null || reply.number() < current.firstProbeNumber || reply.number() > probeNumber) {
            return;
        }
        unansweredRoundCount = 0;
        if (accepted && (hopId == nextHopId || (!isRelayed() && reply.directNumber() >= current.firstProbeNumber))) {
            // The path works, so it has lost whatever preceded the probe and is still unacknowledged.
            cancelSearch();
            link.discardThrough(current.lastSequence);
        } else if (hopId != peerId && accepted && reply.number() >= current.confirmingProbeNumber) {
            changePath(hopId, nowNs);
        } else if (hopId != peerId && current.confirmingProbeNumber == Long.MAX_VALUE) {
            knownRelayId = hopId;
            current.confirmingProbeNumber = probeNumber + 1;
            suspected = false;
            probeDueNs = nowNs + LinkTiming.MIN_SEARCH_INTERVAL_NS;
        }
    }

    void changePath(int hopId, long nowNs) {
        nextHopId = hopId;
        search = null;
        suspected = false;
        knownRelayId = NONE;
        probeDueNs = nowNs + LinkTiming.DIRECT_PROBE_INTERVAL_NS;
        link.resendUnacknowledged(nowNs);
        if (isRelayed()) {
            router.onRelayChosen(peerId, hopId);
        }
    }

    private long getSearchDueNs(long stallStartNs) {
        if (suspected || stallStartNs == Long.MAX_VALUE) {
            return stallStartNs;
        }
        return search == null ? stallStartNs + router.getAcknowledgementTimeoutNs() : Long.MAX_VALUE;
    }
}
