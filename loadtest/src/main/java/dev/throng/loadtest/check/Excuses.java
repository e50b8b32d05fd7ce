package dev.throng.loadtest.check;

import dev.throng.loadtest.check.Avatar.Route;
import dev.throng.loadtest.check.Fault.Effect;
import dev.throng.loadtest.history.Allowances;
import dev.throng.loadtest.history.RunPlan;
import dev.throng.protocol.game.Limits;
import dev.throng.protocol.game.Position;
import dev.throng.protocol.node.Rectangle;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Every reason for which the checker does not judge a wait, or extends its deadline: an untimed run, a
 * deliberate absence, a failure and an outage. docs/guarantees.md lists them, and {@code ExcusesTest} has a violation
 * just outside each. An excuse covers a bounded interval, and the rest of a wait that outlasts it is judged.
 */
final class Excuses {
    /** How long a failure hits an avatar, and by how much it extends the deadline of an answer. */
    private static final long RECOVERY_US = 2_000_000;

    /** Every deadline holds again this long after the cause of an overload or an outage has ended (P6). */
    static final long SETTLING_US = 10_000_000;

    private static final long SLOW_RECOVERY_US = 5_000_000;
    private static final int TOLERATED_FAILURE_COUNT = 2;

    /** A node reports the maximum of its recent past, so a report may describe this much time before the last one. */
    static final long REPORT_MEMORY_US = 5_000_000;

    /** The time for which a refused request may have been pending. */
    private static final long MAX_PENDING_US = 5_000_000;

    /** A failure, and the interval for which it hits one avatar. */
    private record Hit(Fault failure, Interval interval) {}

    private final RunPlan plan;
    private final AvatarRegistry avatars;
    private final PositionHistory positions;
    private final LongSupplier scenarioEndUs;
    private final List<Fault> failures = new ArrayList<>();

    /** From when more than two nodes are stopped or isolated, until {@link #SETTLING_US} after at most two are. */
    private final List<Interval> outages = new ArrayList<>();

    Excuses(RunPlan plan, AvatarRegistry avatars, PositionHistory positions, LongSupplier scenarioEndUs) {
        this.positions = positions;
        this.plan = plan;
        this.avatars = avatars;
        this.scenarioEndUs = scenarioEndUs;
    }

    void onFaultStarted(Fault fault) {
        if (fault.effect == Effect.NONE) {
            return;
        }
        if (!failures.isEmpty() && fault.startUs - failures.getLast().incidentUs <= RECOVERY_US) {
            fault.incidentUs = failures.getLast().incidentUs;
        }
        failures.add(fault);
        if (!isOutageOpen() && exceedsTolerance(fault.startUs)) {
            outages.add(new Interval(fault.startUs, Interval.OPEN_US));
        }
    }

    void onFaultEnded(Fault fault) {
        if (isOutageOpen() && !exceedsTolerance(fault.endUs)) {
            outages.add(new Interval(outages.removeLast().startUs(), fault.endUs + SETTLING_US));
        }
    }

    boolean isOutage(Interval interval) {
        return interval.overlapsAny(outages);
    }

    /** Returns the part of {@code wait} that is measured: the longest one outside the outages that affect either avatar. */
    @Nullable
    Interval removeOutages(Interval wait, Avatar observer, Avatar subject) {
        return !isOutage(wait)
                ? wait
                : wait.findLongestPartOutside(
                        streamOutages(wait, observer, subject).toList());
    }

    /** Returns whether views of and by {@code avatar} that take all of {@code interval} to establish are required at its end. */
    boolean isViewTimed(Avatar avatar, Interval interval) {
        return plan.timingChecked()
                && startsInScenario(interval)
                && !isHit(avatar, interval)
                && (!isOutage(interval)
                        || streamOutages(interval, avatar).findAny().isEmpty());
    }

    boolean startsInScenario(Interval wait) {
        return wait.startUs() < scenarioEndUs.getAsLong();
    }

    /** Returns whether a state that takes all of {@code interval} to establish is required at its end. */
    boolean isTimed(Interval interval) {
        return plan.timingChecked() && startsInScenario(interval) && !isOutage(interval);
    }

    /** Judges the longest part of a wait for a periodic update in which no failure hit either avatar. */
    boolean isUpdateOverdue(Interval wait, long limitUs, Avatar observer, @Nullable Avatar subject) {
        Stream<Hit> hits = Stream.concat(findHits(observer, wait).stream(), findHits(subject, wait).stream());
        Stream<Interval> affecting = streamOutages(wait, observer, subject == null ? observer : subject);
        return isOverdue(wait, limitUs, Stream.concat(affecting, hits.map(Hit::interval)), _ -> false);
    }

    /** Judges a wait of {@code observer} in which only the servers of {@code actor} and {@code target} take part. */
    boolean isActionOverdue(Interval wait, long limitUs, Avatar actor, Avatar target, Avatar observer) {
        return isOverdue(
                wait,
                limitUs,
                Stream.concat(
                        streamOutages(wait, actor, target, observer),
                        Stream.of(actor, observer).flatMap(Excuses::streamAbsences)),
                part -> isHit(actor, part) || isHit(target, part));
    }

    /** Judges a teleport to {@code destination}, or a pickup or drop if that is null. */
    boolean isPlacementOverdue(Interval wait, long limitUs, Avatar actor, @Nullable Position destination) {
        return isOverdue(
                wait,
                limitUs,
                Stream.concat(outages.stream(), streamAbsences(actor)),
                part -> isPlacementHit(actor, destination, part));
    }

    /** Judges an action on an avatar that is offline or no bot's, whose home shard or owner clients cannot know. */
    boolean isRequestOverdue(Interval wait, long limitUs, Avatar actor) {
        return isOverdue(
                wait,
                limitUs,
                Stream.concat(outages.stream(), streamAbsences(actor)),
                part -> isHit(actor, part) || isNodeRecovering(part));
    }

    /** Judges a login, of which neither the gateway nor the home shard is known. */
    boolean isLoginOverdue(Interval wait, long limitUs) {
        return isOverdue(
                wait,
                limitUs,
                outages.stream(),
                part -> isRecovering(part, failure -> failure.handledLogins || !failure.servedAreas.isEmpty()));
    }

    /** Returns the failure under whose recovery {@code wait} counts. A wait that was overdue before a hit has none. */
    @Nullable
    Fault findRecoveringFailure(Avatar avatar, Interval wait) {
        long deadlineUs = wait.startUs() + LatencyCheck.MAX_INPUT_DELAY_US + plan.clientRoundTripMs() * 1000L;
        List<Hit> hits = findHits(avatar, new Interval(wait.startUs(), Math.min(wait.endUs(), deadlineUs)));
        return hits.isEmpty() ? null : hits.getFirst().failure;
    }

    /** Returns whether the client was away on purpose, or catching up, at some time in {@code interval}. */
    boolean isAbsent(Avatar avatar, Interval interval) {
        return streamAbsences(avatar).anyMatch(interval::overlaps);
    }

    boolean isHit(Avatar avatar, Interval interval) {
        return !findHits(avatar, interval).isEmpty();
    }

    /** Returns whether a failure hit an area or an avatar within {@code radius} of {@code observer}. */
    boolean isVicinityHit(Avatar observer, int radius, Snapshot snapshot, Interval interval) {
        int x = snapshot.getX(observer);
        int y = snapshot.getY(observer);
        Rectangle bounds = new Rectangle(x, y, x + 1, y + 1).expand(radius);
        return isHit(observer, interval)
                || isRecovering(
                        interval,
                        failure -> failure.areas.stream().anyMatch(bounds::intersects)
                                || Arrays.stream(snapshot.findWithin(observer, radius))
                                        .mapToObj(avatars.getAll()::get)
                                        .anyMatch(avatar ->
                                                failure.nodeIds.contains(avatar.findOwnerNodeId(failure.startUs))));
    }

    /** Returns whether two members that stood together throughout {@code interval} may still have two owners. */
    boolean isGatheringExcused(Avatar anchor, Avatar member, Interval interval) {
        return isOutage(interval)
                || (plan.timingChecked() ? isHit(anchor, interval) || isHit(member, interval) : isFailing(interval));
    }

    /** Returns whether a teleport that is no new entry may be refused, since its destination may have been lost. */
    boolean isRefusalExcused(Avatar actor, Position destination, Interval wait) {
        return isOutage(wait)
                || (plan.timingChecked()
                        ? isNodeRecovering(wait) && isPlacementHit(actor, destination, wait)
                        : isFailing(wait));
    }

    /** Returns whether the client stayed away, or an outage that included its gateway lasted, for all of the session timeout. */
    boolean isExpiryExcused(Avatar.Login login, long expiredUs) {
        long minAwayUs = Limits.LOGOUT_TIMEOUT_MS * 1000L - Run.SECOND_US;
        long currentUs = Math.max(login.dueUs, login.currentUs);
        return Stream.concat(
                        outages.stream().filter(outage -> isGatewayLost(login.avatar, outage)),
                        streamAbsences(login.avatar))
                .anyMatch(away -> Math.min(away.endUs(), expiredUs) - Math.max(away.startUs(), currentUs) >= minAwayUs);
    }

    /**
     * Returns whether the stale marks of {@code observer} do not count. A stopped server can cause none once its clients have
     * recovered, and no server any for a client that it does not serve and whose first tier it cannot own.
     */
    boolean isStaleMarkExcused(Avatar observer, Interval interval) {
        return isOutage(interval)
                || failures.stream()
                        .filter(failure -> interval.overlaps(
                                failure.isStop()
                                        ? getRecoveryInterval(failure)
                                        : failure.getInterval().extendBy(RECOVERY_US)))
                        .anyMatch(failure -> observer.wasServedBy(
                                        failure.serverIds,
                                        new Interval(interval.startUs() - RECOVERY_US, interval.endUs()))
                                || canOwnFirstTier(failure, observer, interval));
    }

    /** Returns whether the node's own counters for {@code interval} do not count. */
    boolean isNodeUnavailable(int nodeId, Interval interval) {
        return failures.stream()
                .anyMatch(failure ->
                        getUnavailableInterval(failure).overlaps(interval) && failure.nodeIds.contains(nodeId));
    }

    /** Returns whether the maxima that the node reported after {@code interval} do not count. */
    boolean isReportExcused(int nodeId, Interval interval) {
        return isNodeUnavailable(nodeId, addReportMemory(interval));
    }

    boolean isCapacityExcused(int serverId, long refusedUs) {
        var interval = new Interval(refusedUs - MAX_PENDING_US, refusedUs);
        return failures.stream()
                .anyMatch(failure ->
                        getUnavailableInterval(failure).overlaps(interval) && failure.serverIds.contains(serverId));
    }

    /** A region that loses a follower waits for its commit, which is recovery and not a move. */
    boolean isOverrunExcused(int nodeId, Interval interval) {
        return isRecovering(
                interval, failure -> !failure.nodeIds.isEmpty() && !failure.unrelatedNodeIds.contains(nodeId));
    }

    /** The skew of a slow node also shows in the reports of its neighbours, until its regions have left it. */
    boolean isSkewExcused(List<Rectangle> area, Interval interval) {
        return isRecovering(
                addReportMemory(interval),
                failure -> failure.effect == Effect.SLOWED
                        && failure.areas.stream()
                                .anyMatch(slow ->
                                        area.stream().anyMatch(slow.expand(ViewCheck.VIEW_RADIUS)::intersects)));
    }

    /** Returns whether repartition moves may be due to a node that has just failed or returned. */
    boolean isRepartitionExcused(Interval interval) {
        return isOutage(interval)
                || failures.stream()
                        .filter(failure -> !failure.nodeIds.isEmpty())
                        .flatMap(failure -> Stream.of(failure.startUs, failure.endUs))
                        .anyMatch(timeUs ->
                                Interval.at(timeUs).extendBy(SETTLING_US).overlaps(interval));
    }

    /** Judges the longest unexcused part of {@code wait}. A {@code hit} before its deadline extends that by 2 s. */
    private boolean isOverdue(Interval wait, long limitUs, Stream<Interval> excused, Predicate<Interval> hit) {
        if (!plan.timingChecked() || wait.getDurationUs() <= limitUs || !startsInScenario(wait)) {
            return false;
        }
        Interval part = wait.findLongestPartOutside(excused.toList());
        return part != null
                && part.getDurationUs()
                        > limitUs + (hit.test(Interval.at(part.startUs()).extendBy(limitUs)) ? RECOVERY_US : 0);
    }

    /** Returns the outages that affect one of {@code participants} during {@code wait}. */
    private Stream<Interval> streamOutages(Interval wait, Avatar... participants) {
        return outages.stream()
                .filter(outage -> outage.overlaps(wait)
                        && Arrays.stream(participants).anyMatch(avatar -> isAffected(avatar, outage, wait)));
    }

    private static Stream<Interval> streamAbsences(Avatar avatar) {
        return avatar.recentAbsences.stream().map(absence -> absence.extendBy(Allowances.CATCH_UP_US));
    }

    private static Interval addReportMemory(Interval interval) {
        return new Interval(interval.startUs() - REPORT_MEMORY_US, interval.endUs());
    }

    /** Returns whether the failover of the actor, of its surroundings or of {@code destination} overlaps {@code interval}. */
    private boolean isPlacementHit(Avatar actor, @Nullable Position destination, Interval interval) {
        return isHit(actor, interval)
                || isRecovering(
                        interval,
                        failure -> isNear(
                                        failure.servedAreas,
                                        actor,
                                        ViewCheck.VIEW_RADIUS,
                                        Interval.at(interval.startUs()))
                                || (destination != null
                                        && isNear(
                                                failure.servedAreas,
                                                destination.x(),
                                                destination.y(),
                                                ViewCheck.VIEW_RADIUS)));
    }

    /** A first tier holds avatars up to the performers' radius away, and group members at any distance. */
    private boolean canOwnFirstTier(Fault failure, Avatar observer, Interval interval) {
        if (failure.nodeIds.isEmpty()) {
            return false;
        }
        AvatarRegistry.Group group = avatars.findGroup(observer.groupId);
        return isNear(failure.servedAreas, observer, ViewCheck.PERFORMER_RADIUS, interval)
                || Stream.concat(Stream.of(observer), group == null ? Stream.empty() : group.members.stream())
                        .anyMatch(member -> isHitAtStart(failure, member.routes)
                                || failure.nodeIds.contains(member.findOwnerNodeId(interval.startUs()))
                                || failure.nodeIds.contains(member.findOwnerNodeId(interval.endUs())));
    }

    /** Tests the avatar's position at both ends of {@code interval}. An unknown position is near any area. */
    private boolean isNear(Collection<Rectangle> areas, Avatar avatar, int radius, Interval interval) {
        return !areas.isEmpty()
                && Stream.of(interval.startUs(), interval.endUs())
                        .map(timeUs -> positions.getSnapshot(Snapshot.toSlot(timeUs)))
                        .anyMatch(snapshot -> !snapshot.contains(avatar)
                                || isNear(areas, snapshot.getX(avatar), snapshot.getY(avatar), radius));
    }

    private static boolean isNear(Collection<Rectangle> areas, int x, int y, int radius) {
        return areas.stream().anyMatch(new Rectangle(x, y, x + 1, y + 1).expand(radius)::intersects);
    }

    /** An outage affects an avatar that lost its gateway, or that is in or next to a region that lost its leader or quorum. */
    private boolean isAffected(Avatar avatar, Interval outage, Interval wait) {
        List<Integer> regionIds =
                List.of(avatar.findRegionId(wait.startUs()), avatar.findRegionId(wait.endUs() + Run.SECOND_US));
        return failures.stream()
                .filter(failure ->
                        failure.startUs <= wait.endUs() && failure.getInterval().overlaps(outage))
                .anyMatch(failure -> avatar.wasServedBy(failure.serverIds, new Interval(outage.startUs(), wait.endUs()))
                        || (failure.startUs >= outage.startUs()
                                && (!failure.intactRegionIds.containsAll(regionIds)
                                        || isNear(
                                                failure.impairedAreas,
                                                avatar,
                                                ViewCheck.VIEW_RADIUS,
                                                Interval.at(wait.startUs())))));
    }

    private boolean isGatewayLost(Avatar avatar, Interval interval) {
        return failures.stream()
                .anyMatch(failure -> isStopOrIsolation(failure)
                        && failure.getInterval().overlaps(interval)
                        && avatar.wasServedBy(failure.serverIds, failure.getInterval()));
    }

    boolean isFailing(Interval interval) {
        return failures.stream()
                .anyMatch(failure -> failure.getInterval().extendBy(RECOVERY_US).overlaps(interval));
    }

    private boolean isNodeRecovering(Interval interval) {
        return isRecovering(interval, failure -> !failure.nodeIds.isEmpty());
    }

    private boolean isRecovering(Interval interval, Predicate<Fault> relevant) {
        return failures.stream()
                .anyMatch(failure -> getRecoveryInterval(failure).overlaps(interval) && relevant.test(failure));
    }

    private List<Hit> findHits(@Nullable Avatar avatar, Interval interval) {
        var hits = new ArrayList<Hit>();
        for (Fault failure : failures) {
            if (avatar == null || failure.startUs > interval.endUs()) {
                break;
            }
            Interval recovery = getRecoveryInterval(failure);
            if (recovery.overlaps(interval) && isHitAtStart(failure, avatar.routes)) {
                hits.add(new Hit(failure, recovery));
            }
            if (failure.effect == Effect.ISOLATED && interval.startUs() <= failure.endUs + RECOVERY_US) {
                avatar.routes.stream()
                        .filter(route -> isConnectedTo(failure, route))
                        .map(route -> Interval.at(route.startUs()).extendBy(RECOVERY_US))
                        .filter(interval::overlaps)
                        .forEach(later -> hits.add(new Hit(failure, later)));
            }
        }
        return hits;
    }

    /** A failure hits the avatars whose owner or gateway it affects, and those on their way to one of its regions. */
    private static boolean isHitAtStart(Fault failure, List<Route> routes) {
        long recoveredUs = getRecoveryInterval(failure).endUs();
        for (Route route : routes.reversed()) {
            boolean affected = failure.regionIds.contains(route.regionId())
                    || (route.startUs() <= failure.endUs
                            && (failure.nodeIds.contains(route.ownerNodeId())
                                    || failure.serverIds.contains(route.gatewayNodeId())));
            if (affected && route.startUs() <= recoveredUs) {
                return true;
            }
            if (route.startUs() < failure.startUs) {
                break;
            }
        }
        return false;
    }

    /** A client that logs in or reconnects cannot know that the gateway which accepts it is isolated. */
    private static boolean isConnectedTo(Fault failure, Route route) {
        return route.newConnection()
                && failure.getInterval().overlaps(Interval.at(route.startUs()))
                && failure.serverIds.contains(route.gatewayNodeId());
    }

    static Interval getRecoveryInterval(Fault failure) {
        return Interval.at(failure.startUs).extendBy(failure.effect == Effect.SLOWED ? SLOW_RECOVERY_US : RECOVERY_US);
    }

    /** A restarted node must catch up before it votes. The ends of a cut link are healthy once they have a relay. */
    private static Interval getUnavailableInterval(Fault failure) {
        return switch (failure.effect) {
            case KILLED -> failure.getInterval().extendBy(SETTLING_US);
            case LINK_CUT -> getRecoveryInterval(failure);
            default -> failure.getInterval().extendBy(RECOVERY_US);
        };
    }

    private static boolean isStopOrIsolation(Fault failure) {
        return failure.isStop() || failure.effect == Effect.ISOLATED;
    }

    private boolean exceedsTolerance(long timeUs) {
        return failures.stream()
                        .filter(failure -> isStopOrIsolation(failure) && failure.endUs > timeUs)
                        .flatMap(failure -> failure.nodeIds.stream())
                        .distinct()
                        .count()
                > TOLERATED_FAILURE_COUNT;
    }

    private boolean isOutageOpen() {
        return !outages.isEmpty() && outages.getLast().endUs() == Interval.OPEN_US;
    }
}
