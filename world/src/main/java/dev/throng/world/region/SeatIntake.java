package dev.throng.world.region;

import dev.throng.protocol.node.FrameReference;
import dev.throng.world.shard.NodeContext;
import dev.throng.world.shard.WorldMessage;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;

/** Paces the seats that are granted into one region, and defers requests until a commit shows that it has a quorum. */
final class SeatIntake {
    /** Paces bulk moves: 4,000 avatars a second. */
    private static final int MAX_SEATS_PER_TICK = 200;

    private static final int MAX_DEFERRED_REQUESTS = 4096;
    private static final long CREDIT_WINDOW_NS = TimeUnit.MILLISECONDS.toNanos(120);

    /** The time in which the avatars of a grant arrive. */
    private static final long ARRIVAL_WINDOW_NS = TimeUnit.SECONDS.toNanos(1);

    private record Deferred(SeatLedger ledger, WorldMessage.SeatRequest request) {}

    private final NodeContext context;
    private final RegionState state;
    private final List<Deferred> deferredRequests = new ArrayList<>();
    private int grantedInTickCount;
    private long lastCommitNs;
    private long arrivalDeadlineNs;

    SeatIntake(NodeContext context, RegionState state) {
        this.context = context;
        this.state = state;
        this.lastCommitNs = context.nanoTime();
        this.arrivalDeadlineNs = lastCommitNs;
    }

    /** Has {@code ledger}, which may belong to another region of the node, grant seats in this region. */
    void submit(SeatLedger ledger, WorldMessage.SeatRequest request) {
        if (hasRecentCommit()) {
            ledger.answer(request, this);
        } else if (deferredRequests.size() < MAX_DEFERRED_REQUESTS) {
            deferredRequests.add(new Deferred(ledger, request));
        }
    }

    void onCommitted() {
        lastCommitNs = context.nanoTime();
        grantedInTickCount = 0;
        deferredRequests.forEach(deferred -> deferred.ledger.answer(deferred.request, this));
        deferredRequests.clear();
    }

    boolean hasDeferredRequests() {
        return !deferredRequests.isEmpty();
    }

    /** Returns whether a recent commit shows that the region has a quorum and that its state is current. */
    boolean hasRecentCommit() {
        return getCommitAgeNs() < CREDIT_WINDOW_NS;
    }

    long getCommitAgeNs() {
        return context.nanoTime() - lastCommitNs;
    }

    boolean hasRecentGrant() {
        return context.nanoTime() - arrivalDeadlineNs < 0;
    }

    boolean isTickFull() {
        return grantedInTickCount >= MAX_SEATS_PER_TICK;
    }

    void recordGrant(int seatCount) {
        grantedInTickCount += Math.max(1, seatCount);
        arrivalDeadlineNs = context.nanoTime() + ARRIVAL_WINDOW_NS;
    }

    FrameReference getTarget() {
        return state.getLatestFrame();
    }
}
