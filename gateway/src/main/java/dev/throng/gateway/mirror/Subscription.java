package dev.throng.gateway.mirror;

import dev.throng.gateway.metrics.Counter;
import dev.throng.gateway.stream.CellSet;
import dev.throng.gateway.stream.PartialFrames;
import dev.throng.gateway.stream.RegionFrame;
import dev.throng.gateway.stream.StreamFilter;
import dev.throng.gateway.stream.StreamReply;
import dev.throng.gateway.stream.StreamRequest;
import dev.throng.protocol.game.Limits;
import dev.throng.protocol.telemetry.Stage;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Follows the part of one region that a {@link StreamFilter} selects. After a lost update or a change of leader it starts a new attempt,
 * whose answer has the missing frames or a keyframe. It starts none while one is unanswered, so a late leader or gateway causes no
 * further transfer.
 */
final class Subscription {
    private static final long RENEWAL_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(400);

    /** While frames arrive in time, they show all that an answer would. A renewal is then skipped if one was answered this recently. */
    private static final long MAX_SKIPPED_RENEWAL_AGE_NS = TimeUnit.SECONDS.toNanos(1);

    private static final long MAX_TIMELY_FRAME_AGE_MS = 2L * Limits.TICK_MS;
    private static final long RETRY_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(40);

    final RegionMirror region;

    /** Whether a viewer can see into the region. */
    boolean inArea;

    /** The running time at which a view last asked for the region itself. */
    long demandedNs;

    final FilterRequests filters;

    private final Subscriptions owner;
    private final Mirror mirror;
    private LeaderClock leaderClock = new LeaderClock();
    private long term;
    private long attemptId;
    private boolean answered;
    private long nextSequence;
    private long requestDueNs = Long.MAX_VALUE;
    private long answeredRequestNs;
    private long tickTimeNs;
    private long leaderTickNs;

    /** A fetch is lost if a later request is answered first. */
    private boolean fetching;

    private long fetchTimeNs;

    Subscription(Subscriptions owner, Mirror mirror, RegionMirror region, long term, long firstAttemptId) {
        this.owner = owner;
        this.mirror = mirror;
        this.region = region;
        this.term = term;
        filters = new FilterRequests(region.demandTimesNsById);
        attemptId = firstAttemptId;
        startAttempt();
    }

    boolean isOpen() {
        return region.ring != null;
    }

    /** Call it only when open. */
    RegionClock getClock() {
        return leaderClock.isMeasured()
                ? new RegionClock(tickTimeNs, leaderTickNs, leaderClock.getUnbiasedOffsetNs())
                : RegionClock.ofUnknownLeader(tickTimeNs);
    }

    /** A leader that is elected again has dropped its subscribers too, so the term counts and not the node. */
    void setTerm(long newTerm) {
        if (newTerm != term) {
            term = newTerm;
            leaderClock = new LeaderClock();
            fetching = false;
            mirror.counters.increment(Counter.STREAM_LEADER_CHANGES);
            startAttempt();
        }
    }

    /** @param awaited whether a viewer waits for the cells */
    void addCells(CellSet cells, boolean awaited) {
        filters.addCells(cells, awaited);
        requestAdditions();
    }

    void setCells(CellSet cells) {
        filters.setCells(cells);
        requestAdditions();
    }

    void demandEntity(long entityId, long runningNs) {
        if (filters.demandEntity(entityId, runningNs) && mirror.writer.isInTransit(entityId)) {
            filters.requestHistory();
        }
        requestAdditions();
    }

    void expireEntities(long minRunningNs) {
        filters.expireEntities(minRunningNs);
    }

    void close() {
        requestDueNs = Long.MAX_VALUE;
        owner.sendRequest(new StreamRequest.Unsubscribe(region.regionId));
    }

    void onReply(StreamReply reply) {
        switch (reply) {
            case StreamReply.Tick tick -> onTick(tick);
            case StreamReply.Subscribed subscribed -> onSubscribed(subscribed);
            case StreamReply.History history -> onHistory(history);
        }
    }

    /** Requests the frames of the range that the ring lacks or has only in part, unless a request is in flight. Its answer makes the views ask again. */
    void fetchFrames(StreamRequest.Fetch fetch) {
        FrameRing ring = region.ring;
        if (fetching || ring == null) {
            return;
        }
        long firstFrameNumber = Math.max(1, fetch.firstFrameNumber());
        long lastFrameNumber = fetch.lastFrameNumber();
        while (lastFrameNumber >= firstFrameNumber && ring.hasWholeFrame(lastFrameNumber)) {
            lastFrameNumber--;
        }
        if (lastFrameNumber >= firstFrameNumber) {
            fetching = true;
            fetchTimeNs = mirror.nanoTime();
            owner.sendRequest(new StreamRequest.Fetch(region.regionId, firstFrameNumber, lastFrameNumber));
            scheduleRequest(fetchTimeNs + RETRY_INTERVAL_NS);
        }
    }

    /** Sends the request if it is due. */
    void poll(long nowNs) {
        if (nowNs < requestDueNs) {
            return;
        }
        requestDueNs = Long.MAX_VALUE;
        if (!canSkipRenewal(nowNs)) {
            sendSubscribe();
        }
        scheduleRequest(nowNs + (isSettled() ? RENEWAL_INTERVAL_NS : RETRY_INTERVAL_NS));
    }

    private boolean isSettled() {
        return answered && !fetching && !filters.isInFlight();
    }

    private boolean canSkipRenewal(long nowNs) {
        return isSettled()
                && !filters.hasAdditions()
                && !leaderClock.isStepped()
                && nowNs - answeredRequestNs < MAX_SKIPPED_RENEWAL_AGE_NS
                && mirror.toMs(nowNs) - region.progress.freshMs() < MAX_TIMELY_FRAME_AGE_MS;
    }

    private void sendSubscribe() {
        filters.updateRequest();
        FrameRing ring = region.ring;
        owner.sendRequest(new StreamRequest.Subscribe(
                region.regionId,
                attemptId,
                mirror.nanoTime(),
                ring == null ? 0 : ring.layoutId,
                ring == null ? -1 : ring.getLatestFrameNumber(),
                region.coveredSlots.toByteArray(),
                filters.getVersion(),
                filters.getEncodedFilter(),
                filters.isHistoryRequested()));
    }

    private void onTick(StreamReply.Tick tick) {
        StreamReply.Update update = tick.update();
        if (tryAcceptUpdate(update)) {
            leaderClock.onMessage(update.timing().publishTimeNs(), mirror.nanoTime());
            applyUpdate(tick.layoutId(), update, Mirror.NEVER_MS);
            long publishedNs = update.timing().publishTimeNs() + leaderClock.getUnbiasedOffsetNs();
            mirror.getStages().recordDuration(Stage.STREAM, region.appliedNs - publishedNs, 1);
        }
    }

    private void onSubscribed(StreamReply.Subscribed reply) {
        if (tryAcceptUpdate(reply.update())) {
            answeredRequestNs = reply.requestTimeNs();
            fetching &= reply.requestTimeNs() <= fetchTimeNs;
            leaderClock.onMessage(reply.sendTimeNs(), mirror.nanoTime());
            leaderClock.onAnswer(reply.requestTimeNs(), reply.sendTimeNs(), mirror.nanoTime());
            applyUpdate(reply.layoutId(), reply.update(), mirror.toMs(reply.requestTimeNs()));
            if (reply.update().filterVersion() == StreamReply.Update.NO_FILTER_VERSION) {
                // Each answer brings more of the remaining states.
                scheduleRequest(Long.MIN_VALUE);
            }
        }
    }

    private void onHistory(StreamReply.History history) {
        fetching = false;
        FrameRing ring = region.ring;
        if (ring != null && ring.layoutId == history.layoutId()) {
            createFrames(history.layoutId(), false, null, history.frames()).forEach(ring::storeFrame);
            ring.setOldestFrameNumber(history.oldestFrameNumber());
            mirror.counters.increment(Counter.STREAM_REPLAYED_RANGES);
            mirror.onRepair();
        }
    }

    /** Returns whether the update is the attempt's next one. If one was lost, it starts a new attempt. */
    private boolean tryAcceptUpdate(StreamReply.Update update) {
        if (update.attemptId() != attemptId) {
            return false;
        }
        boolean continues = update.kind() == StreamReply.Kind.NEXT;
        if (answered ? !continues || update.sequence() != nextSequence : continues) {
            mirror.counters.increment(Counter.STREAM_GAPS);
            startAttempt();
            return false;
        }
        answered = true;
        nextSequence = update.sequence() + 1;
        return true;
    }

    private void applyUpdate(long layoutId, StreamReply.Update update, long confirmedMs) {
        BitSet coveredSlots = PartialFrames.applyToggles(
                update.kind() == StreamReply.Kind.NEXT ? region.coveredSlots : new BitSet(), update.toggledSlots());
        boolean keyframe = update.kind() == StreamReply.Kind.KEYFRAME;
        mirror.writer.applyUpdate(
                region,
                layoutId,
                update,
                coveredSlots,
                createFrames(
                        layoutId,
                        update.kind() == StreamReply.Kind.NEXT,
                        keyframe ? null : coveredSlots,
                        update.frames()));
        if (update.kind() != StreamReply.Kind.NEXT || !update.frames().isEmpty()) {
            region.appliedNs = mirror.nanoTime();
        }
        StreamFilter previous = keyframe ? StreamFilter.NONE : filters.getConfirmedFilter();
        boolean awaited = filters.isAwaited();
        boolean filterChanged = filters.confirmVersion(update.filterVersion()) || keyframe;
        if (filterChanged) {
            filters.getConfirmedFilter().entityIds().forEachLong(entityId -> {
                if (!previous.entityIds().contains(entityId)) {
                    mirror.writer.markUntracedHandoff(region.regionId, entityId);
                }
            });
        }
        publishProgress(update, confirmedMs);
        if (keyframe || (filterChanged && awaited)) {
            mirror.onAreaLoaded();
        }
        if (filterChanged) {
            mirror.onRepair();
            requestAdditions();
        }
    }

    private List<RegionFrame> createFrames(
            long layoutId, boolean live, @Nullable BitSet coveredSlots, List<StreamReply.TimedFrame> frames) {
        long nowNs = mirror.nanoTime();
        List<RegionFrame> created = new ArrayList<>(frames.size());
        for (StreamReply.TimedFrame frame : frames) {
            long timeNs = leaderClock.isMeasured()
                    ? Math.min(nowNs, frame.publishTimeNs() + leaderClock.getUnbiasedOffsetNs())
                    : nowNs;
            byte[] bytes = coveredSlots == null ? frame.bytes() : PartialFrames.expandPart(frame.bytes(), coveredSlots);
            created.add(new RegionFrame(region.regionId, layoutId, timeNs, live, coveredSlots, bytes));
        }
        return created;
    }

    private void publishProgress(StreamReply.Update update, long confirmedMs) {
        StreamReply.Timing timing = update.timing();
        leaderTickNs = timing.tickTimeNs();
        tickTimeNs = leaderClock.toLocalNs(leaderTickNs);
        region.firstLedFrameNumber = timing.firstLedFrameNumber();
        RegionMirror.Progress previous = region.progress;
        long freshMs = Math.max(previous.freshMs(), mirror.toMs(leaderClock.toLocalNs(timing.publishTimeNs())));
        region.progress = new RegionMirror.Progress(
                update.frameNumber(),
                mirror.toMs(tickTimeNs),
                freshMs,
                Math.max(previous.confirmedMs(), Math.max(confirmedMs, freshMs)),
                filters.getConfirmedFilter());
        mirror.onProgress(region, tickTimeNs);
    }

    private void requestAdditions() {
        if (filters.hasAdditions() && !filters.isInFlight()) {
            scheduleRequest(Long.MIN_VALUE);
        }
    }

    private void startAttempt() {
        attemptId++;
        answered = false;
        filters.onNewAttempt();
        scheduleRequest(Long.MIN_VALUE);
    }

    private void scheduleRequest(long dueNs) {
        if (dueNs < requestDueNs) {
            requestDueNs = dueNs;
            owner.scheduleRequest(this, dueNs);
        }
    }
}
