package dev.throng.loadtest.history;

import dev.throng.loadtest.history.HistoryRecord.DeadlineKind;
import dev.throng.protocol.access.AccessArea;
import dev.throng.protocol.client.EntityView;
import dev.throng.protocol.game.AvatarState;
import dev.throng.protocol.game.EntityEvent;
import dev.throng.protocol.game.Input;
import dev.throng.protocol.game.Limits;
import dev.throng.protocol.game.Position;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;

/** Checks that the own avatar's versions apply each input exactly once and in order (P5), and never go back (P2). */
final class InputAudit {
    /** A client whose oldest unacknowledged input is older than this does not know its own position. */
    private static final long MAX_CURRENT_AGE_US = 250_000;

    private static final long MAX_FINAL_AGE_US = 2_000_000;

    private record PendingInput(long sequence, Input input, long dueUs, List<LatencyProbe> probes) {}

    /** A version that only an access area can explain. */
    private record Deviation(BooleanSupplier isExplained, String message, long timeUs) {}

    private final AreaConstraints constraints = new AreaConstraints();

    /** Those that no known area explains, while the message with a new area can still arrive. */
    private final List<Deviation> deviations = new ArrayList<>();

    private final Session session;
    private final ActivityLog activity;

    /** As long as the client library's own queue of unacknowledged inputs. */
    private final ArrayDeque<PendingInput> pendingInputs = new ArrayDeque<>();

    private long acknowledgedSequence;
    private long lastDueUs;

    /** That of the first of {@link #pendingInputs}, which saves two cache misses a tick. */
    private long oldestDueUs = Long.MAX_VALUE;

    private int z;
    private int heading;
    private long expectedDx;
    private long expectedDy;
    private long expectedDz;

    /** The sum of the absolute displacements: a version that starts this close to a bound may have been clamped. */
    private long horizontalTravel;

    private long verticalTravel;

    InputAudit(Session session, ActivityLog activity) {
        this.session = session;
        this.activity = activity;
    }

    long prefetchState() {
        PendingInput oldest = pendingInputs.peek();
        return verticalTravel + (oldest == null ? 0 : oldest.dueUs + oldest.input.dx());
    }

    long getAcknowledgedSequence() {
        return acknowledgedSequence;
    }

    /** Returns whether the client knew its position and owner as they were at most 250 ms ago. */
    boolean isCurrent(long nowUs) {
        // A bot whose thread stalled with nothing pending has neither sent the inputs that were due nor read its
        // socket.
        return hasNoOverdueInput(nowUs) && nowUs - (lastDueUs + Session.TICK_US) <= MAX_CURRENT_AGE_US;
    }

    boolean hasNoOverdueInput(long nowUs) {
        return !session.wasAbsentSince(nowUs) && oldestDueUs >= nowUs - MAX_CURRENT_AGE_US;
    }

    void onLogin(AvatarState state, long nowUs) {
        acknowledgedSequence = state.lastInputSequence();
        lastDueUs = nowUs;
        constraints.setRoles(state.roles());
        Position position = state.position();
        setVersion(state.version(), position.x(), position.y(), position.z(), state.heading(), nowUs);
    }

    void onReset(AvatarState state, long nowUs) {
        if (state.version() < session.version) {
            session.reportViolation(
                    Promise.P2, "was reset to version %d after it saw version %d", state.version(), session.version);
        }
        acknowledge(state.lastInputSequence(), state.version(), nowUs);
        session.teleportedUs = nowUs;
        onLogin(state, nowUs);
    }

    void onSent(long sequence, Input input, long dueUs) {
        List<LatencyProbe> probes = session.probed ? takeProbes(dueUs) : List.of();
        lastDueUs = dueUs;
        oldestDueUs = Math.min(oldestDueUs, dueUs);
        pendingInputs.add(new PendingInput(sequence, input, dueUs, probes));
    }

    private List<LatencyProbe> takeProbes(long dueUs) {
        session.probed = false;
        var probes = new ArrayList<LatencyProbe>();
        for (LatencyProbe probe; (probe = session.latencyProbes.poll()) != null; ) {
            probe.sendLagUs = Math.max(0, session.history.getTimeUs() - dueUs);
            probe.dueUs = dueUs;
            probes.add(probe);
        }
        return probes;
    }

    void onOwnEntry(EntityView avatar) {
        if (avatar.version() != session.version) {
            session.reportViolation(
                    avatar.version() < session.version ? Promise.P2 : Promise.P3,
                    "saw its own avatar enter at version %d, but its state has version %d",
                    avatar.version(),
                    session.version);
        }
    }

    void onOwnUpdate(List<EntityEvent> events, long nowUs) {
        for (int index = 0; index < events.size(); index++) {
            EntityEvent event = events.get(index);
            if (event instanceof EntityEvent.Pushed push) {
                addDisplacement(push.dx(), push.dy(), 0);
            } else if (event instanceof EntityEvent.Teleported teleport) {
                expectedDx += teleport.dx();
                expectedDy += teleport.dy();
                expectedDz += teleport.dz();
                session.teleportedUs = nowUs;
            } else if (event instanceof EntityEvent.RolesChanged changed) {
                constraints.setRoles(changed.roles());
            }
        }
    }

    /** Checks a version of the own avatar, and returns the longest delay of its inputs, or -1 if there is none. */
    long onAcknowledged(EntityView avatar, long lastInputSequence, long nowUs) {
        long previousSequence = acknowledgedSequence;
        long delayUs = acknowledge(lastInputSequence, avatar.version(), nowUs);
        checkVersion(avatar, previousSequence, nowUs);
        if (!deviations.isEmpty()) {
            reportDeviationsBefore(nowUs - AreaConstraints.MAX_SKEW_US);
        }
        setVersion(avatar.version(), avatar.x(), avatar.y(), avatar.z(), avatar.heading(), nowUs);
        return delayUs;
    }

    void onAccessAreas(List<AccessArea> areas, long nowUs) {
        reportDeviationsBefore(nowUs - AreaConstraints.MAX_SKEW_US);
        constraints.setAreas(areas, nowUs);
        deviations.removeIf(deviation -> deviation.isExplained.getAsBoolean());
    }

    void reportDeviationsBefore(long timeUs) {
        while (!deviations.isEmpty() && deviations.getFirst().timeUs < timeUs) {
            session.reportViolation(Promise.P5, "%s", deviations.removeFirst().message);
        }
    }

    /** An absence does not exempt the time that an input has already waited. */
    void countDelayBeforeAbsence(long nowUs) {
        PendingInput oldest = pendingInputs.peek();
        if (oldest != null && !session.wasAbsentSince(oldest.dueUs)) {
            activity.countDelay(oldest.dueUs, nowUs - oldest.dueUs);
        }
    }

    void audit(long nowUs) {
        PendingInput oldest = pendingInputs.peek();
        if (oldest != null && nowUs - oldest.dueUs > MAX_FINAL_AGE_US) {
            session.reportMissedDeadline(
                    DeadlineKind.INPUT_UNACKNOWLEDGED,
                    session.avatarId,
                    oldest.dueUs,
                    "had no acknowledgement of input %d at the final audit",
                    oldest.sequence);
        }
    }

    private long acknowledge(long lastInputSequence, long version, long nowUs) {
        if (lastInputSequence < acknowledgedSequence) {
            session.reportViolation(
                    Promise.P2,
                    "had input %d acknowledged, but version %d includes only the inputs up to %d",
                    acknowledgedSequence,
                    version,
                    lastInputSequence);
        }
        long maxDelayUs = -1;
        while (!pendingInputs.isEmpty() && pendingInputs.element().sequence <= lastInputSequence) {
            PendingInput pending = pendingInputs.remove();
            acknowledgedSequence = pending.sequence;
            addDisplacement(pending.input.dx(), pending.input.dy(), pending.input.dz());
            heading = pending.input.heading();
            for (int index = 0; index < pending.probes.size(); index++) {
                pending.probes.get(index).effectVersion = version;
            }
            if (!session.wasAbsentSince(pending.dueUs)) {
                activity.countDelay(pending.dueUs, nowUs - pending.dueUs);
                maxDelayUs = Math.max(maxDelayUs, nowUs - pending.dueUs);
            }
        }
        oldestDueUs = pendingInputs.isEmpty() ? Long.MAX_VALUE : pendingInputs.element().dueUs;
        if (lastInputSequence > acknowledgedSequence) {
            session.reportViolation(
                    Promise.P5,
                    "had input %d acknowledged in version %d, but never sent it",
                    lastInputSequence,
                    version);
        }
        acknowledgedSequence = lastInputSequence;
        return maxDelayUs;
    }

    private void addDisplacement(int dx, int dy, int dz) {
        expectedDx += dx;
        expectedDy += dy;
        expectedDz += dz;
        horizontalTravel += Math.abs(dx) + Math.abs(dy);
        verticalTravel += Math.abs(dz);
    }

    private void checkVersion(EntityView avatar, long previousSequence, long nowUs) {
        int oldX = session.x;
        int oldY = session.y;
        int newX = avatar.x();
        int newY = avatar.y();
        int newZ = avatar.z();
        long travel = horizontalTravel;
        long heightTravel = verticalTravel;
        boolean positionMatches = isExplained(oldX, expectedDx, newX, travel, Limits.WORLD_SIZE)
                && isExplained(oldY, expectedDy, newY, travel, Limits.WORLD_SIZE);
        boolean heightMatches = isExplained(z, expectedDz, newZ, heightTravel, Limits.WORLD_HEIGHT);
        if (positionMatches && heightMatches && avatar.heading() == heading) {
            return;
        }
        // A version with a teleport can have had steps at both ends.
        BooleanSupplier isExplained = () -> (positionMatches
                        || constraints.isNearClosedArea(oldX, oldY, travel)
                        || constraints.isNearClosedArea(newX, newY, travel))
                && (heightMatches || constraints.isHeightClamped(newX, newY, travel, newZ, heightTravel));
        long error = Math.abs(oldX + expectedDx - newX) + Math.abs(oldY + expectedDy - newY);
        boolean explainable = avatar.heading() == heading && (positionMatches || error <= travel);
        constraints.removeExpiredAreas(nowUs);
        if (explainable && isExplained.getAsBoolean()) {
            return;
        }
        String message =
                ("is at (%d, %d, %d) with heading %d in version %d, but its events and the inputs after %d up to %d"
                                + " lead to (%d, %d, %d) with heading %d")
                        .formatted(
                                newX,
                                newY,
                                newZ,
                                avatar.heading(),
                                avatar.version(),
                                previousSequence,
                                acknowledgedSequence,
                                oldX + expectedDx,
                                oldY + expectedDy,
                                z + expectedDz,
                                heading);
        if (explainable) {
            deviations.add(new Deviation(isExplained, message, nowUs));
        } else {
            session.reportViolation(Promise.P5, "%s", message);
        }
    }

    private static boolean isExplained(int previous, long displacement, int actual, long travel, int bound) {
        long expected = previous + displacement;
        boolean nearBound = Math.min(previous, expected) < travel || Math.max(previous, expected) > bound - travel;
        return nearBound ? Math.abs(actual - Math.clamp(expected, 0, bound)) <= travel : actual == expected;
    }

    private void setVersion(long version, int newX, int newY, int newZ, int newHeading, long nowUs) {
        session.x = newX;
        session.y = newY;
        z = newZ;
        heading = newHeading;
        session.setVersion(version, nowUs);
        expectedDx = 0;
        expectedDy = 0;
        expectedDz = 0;
        horizontalTravel = 0;
        verticalTravel = 0;
    }
}
