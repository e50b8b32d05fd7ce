package dev.throng.client;

import dev.throng.protocol.node.ClockOffsetEstimator;
import dev.throng.protocol.settings.Cue;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.OptionalLong;
import java.util.SequencedSet;
import java.util.concurrent.TimeUnit;

/** Starts each of the client's cues once, at its time on the cluster's clock. It measures that clock only while a cue waits. */
final class CueTimer {
    /** A measurement with this round trip is wrong by at most half of it, and needs no other for {@link #MAX_SAMPLE_AGE_NS}. */
    private static final long SUFFICIENT_ROUND_TRIP_NS = TimeUnit.MILLISECONDS.toNanos(15);

    private static final long MAX_SAMPLE_AGE_NS = TimeUnit.SECONDS.toNanos(10);
    private static final long MIN_REQUEST_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(100);
    private static final long MAX_REQUEST_INTERVAL_NS = TimeUnit.SECONDS.toNanos(2);

    /** A cue comes again when the avatar returns to its area. */
    private static final int MAX_STARTED_COUNT = 8 * Cue.MAX_COUNT;

    /** A request identifier can be used again once the cluster has forgotten its cue. */
    private record CueKey(long id, long startTimeMs) {}

    private final ClientListener listener;
    private final SequencedSet<CueKey> startedKeys = new LinkedHashSet<>();
    private final ClockOffsetEstimator clock = new ClockOffsetEstimator();
    private final List<Cue> waitingCues = new ArrayList<>();
    private List<Cue> cues = List.of();
    private boolean sampled;
    private long sampleNs;
    private long requestDueNs;
    private long requestIntervalNs;

    CueTimer(ClientListener listener) {
        this.listener = listener;
    }

    void setCues(List<Cue> newCues, long nowNs) {
        if (waitingCues.isEmpty()) {
            // The cluster's clock can have started again since the last sample.
            sampled = false;
            requestDueNs = nowNs;
            requestIntervalNs = MIN_REQUEST_INTERVAL_NS;
        }
        cues = newCues;
        waitingCues.clear();
        newCues.stream()
                .filter(cue -> !startedKeys.contains(getKey(cue)))
                .sorted(Comparator.comparingLong(Cue::startTimeMs))
                .forEach(waitingCues::add);
    }

    void onClusterTime(long requestNs, long clusterTimeMs, long nowNs) {
        clock.onAnswer(requestNs, TimeUnit.MILLISECONDS.toNanos(clusterTimeMs), nowNs);
        sampled = true;
        sampleNs = nowNs;
    }

    OptionalLong findClusterTimeMs(long nowNs) {
        return clock.isMeasured()
                ? OptionalLong.of(TimeUnit.NANOSECONDS.toMillis(nowNs - clock.getOffsetNs()))
                : OptionalLong.empty();
    }

    List<Cue> listCurrentCues(long nowNs) {
        return cues.stream()
                .filter(cue -> startedKeys.contains(getKey(cue))
                        && !cue.hasEnded(findClusterTimeMs(nowNs).orElseThrow()))
                .toList();
    }

    /** Returns whether to send a clock request now. Call it before each {@link #startNextCue}. */
    boolean tryStartRequest(long nowNs) {
        if (waitingCues.isEmpty() || nowNs - requestDueNs < 0) {
            return false;
        }
        requestDueNs = nowNs + requestIntervalNs;
        requestIntervalNs = Math.min(2 * requestIntervalNs, MAX_REQUEST_INTERVAL_NS);
        return !sampled || clock.getRoundTripNs() > SUFFICIENT_ROUND_TRIP_NS || nowNs - sampleNs >= MAX_SAMPLE_AGE_NS;
    }

    /** Starts the first waiting cue if it is due, and returns when to call again. */
    long startNextCue(long nowNs) {
        if (waitingCues.isEmpty() || !sampled) {
            return waitingCues.isEmpty() ? Long.MAX_VALUE : requestDueNs;
        }
        long startNs = TimeUnit.MILLISECONDS.toNanos(waitingCues.getFirst().startTimeMs()) + clock.getOffsetNs();
        if (nowNs - startNs < 0) {
            return Math.min(startNs, requestDueNs);
        }
        Cue cue = waitingCues.removeFirst();
        startedKeys.add(getKey(cue));
        if (startedKeys.size() > MAX_STARTED_COUNT) {
            startedKeys.removeFirst();
        }
        long lateMs = TimeUnit.NANOSECONDS.toMillis(nowNs - startNs);
        if (!cue.hasEnded(cue.startTimeMs() + lateMs)) {
            listener.onCue(cue, lateMs);
        }
        return nowNs;
    }

    private static CueKey getKey(Cue cue) {
        return new CueKey(cue.id(), cue.startTimeMs());
    }
}
