package dev.throng.loadtest.check;

import dev.throng.loadtest.check.Avatar.Route;
import dev.throng.loadtest.check.Fault.Effect;
import dev.throng.loadtest.history.Allowances;
import dev.throng.loadtest.history.RunPlan;
import dev.throng.protocol.game.Position;
import dev.throng.protocol.node.Rectangle;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Every reason for which the checker does not judge a wait, or extends its deadline: an untimed run, a
 * deliberate absence, a failure, a zone loss and a mass failure. loadtest/README.md lists them, and {@code DeadlineExemptionsTest} has a violation
 * just outside each. An exemption covers a bounded interval, and the rest of a wait that outlasts it is judged.
 */
final class DeadlineExemptions {
    /** How long a failure hits an avatar, and by how much it extends the deadline of an answer. */
    static final long RECOVERY_US = 2_000_000;

    /** Every deadline holds again this long after the cause of an overload or a mass failure has ended (P6). */
    static final long SETTLING_US = 10_000_000;

    private static final long SLOW_RECOVERY_US = 5_000_000;

    /** How long a zone loss hits every avatar. */
    static final long ZONE_RECOVERY_US = 5_000_000;

    /** The latency goal holds again this long after a zone loss has started. */
    private static final long ZONE_SETTLING_US = 30_000_000;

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

    private final MassFailures massFailures;

    DeadlineExemptions(
            RunPlan plan,
            AvatarRegistry avatars,
            PositionHistory positions,
            ZoneMap zones,
            LongSupplier scenarioEndUs) {
        massFailures = new MassFailures(zones, plan.timingChecked());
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
        massFailures.onFailureStarted(fault);
    }

    void onFaultEnded(Fault fault) {
        massFailures.onFailureEnded(fault);
    }

    boolean isMassFailure(Interval interval) {
        return interval.overlapsAny(massFailures.getIntervals());
    }

    /** Returns whether a mass failure suspends the deadlines that may depend on any shard. */
    boolean isSuspended(Interval interval) {
        return interval.overlapsAny(massFailures.getSuspensions());
    }

    /** Returns false if no failure can have hit or interrupted any avatar during {@code interval}. */
    boolean isNearFailure(Interval interval) {
        for (Fault failure : failures) {
            if (interval.endUs() >= failure.startUs && interval.startUs() <= failure.endUs + SETTLING_US) {
                return true;
            }
        }
        return false;
    }

    boolean isZoneSettling(Interval interval) {
        for (Fault failure : failures) {
            if (failure.zoneLoss
                    && interval.endUs() >= failure.startUs
                    && interval.startUs() < failure.startUs + ZONE_SETTLING_US) {
                return true;
            }
        }
        return false;
    }

    /** Returns the part of {@code wait} that is measured: the longest one in which no mass failure interrupted either avatar. */
    @Nullable
    Interval removeInterruptions(Interval wait, Avatar observer, Avatar subject) {
        return !isMassFailure(wait)
                ? wait
                : wait.findLongestPartOutside(
                        streamInterruptions(wait, observer, subject).toList());
    }

    /** Returns the failure in a mass failure that last started before it interrupted {@code avatar} during {@code wait}. */
    @Nullable
    Fault findInterruptingFailure(Avatar avatar, Interval wait) {
        return !isMassFailure(wait)
                ? null
                : streamInterruptions(wait, avatar)
                        .filter(wait::overlaps)
                        .min(Comparator.comparingLong(Interval::startUs))
                        .flatMap(interruption -> failures.reversed().stream()
                                .filter(failure -> failure.startUs <= interruption.startUs() + Run.SECOND_US)
                                .findFirst())
                        .orElse(null);
    }

    /** The frames that would resume a view can be lost with a region next to the avatar, or with the owner of a member. */
    boolean isResetExempt(Avatar avatar, long resetUs) {
        Interval reset = Interval.at(resetUs);
        return isSuspended(reset) || findInterruptingFailure(avatar, reset) != null;
    }

    /** Returns whether views of and by {@code avatar} that take all of {@code interval} to establish are required at its end. */
    boolean isViewTimed(Avatar avatar, Interval interval) {
        return plan.timingChecked()
                && startsInScenario(interval)
                && !isHit(avatar, interval)
                && findInterruptingFailure(avatar, interval) == null;
    }

    boolean startsInScenario(Interval wait) {
        return wait.startUs() < scenarioEndUs.getAsLong();
    }

    /** Returns whether a state that takes all of {@code interval} to establish is required at its end. */
    boolean isTimed(Interval interval) {
        return plan.timingChecked() && startsInScenario(interval) && !isSuspended(interval);
    }

    /** Judges the longest part of a wait for a periodic update in which no failure hit either avatar. */
    boolean isUpdateOverdue(Interval wait, long limitUs, Avatar observer, @Nullable Avatar subject) {
        Stream<Hit> hits = Stream.concat(findHits(observer, wait).stream(), findHits(subject, wait).stream());
        Stream<Interval> affecting = streamInterruptions(wait, observer, subject == null ? observer : subject);
        return isOverdue(wait, limitUs, Stream.concat(affecting, hits.map(Hit::interval)), _ -> false);
    }

    /** Judges a wait of {@code observer} in which only the servers of {@code actor} and {@code target} take part. */
    boolean isActionOverdue(Interval wait, long limitUs, Avatar actor, Avatar target, Avatar observer) {
        return isOverdue(
                wait,
                limitUs,
                Stream.concat(
                        streamInterruptions(wait, actor, target, observer),
                        Stream.of(actor, observer).flatMap(DeadlineExemptions::streamAbsences)),
                part -> isHit(actor, part) || isHit(target, part));
    }

    /** Judges a teleport to {@code destination}, or a pickup or drop if that is null. */
    boolean isPlacementOverdue(Interval wait, long limitUs, Avatar actor, @Nullable Position destination) {
        return isOverdue(
                wait,
                limitUs,
                Stream.concat(massFailures.getSuspensions().stream(), streamAbsences(actor)),
                part -> isPlacementHit(actor, destination, part));
    }

    /** Judges an action on an avatar that is offline or no bot's, whose home shard or owner clients cannot know. */
    boolean isRequestOverdue(Interval wait, long limitUs, Avatar actor) {
        return isOverdue(
                wait,
                limitUs,
                Stream.concat(massFailures.getSuspensions().stream(), streamAbsences(actor)),
                part -> isHit(actor, part) || isNodeRecovering(part));
    }

    /** Judges a login, of which neither the gateway nor the home shard is known. */
    boolean isLoginOverdue(Interval wait, long limitUs) {
        return isOverdue(
                wait,
                limitUs,
                massFailures.getSuspensions().stream(),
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
    boolean isGatheringExempt(Avatar anchor, Avatar member, Interval interval) {
        return isSuspended(interval)
                || (plan.timingChecked() ? isHit(anchor, interval) || isHit(member, interval) : isFailing(interval));
    }

    /** Returns whether a teleport that is no new entry may be refused, since its destination may have been lost. */
    boolean isRefusalExempt(Avatar actor, Position destination, Interval wait) {
        return isSuspended(wait)
                || (plan.timingChecked()
                        ? isNodeRecovering(wait) && isPlacementHit(actor, destination, wait)
                        : isFailing(wait));
    }

    /**
     * Returns whether the stale marks of {@code observer} do not count. A stopped server can cause none once its clients have
     * recovered, and no server any for a client that it does not serve and whose first tier it cannot own.
     */
    boolean isStaleMarkExempt(Avatar observer, Interval interval) {
        return isSuspended(interval)
                || isZoneSettling(interval)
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
    boolean isReportExempt(int nodeId, Interval interval) {
        return isNodeUnavailable(nodeId, addReportMemory(interval));
    }

    boolean isCapacityExempt(int serverId, long refusedUs) {
        var interval = new Interval(refusedUs - MAX_PENDING_US, refusedUs);
        return failures.stream()
                .anyMatch(failure ->
                        getUnavailableInterval(failure).overlaps(interval) && failure.serverIds.contains(serverId));
    }

    /** A region that loses a follower waits for its commit, which is recovery and not a move. */
    boolean isOverrunExempt(int nodeId, Interval interval) {
        return isRecovering(
                interval, failure -> !failure.nodeIds.isEmpty() && !failure.unrelatedNodeIds.contains(nodeId));
    }

    /** The skew of a slow node also shows in the reports of its neighbours, until its regions have left it. */
    boolean isSkewExempt(List<Rectangle> area, Interval interval) {
        return isRecovering(
                addReportMemory(interval),
                failure -> failure.effect == Effect.SLOWED
                        && failure.areas.stream()
                                .anyMatch(slow ->
                                        area.stream().anyMatch(slow.expand(ViewCheck.VIEW_RADIUS)::intersects)));
    }

    /** Returns whether repartition moves may be due to a node that has just failed or returned. */
    boolean isRepartitionExempt(Interval interval) {
        return isSuspended(interval)
                || failures.stream()
                        .filter(failure -> !failure.nodeIds.isEmpty())
                        .flatMap(failure -> Stream.of(failure.startUs, failure.endUs))
                        .anyMatch(timeUs ->
                                Interval.at(timeUs).extendBy(SETTLING_US).overlaps(interval));
    }

    /** Judges the longest non-exempt part of {@code wait}. A {@code hit} before its deadline extends that by 2 s, and a zone loss by 5 s. */
    private boolean isOverdue(Interval wait, long limitUs, Stream<Interval> exempt, Predicate<Interval> hit) {
        if (!plan.timingChecked() || wait.getDurationUs() <= limitUs || !startsInScenario(wait)) {
            return false;
        }
        Interval part = wait.findLongestPartOutside(exempt.toList());
        if (part == null) {
            return false;
        }
        Interval allowed = Interval.at(part.startUs()).extendBy(limitUs);
        long extensionUs = isRecovering(allowed, failure -> failure.zoneLoss)
                ? ZONE_RECOVERY_US
                : hit.test(allowed) ? RECOVERY_US : 0;
        return part.getDurationUs() > limitUs + extensionUs;
    }

    /**
     * Returns the intervals in which a mass failure that overlaps {@code wait} interrupted one of {@code participants}. That
     * takes a cause, {@link #isAffected}. Beyond the failover it also takes evidence: a stall that the avatar's own client saw.
     */
    private Stream<Interval> streamInterruptions(Interval wait, Avatar... participants) {
        return massFailures.getIntervals().stream()
                .filter(wait::overlaps)
                .flatMap(massFailure -> Arrays.stream(participants)
                        .filter(avatar -> isAffected(avatar, massFailure, wait))
                        .flatMap(avatar -> Stream.concat(
                                failures.stream().map(DeadlineExemptions::getRecoveryInterval),
                                avatar.stalls.stream().map(stall -> stall.extendBy(SETTLING_US))))
                        .filter(massFailure::overlaps)
                        .map(massFailure::intersect));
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

    /** A mass failure affects an avatar that lost its gateway, or that is in or next to a region that lost its leader or quorum. */
    private boolean isAffected(Avatar avatar, Interval massFailure, Interval wait) {
        List<Integer> regionIds =
                List.of(avatar.findRegionId(wait.startUs()), avatar.findRegionId(wait.endUs() + Run.SECOND_US));
        return failures.stream()
                .filter(failure ->
                        failure.startUs <= wait.endUs() && failure.getInterval().overlaps(massFailure))
                .anyMatch(failure ->
                        avatar.wasServedBy(failure.serverIds, new Interval(massFailure.startUs(), wait.endUs()))
                                || (failure.startUs >= massFailure.startUs()
                                        && (!failure.intactRegionIds.containsAll(regionIds)
                                                || isNear(
                                                        failure.impairedAreas,
                                                        avatar,
                                                        ViewCheck.VIEW_RADIUS,
                                                        Interval.at(wait.startUs())))));
    }

    boolean isGatewayLost(Avatar avatar, Interval interval) {
        return failures.stream()
                .anyMatch(failure -> failure.isStopOrIsolation()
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

    /** A failure hits the avatars whose owner or gateway it affects, and those on their way to one of its regions. A zone loss hits all. */
    private static boolean isHitAtStart(Fault failure, List<Route> routes) {
        if (failure.zoneLoss) {
            return true;
        }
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
        return Interval.at(failure.startUs)
                .extendBy(
                        failure.zoneLoss
                                ? ZONE_RECOVERY_US
                                : failure.effect == Effect.SLOWED ? SLOW_RECOVERY_US : RECOVERY_US);
    }

    /** A restarted node must catch up before it votes. The ends of a cut link are healthy once they have a relay. */
    private static Interval getUnavailableInterval(Fault failure) {
        return switch (failure.effect) {
            case KILLED -> failure.getInterval().extendBy(SETTLING_US);
            case LINK_CUT -> getRecoveryInterval(failure);
            default -> failure.getInterval().extendBy(RECOVERY_US);
        };
    }
}
