package dev.throng.loadtest.check;

import dev.throng.client.ClientListener.CloseReason;
import dev.throng.loadtest.check.Avatar.Login;
import dev.throng.loadtest.history.HistoryRecord;
import dev.throng.loadtest.history.HistoryRecord.ActionAnswered;
import dev.throng.loadtest.history.HistoryRecord.ActionSent;
import dev.throng.loadtest.history.HistoryRecord.SessionEnded;
import dev.throng.loadtest.history.Promise;
import dev.throng.protocol.game.Action;
import dev.throng.protocol.game.ActionStatus;
import dev.throng.protocol.game.Limits;
import dev.throng.protocol.game.Position;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.HdrHistogram.Histogram;
import org.jspecify.annotations.Nullable;

/** Checks logins and teleports: answered in time, refused only whole and for lack of capacity, and no eviction (P6). */
final class AdmissionCheck implements Check {
    private static final long MAX_FIRST_ANSWER_US = 1_000_000;
    private static final long MAX_FINAL_ANSWER_US = 5_000_000;
    private static final double MIN_FILLED_FRACTION = 0.7;

    /** A group above this fraction of a node's capacity is large. */
    private static final double LARGE_GROUP_FRACTION = 0.25;

    /** How often the large groups are packed during a refused login. */
    private static final long PACKING_INTERVAL_US = 100_000;

    private static final long MAX_FAILOVER_US = 2_000_000;

    /** A teleport no longer than this moves about inside a hotspot: 500 m, less a walk while it is pending. */
    private static final int MAX_LOCAL_MOVE = 45_000;

    /** A login or teleport without a final answer. */
    private static final class Request {
        final Avatar avatar;
        final long dueUs;
        final @Nullable Position destination;
        long pendingUs = Avatar.NEVER;

        Request(Avatar avatar, long dueUs, @Nullable Position destination) {
            this.avatar = avatar;
            this.dueUs = dueUs;
            this.destination = destination;
        }

        @Override
        public String toString() {
            return "the %s of avatar %d".formatted(destination == null ? "login" : "teleport", avatar.id);
        }
    }

    private final Run run;
    private final Map<Long, Request> logins = new HashMap<>();
    private final Map<ActionKey, Request> teleports = new LinkedHashMap<>();
    private final Set<Login> queuedLogins = new LinkedHashSet<>();
    private final PartyRegistry parties;
    private final Map<Long, Long> partyRefusedUs = new HashMap<>();
    private final Histogram loginUs = new Histogram(3);
    private final Histogram teleportUs = new Histogram(3);
    private long nextAdmissionUs;

    AdmissionCheck(Run run) {
        this.run = run;
        this.parties = new PartyRegistry(run.avatars);
    }

    Report.Distribution getLoginDistribution() {
        return WindowedLatency.toDistribution(loginUs);
    }

    Report.Distribution getTeleportDistribution() {
        return WindowedLatency.toDistribution(teleportUs);
    }

    @Override
    public void onEntry(Entry entry) {
        long timeUs = entry.timeUs();
        if (timeUs >= nextAdmissionUs) {
            nextAdmissionUs = timeUs + Run.SECOND_US;
            admitAddedMembers(timeUs);
            checkQueuedGroups(timeUs);
        }
        switch (entry.record()) {
            case HistoryRecord.LoginStarted started -> {
                Login login = run.avatars.getLogin(entry, started.sessionId());
                logins.put(entry.toSessionKey(started.sessionId()), new Request(login.avatar, login.dueUs, null));
                parties.onLoginStarted(login, started.identity().party().memberIds());
            }
            case HistoryRecord.LoginPending pending ->
                markPending(logins.get(entry.toSessionKey(pending.sessionId())), timeUs);
            case HistoryRecord.LoginQueued queued -> onLoginQueued(entry, queued.sessionId());
            case HistoryRecord.LoggedIn loggedIn -> {
                queuedLogins.remove(run.avatars.getLogin(entry, loggedIn.sessionId()));
                checkAnswerTime(logins.remove(entry.toSessionKey(loggedIn.sessionId())), timeUs);
            }
            case SessionEnded ended -> onSessionEnded(entry, ended);
            case ActionSent sent
            when sent.action() instanceof Action.Teleport teleport -> {
                var request = new Request(
                        run.avatars.get(sent.avatarId()), entry.toRunTimeUs(sent.dueUs()), teleport.destination());

                teleports.put(new ActionKey(sent.avatarId(), sent.sequence()), request);
            }
            case ActionAnswered answer
            when answer.action() instanceof Action.Teleport teleport ->
                onTeleportAnswered(answer, teleport.destination(), timeUs);
            default -> {}
        }
    }

    /** A refusal suspends the admission of added members for 60 s, and a large party awaits a node with room for all of it. */
    private void admitAddedMembers(long timeUs) {
        Interval interval = Interval.at(timeUs);
        parties.admitAddedMembers(partyId -> {
            long freeCount = run.faults.findAvailableCapacity(timeUs) - (long) findPeakAvatarCount(interval);
            return !hasRecentRefusal(partyId, timeUs)
                    && freeCount
                            >= parties.getMemberIds(partyId).size()
                                    * (long) run.faults
                                            .listAvailableCapacities(timeUs)
                                            .size()
                    && hasRoomForLogin(partyId, interval);
        });
    }

    private boolean hasRecentRefusal(long partyId, long timeUs) {
        return partyRefusedUs.getOrDefault(partyId, Long.MIN_VALUE) >= timeUs - Limits.LOGOUT_TIMEOUT_MS * 1000L;
    }

    private void onTeleportAnswered(ActionAnswered answer, Position destination, long timeUs) {
        var key = new ActionKey(answer.avatarId(), answer.sequence());
        if (answer.status() == ActionStatus.PENDING) {
            markPending(teleports.get(key), timeUs);
            return;
        }
        Request request = teleports.remove(key);
        checkAnswerTime(request, timeUs);
        if (request != null && answer.status() == ActionStatus.REFUSED) {
            AvatarRegistry.Group group = run.avatars.findGroup(request.avatar.groupId);
            boolean hasRoom = hasRoom(
                    group == null ? 1 : group.members.size(),
                    run.faults.findAvailableCapacity(timeUs),
                    new Interval(request.dueUs, timeUs));
            onGroupRefused(request, hasRoom, timeUs);
            String exemption =
                    run.exemptions.isRefusalExempt(request.avatar, destination, new Interval(request.dueUs, timeUs))
                            ? null
                            : findExemption(request, destination, timeUs);
            if (exemption != null) {
                run.findings.reportSafety(Promise.P6, timeUs, "%s was refused although %s", request, exemption);
            }
        }
    }

    /** The first position is a refusal, and is judged as one. The wait that follows has no deadline, but the group must enter together. */
    private void onLoginQueued(Entry entry, int sessionId) {
        Login login = run.avatars.getLogin(entry, sessionId);
        Request request = logins.remove(entry.toSessionKey(sessionId));
        if (request != null) {
            queuedLogins.add(login);
            checkAnswerTime(request, entry.timeUs());
            checkRefusalCause(request, login, entry.timeUs());
        }
        checkWholeGroup(login, entry.timeUs(), entry.timeUs() - MAX_FINAL_ANSWER_US);
    }

    /** A client reports only changes of its position, so a member that its group has left in the queue may add no record. */
    private void checkQueuedGroups(long timeUs) {
        var wait = new Interval(timeUs - MAX_FINAL_ANSWER_US, timeUs);
        if (!run.exemptions.isFailing(wait)) {
            queuedLogins.forEach(login -> checkWholeGroup(login, timeUs, wait.startUs()));
        }
    }

    private void onSessionEnded(Entry entry, SessionEnded ended) {
        long timeUs = entry.timeUs();
        Login login = run.avatars.getLogin(entry, ended.sessionId());
        Request request = logins.remove(entry.toSessionKey(ended.sessionId()));
        if (request != null && ended.reason() == CloseReason.REFUSED) {
            checkAnswerTime(request, timeUs);
            checkRefusalCause(request, login, timeUs);
            checkWholeGroup(login, timeUs, Avatar.NEVER);
        } else if (queuedLogins.remove(login) && ended.reason() == CloseReason.REFUSED) {
            checkWholeGroup(login, timeUs, Avatar.NEVER);
        } else if (!isExpectedEnd(login, ended, timeUs)) {
            run.findings.reportSafety(
                    Promise.P6,
                    timeUs,
                    "the server ended the session of avatar %d as %s: %s",
                    login.avatar.id,
                    ended.reason(),
                    ended.detail());
        } else if (ended.reason() == CloseReason.FENCED) {
            checkAnswerTime(request, timeUs);
        } else if (request != null && timeUs - request.dueUs > MAX_FINAL_ANSWER_US + run.getRoundTripUs()) {
            run.findings.reportTiming(
                    Promise.P6, timeUs, "%s had no final answer after %d ms", request, (timeUs - request.dueUs) / 1000);
        }
    }

    private boolean isExpectedEnd(Login login, SessionEnded ended, long timeUs) {
        long timeoutUs = Limits.LOGOUT_TIMEOUT_MS * 1000L;
        long expiredBeforeUs = timeUs - timeoutUs + Run.SECOND_US;
        return switch (ended.reason()) {
            case CLOSED_BY_APPLICATION -> true;
            case LOGGED_OUT -> ended.logoutRequested();
            case FENCED -> findPossibleSuccessors(login, timeUs).findAny().isPresent();
            // A client that was cut off may learn of another login only after that session's logout or expiry.
            case EXPIRED ->
                ended.logoutRequested()
                        || findPossibleSuccessors(login, timeUs)
                                .anyMatch(other -> other.loggedInUs != Avatar.NEVER
                                        && (other.logoutSentUs <= timeUs
                                                || Math.max(other.dueUs, other.currentUs) < expiredBeforeUs));
            case REFUSED, UNAUTHORIZED, PROTOCOL_ERROR, KICKED, BANNED -> false;
        };
    }

    /** Returns the avatar's other logins that can have been applied after {@code login} and by {@code timeUs}. */
    private static Stream<Login> findPossibleSuccessors(Login login, long timeUs) {
        return login.avatar.logins.stream()
                .filter(other -> other != login
                        && other.dueUs <= timeUs
                        && other.loggedInUs > login.dueUs
                        && other.endedUs >= login.dueUs);
    }

    private void checkRefusalCause(Request request, Login login, long timeUs) {
        Long previousUs = login.partyId == 0 ? null : partyRefusedUs.put(login.partyId, timeUs);
        if (previousUs == null || previousUs < login.dueUs - Run.SECOND_US) {
            onGroupRefused(request, hasRoomForLogin(login.partyId, new Interval(request.dueUs, timeUs)), timeUs);
        }
    }

    /** Reports a member of the refused login's group that is inside, and was admitted before {@code admittedBeforeUs}. */
    private void checkWholeGroup(Login login, long timeUs, long admittedBeforeUs) {
        if (parties.isUnadmitted(login.partyId, login.avatar.id, timeUs)) {
            return;
        }
        for (long memberId : parties.getMemberIds(login.partyId)) {
            Avatar member = run.avatars.find(memberId);
            if (member != null
                    && member != login.avatar
                    && member.logins.stream()
                            .anyMatch(other -> other.loggedInUs < admittedBeforeUs
                                    && other.dueUs <= timeUs
                                    && other.endedUs > timeUs)) {
                run.findings.reportSafety(
                        Promise.P6,
                        timeUs,
                        "the login of avatar %d was refused, but avatar %d of its group %d was admitted",
                        login.avatar.id,
                        memberId,
                        login.partyId);
                return;
            }
        }
    }

    private void onGroupRefused(Request request, boolean hasRoom, long timeUs) {
        run.series.add(Metric.REFUSED_GROUPS, timeUs, 1);
        if (hasRoom) {
            run.findings.reportTiming(
                    Promise.P6,
                    timeUs,
                    "%s was refused with only %.0f avatars online and a capacity of %d",
                    request,
                    findPeakAvatarCount(new Interval(request.dueUs, timeUs)),
                    request.destination == null ? findLoginCapacity(timeUs) : run.faults.findAvailableCapacity(timeUs));
        }
    }

    /** A login competes with the absent members of other groups. Those that the peak of avatars may include are not counted again. */
    private boolean hasRoomForLogin(long partyId, Interval wait) {
        long timeUs = wait.endUs();
        long capacity = findLoginCapacity(timeUs);
        int entrantCount = Math.max(1, parties.countOfflineMembers(partyId, Interval.at(timeUs)));
        // The count of absent members reads every group, so it comes last.
        return hasRoom(entrantCount, capacity, wait)
                && hasRoom(
                        entrantCount
                                + parties.countAbsentMembers(
                                        partyId,
                                        timeUs,
                                        toPeakWindow(wait),
                                        otherId -> hasRecentRefusal(otherId, timeUs)),
                        capacity,
                        wait)
                && hasNodeForParty(partyId, wait);
    }

    /** Returns whether the party is small, or the other large groups leave one node for it at all times of {@code wait}. */
    private boolean hasNodeForParty(long partyId, Interval wait) {
        List<Integer> capacities = run.faults.listAvailableCapacities(wait.endUs());
        double maxSmallSize = capacities.stream().min(Integer::compare).orElse(0) * LARGE_GROUP_FRACTION;
        int partySize = parties.getMemberIds(partyId).size();
        if (partySize <= maxSmallSize) {
            return true;
        }
        for (long timeUs = wait.endUs(); timeUs >= wait.startUs(); timeUs -= PACKING_INTERVAL_US) {
            // A home shard learns of a logout later than the client does.
            var concurrent = new Interval(timeUs - findLogoutDelayUs(timeUs), timeUs);
            List<Integer> otherSizes = parties.listGroupSizes(partyId, toPeakWindow(wait), concurrent).stream()
                    .filter(size -> size > maxSmallSize)
                    .toList();
            if (!GroupPlacement.hasNode(partySize, otherSizes, capacities)) {
                return false;
            }
        }
        return true;
    }

    private long findLogoutDelayUs(long timeUs) {
        boolean failover = run.exemptions.isFailing(Interval.at(timeUs));
        return failover ? MAX_FAILOVER_US : PartyRegistry.MAX_REPORT_DELAY_US;
    }

    /** Returns whether {@code count} more avatars certainly fit in {@code capacity} during {@code wait}. */
    private boolean hasRoom(int count, long capacity, Interval wait) {
        return findPeakAvatarCount(wait) + count < MIN_FILLED_FRACTION * capacity
                && run.plan.timingChecked()
                && !run.exemptions.isSuspended(wait);
    }

    private long findLoginCapacity(long timeUs) {
        return Math.min(run.faults.findAvailableCapacity(timeUs), run.faults.findSessionLimit(timeUs));
    }

    private double findPeakAvatarCount(Interval wait) {
        Interval window = toPeakWindow(wait);
        return run.series.findMax(Metric.AVATARS, Run.toSecond(window.startUs()), Run.toSecond(window.endUs()));
    }

    /** Avatars that land within the next seconds held reservations, so the peak around the refusal counts. */
    private static Interval toPeakWindow(Interval wait) {
        return new Interval(
                (Run.toSecond(wait.startUs()) - 1) * Run.SECOND_US,
                (Run.toSecond(wait.endUs()) + 7) * Run.SECOND_US - 1);
    }

    /** Returns why a teleport is not a new entry, if it is not. */
    private @Nullable String findExemption(Request request, Position destination, long answeredUs) {
        if (stayedNear(request.avatar, destination, MAX_LOCAL_MOVE, request.dueUs, answeredUs)) {
            return "it moves at most 450 m";
        }
        AvatarRegistry.Group group = run.avatars.findGroup(request.avatar.groupId);
        long earlierUs = request.dueUs - Run.SECOND_US;
        boolean straggler = group != null
                && group.changedUs < earlierUs - HistoryRecord.Activity.SLOT_US
                && group.members.stream()
                        .anyMatch(
                                member -> stayedNear(member, destination, Limits.GROUP_RADIUS, earlierUs, answeredUs));
        return straggler ? "its group is at the destination" : null;
    }

    /** Returns whether {@code avatar} was near {@code point} at {@code startUs}, and no teleport moved it by {@code endUs}. */
    private boolean stayedNear(Avatar avatar, Position point, int distance, long startUs, long endUs) {
        Snapshot snapshot = run.positions.getSnapshot(Snapshot.toSlot(startUs));
        return snapshot.isCurrent(avatar)
                && snapshot.getDistance(avatar, point.x(), point.y()) <= distance
                && !avatar.wasTeleported(snapshot.getTimeUs(), endUs + ViewCheck.MAX_LEAD_US)
                && avatar.wasOnline(snapshot.getTimeUs(), endUs);
    }

    private static void markPending(@Nullable Request request, long timeUs) {
        if (request != null) {
            request.pendingUs = Math.min(request.pendingUs, timeUs);
        }
    }

    private void checkAnswerTime(@Nullable Request request, long timeUs) {
        if (request == null) {
            return;
        }
        long finalUs = Math.max(0, timeUs - request.dueUs);
        long firstUs = Math.min(request.pendingUs, timeUs) - request.dueUs;
        boolean login = request.destination == null;
        if (login || !run.exemptions.isAbsent(request.avatar, new Interval(request.dueUs, timeUs))) {
            (login ? loginUs : teleportUs).recordValue(finalUs);
        }
        if (isOverdue(request, firstUs, MAX_FIRST_ANSWER_US) || isOverdue(request, finalUs, MAX_FINAL_ANSWER_US)) {
            run.findings.reportTiming(
                    Promise.P6,
                    timeUs,
                    "%s got its first answer after %d ms and its final one after %d ms; the limits are 1 s and 5 s",
                    request,
                    firstUs / 1000,
                    finalUs / 1000);
        }
    }

    private boolean isOverdue(Request request, long waitUs, long limitUs) {
        Interval wait = Interval.at(request.dueUs).extendBy(waitUs);
        long allowedUs = limitUs + run.getRoundTripUs();
        return request.destination == null
                ? run.exemptions.isLoginOverdue(wait, allowedUs)
                : run.exemptions.isPlacementOverdue(wait, allowedUs, request.avatar, request.destination);
    }
}
