package dev.throng.world.home;

import dev.throng.protocol.game.Limits;
import dev.throng.protocol.game.Position;
import dev.throng.protocol.game.Roster;
import dev.throng.world.shard.Capacity;
import dev.throng.world.shard.Command;
import dev.throng.world.shard.NodeContext;
import dev.throng.world.shard.Reservation;
import dev.throng.world.shard.ReservationSender;
import dev.throng.world.shard.WorldMessage;
import dev.throng.world.shard.WorldMessage.AdmissionRequest;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Admits or refuses a group's logins in one decision, which makes one reservation for the whole roster. Every answer follows
 * from a committed verdict. A refusal covers each member's login that had started by then, however late it arrives.
 * A later login, or a refused member's next one, starts a new decision.
 *
 * <p>The unadmitted members of a group that is inside are decided in the same way, as one entry of their count. In a small group it
 * needs only the quota, since each of them then finds a region as a straggler. A large group could not gather without room on one node.
 */
final class GroupAdmissions {
    /** Shorter than the reservation, after which members are stragglers. */
    private static final long RESERVED_NS = TimeUnit.SECONDS.toNanos(2);

    /** A login that starts this soon after a refusal belongs to the refused attempt. It covers the transit of its age. */
    private static final long SAME_ATTEMPT_NS = TimeUnit.SECONDS.toNanos(1);

    /** A request that a partition held back understates its login's age, and a repeat corrects it within this time. */
    private static final long AGE_CORRECTION_NS = TimeUnit.MILLISECONDS.toNanos(300);

    private static final long VERDICT_LIFETIME_NS = TimeUnit.MILLISECONDS.toNanos(Limits.LOGOUT_TIMEOUT_MS);

    /** A queued group that no member has asked for within this time has left. */
    private static final long QUEUE_LEASE_NS = TimeUnit.SECONDS.toNanos(3);

    /** In centimetres. It is within the margin by which a region keeps avatars beyond its border. */
    private static final int MAX_RESERVATION_OFFSET = 100;

    /** The requests of one group that await a search for capacity, or the commit of a verdict. */
    private static final class Decision {
        final Map<Long, AdmissionRequest> requestsByAvatarId = new LinkedHashMap<>();
        final Set<GroupVerdicts.RefusedLogin> proposedRefusals = new HashSet<>();
        /** The members that need capacity. */
        final Roster entrants;
        /** Null if the committed refusal still covers the requests. */
        final @Nullable EntrySearch search;

        /** The size of the whole group once the entrants are admitted. */
        final int groupSize;

        final boolean quotaOnly;
        final long dueNs;

        long requestNs;
        boolean proposed;

        Decision(Roster entrants, int groupSize, boolean quotaOnly, @Nullable EntrySearch search, long dueNs) {
            this.groupSize = groupSize;
            this.dueNs = dueNs;
            this.entrants = entrants;
            this.quotaOnly = quotaOnly;
            this.search = search;
        }

        int getQueuePosition() {
            return search == null ? 0 : search.getQueuePosition();
        }
    }

    /** What this leader knows of a verdict: since when, and the region with the reservation, or 0. */
    private record Age(long startNs, int regionId) {}

    private final NodeContext context;
    private final HomeState state;
    private final EntrySearch.Services searchServices;
    private final Groups groups;
    private final GroupVerdicts verdicts;
    private final ReservationSender reservations;
    private final SessionQuota quota;
    private final ProposalQueue proposals;
    private final StepTimers timers = new StepTimers();
    private final Map<Long, Decision> decisions = new LinkedHashMap<>();

    /** Since when {@link #admitListedMembers} has awaited the quota for a party. */
    private final Map<Long, Long> waitStartNsByGroupId = new HashMap<>();

    /** The parties whose admission by {@link #admitListedMembers} awaits its commit. */
    private final Set<Long> proposedGroupIds = new HashSet<>();

    /** Oldest first. */
    private final LinkedHashMap<Long, Age> agesByGroupId = new LinkedHashMap<>();

    /** The admitted groups whose reservation may not have expired, oldest first. */
    private final LinkedHashMap<Long, Age> reservationAgesByGroupId = new LinkedHashMap<>();

    /** The groups with a decision or a reservation that the current entry has changed. */
    private final Set<Long> changedGroupIds = new LinkedHashSet<>();

    GroupAdmissions(HomeState state, EntrySearch.Services searchServices, ProposalQueue proposals) {
        this.searchServices = searchServices;
        this.context = searchServices.context();
        this.state = state;
        this.groups = state.getGroups();
        this.verdicts = state.getVerdicts();
        this.reservations = searchServices.reservations();
        this.quota = searchServices.quota();
        this.proposals = proposals;
        state.getActiveGroups().setChangeListener(groupId -> {
            if (decisions.containsKey(groupId) || reservationAgesByGroupId.containsKey(groupId)) {
                changedGroupIds.add(groupId);
            }
        });
        onRangeChanged();
    }

    void onRangeChanged() {
        decisions.keySet().removeIf(groupId -> !state.ownsId(groupId));
        verdicts.listGroupIds().forEach(groupId -> agesByGroupId.putIfAbsent(groupId, new Age(context.nanoTime(), 0)));
        agesByGroupId.keySet().removeIf(groupId -> !state.ownsId(groupId));
        reservationAgesByGroupId.keySet().removeIf(groupId -> !state.ownsId(groupId));
    }

    void onRequest(AdmissionRequest request) {
        long groupId = request.group().groupId();
        if (!state.ownsId(groupId) || tryAnswer(request) || awaitsFirstArrival(groupId)) {
            return;
        }
        boolean covered = isCoveredByRefusal(request);
        Decision decision = decisions.get(groupId);
        if (decision == null || (covered && !isDue(decision))) {
            decision = createDecision(request, covered);
            decisions.put(groupId, decision);
        }
        if (decision.search != null) {
            decision.search.backdateStart(TimeUnit.MILLISECONDS.toNanos(request.displacedMs()));
            if (request.priority()) {
                decision.search.grantPriority();
            }
        }
        // A retry that meets the extension of a refusal is repeated, and then starts a decision of its own.
        if (decision.search != null || covered) {
            decision.requestsByAvatarId.put(request.avatarId(), request);
            decision.requestNs = context.nanoTime();
            advance(decision);
        }
        if (decision.getQueuePosition() != 0) {
            context.sendToShard(new WorldMessage.AdmissionQueued(
                    request.sourceShardId(), request.avatarId(), request.sessionId(), decision.getQueuePosition()));
        }
    }

    void onAnswer(long groupId, int regionId, boolean granted) {
        if (decisions.get(groupId) instanceof Decision decision && decision.search != null) {
            decision.search.onAnswer(regionId, granted);
            advance(decision);
        }
    }

    void onCommitted() {
        for (long groupId : changedGroupIds) {
            releaseReservationIfUnused(groupId);
            if (decisions.get(groupId) instanceof Decision decision && decision.getQueuePosition() == 0) {
                answerRequests(decision);
            }
        }
        changedGroupIds.clear();
    }

    void onTick() {
        long nowNs = context.nanoTime();
        while (!reservationAgesByGroupId.isEmpty()
                && nowNs - reservationAgesByGroupId.firstEntry().getValue().startNs >= Reservation.GROUP_LIFETIME_NS) {
            reservationAgesByGroupId.pollFirstEntry();
        }
        forgetOldVerdicts();
        admitListedMembers();
        timers.takeDueKeys(nowNs).forEach(this::advanceDecision);
    }

    /** Advances the decision of {@code groupId}, if one is pending. */
    void advanceDecision(long groupId) {
        Decision decision = decisions.get(groupId);
        if (decision == null) {
            return;
        }
        if (decision.getQueuePosition() != 0 && context.nanoTime() - decision.requestNs >= QUEUE_LEASE_NS) {
            decisions.remove(groupId);
        } else {
            advance(decision);
        }
    }

    void close() {
        state.getActiveGroups().setChangeListener(_ -> {});
    }

    /**
     * Admits the unadmitted members of parties that are inside as soon as the cluster has room for them, so that they are stragglers
     * when they log in. A party with a refusal is skipped, since only a login's decision may replace that. Nobody waits for this
     * admission, so it waits for a complete count of the avatars.
     */
    private void admitListedMembers() {
        long nowNs = context.nanoTime();
        Map<Long, List<Long>> unadmittedIdsByGroupId = state.getActiveGroups().getUnadmittedIdsByGroupId();
        waitStartNsByGroupId.keySet().retainAll(unadmittedIdsByGroupId.keySet());
        unadmittedIdsByGroupId.forEach((groupId, avatarIds) -> {
            GroupVerdicts.Verdict verdict = verdicts.find(groupId);
            long startNs = Objects.requireNonNullElse(waitStartNsByGroupId.remove(groupId), nowNs);
            if (decisions.containsKey(groupId)
                    || proposedGroupIds.contains(groupId)
                    || (verdict != null && !verdict.isAdmission())
                    || !quota.isCountComplete(nowNs)
                    || !canGather(groupId)) {
                return;
            }
            long key = Reservation.getGroupKey(groupId);
            SessionQuota.Result result = quota.checkSessions(key, avatarIds.size(), startNs, nowNs);
            if (result == SessionQuota.Result.UNDECIDED) {
                waitStartNsByGroupId.put(groupId, startNs);
            } else if (result == SessionQuota.Result.GRANTED) {
                quota.reserveSessions(key, avatarIds.size(), nowNs);
                agesByGroupId.putLast(groupId, new Age(nowNs, 0));
                proposals.addCommand(new Command.AdmitGroup(new Roster(groupId, 0, avatarIds)));
                proposedGroupIds.add(groupId);
                proposals.runAfterCommit(() -> proposedGroupIds.remove(groupId));
            }
        });
    }

    private void forgetOldVerdicts() {
        while (!agesByGroupId.isEmpty()
                && context.nanoTime() - agesByGroupId.firstEntry().getValue().startNs >= VERDICT_LIFETIME_NS) {
            long groupId = agesByGroupId.firstEntry().getKey();
            if (decisions.containsKey(groupId)) {
                return;
            }
            agesByGroupId.remove(groupId);
            proposals.addCommand(new Command.ForgetVerdict(groupId));
        }
    }

    /** Frees the node's capacity and the quota of a group that has left before its reservation expired. */
    private void releaseReservationIfUnused(long groupId) {
        if (state.getActiveGroups().containsGroup(groupId)) {
            return;
        }
        Age age = reservationAgesByGroupId.remove(groupId);
        // A new decision has the same key, and replaces the reservation itself.
        if (age != null && !decisions.containsKey(groupId)) {
            reservations.release(age.regionId, Reservation.getGroupKey(groupId));
            quota.releaseSessions(Reservation.getGroupKey(groupId));
        }
    }

    /** Answers the requests that the committed state decides, and ends {@code decision} if those were all. */
    private void answerRequests(Decision decision) {
        decision.requestsByAvatarId.values().removeIf(this::tryAnswer);
        if (decision.requestsByAvatarId.isEmpty()) {
            decisions.remove(decision.entrants.groupId());
        }
    }

    private Decision createDecision(AdmissionRequest request, boolean covered) {
        long groupId = request.group().groupId();
        boolean inside = state.getActiveGroups().isActive(groupId);
        Roster entrants = inside
                ? new Roster(groupId, 0, groups.listUnadmittedIds(groupId))
                : Objects.requireNonNullElse(groups.findRoster(groupId), request.group());
        int groupSize = Objects.requireNonNullElse(groups.findRoster(groupId), request.group())
                .memberIds()
                .size();
        boolean large = isLarge(groupSize);
        if (covered) {
            return new Decision(entrants, groupSize, false, null, context.nanoTime());
        }
        var search = new EntrySearch(
                searchServices,
                Reservation.getGroupKey(groupId),
                large ? chooseReservationPoint(request.spawn(), groupId) : request.spawn(),
                entrants.memberIds().size(),
                Reservation.Kind.ENTRY,
                context.nanoTime() - TimeUnit.MILLISECONDS.toNanos(request.loginAgeMs()));
        return new Decision(
                entrants,
                groupSize,
                inside && !large,
                search,
                context.nanoTime() + (isFirstLoginSinceRefusal(request) ? AGE_CORRECTION_NS : 0));
    }

    private boolean isLarge(int groupSize) {
        return Capacity.isLargeGroup(groupSize, context.getCapacity());
    }

    /** Returns whether the group can get one owner without a reservation, for which a node would make room. */
    private boolean canGather(long groupId) {
        int groupSize = getRosterSize(groupId);
        return !isLarge(groupSize)
                || (context.getDirectory().listAvailableNodes().stream()
                                .anyMatch(node -> node.avatarCount() + groupSize
                                        <= node.descriptor().capacity())
                        && canPackGroup(groupId, groupSize));
    }

    /**
     * Returns whether every large group of this shard, with its absent members, still fits on one node if this one is admitted.
     * A reservation does not show that, since a node counts only the members that it owns.
     */
    private boolean canPackGroup(long groupId, int groupSize) {
        if (!isLarge(groupSize)) {
            return true;
        }
        Map<Long, Integer> sizesByGroupId = new HashMap<>();
        for (long otherId : state.getActiveGroups().listGroupIds()) {
            int unadmittedCount = proposedGroupIds.contains(otherId)
                    ? 0
                    : groups.listUnadmittedIds(otherId).size();
            sizesByGroupId.put(otherId, getRosterSize(otherId) - unadmittedCount);
        }
        decisions.forEach((otherId, decision) -> {
            if (decision.search != null && decision.search.getGrantedRegionId() != 0) {
                sizesByGroupId.put(otherId, decision.groupSize);
            }
        });
        sizesByGroupId.remove(groupId);
        return GroupPacking.canAddGroup(
                groupSize,
                sizesByGroupId.values().stream().filter(this::isLarge).toList(),
                context.getDirectory().listAvailableNodes().stream()
                        .map(node -> node.descriptor().capacity())
                        .toList());
    }

    private int getRosterSize(long groupId) {
        return Objects.requireNonNullElse(groups.findRoster(groupId), Roster.NONE)
                .memberIds()
                .size();
    }

    /** A large group may need a node of its own. It reserves beside {@code spawn}, since no cut separates it from strangers on that point. */
    private static Position chooseReservationPoint(Position spawn, long groupId) {
        int offset = 1 + Math.floorMod(groupId, MAX_RESERVATION_OFFSET);
        return new Position(spawn.x() + (spawn.x() < offset ? offset : -offset), spawn.y(), spawn.z());
    }

    /** Until then only the admission keeps the group inside, so no refusal of newly listed members may replace it. */
    private boolean awaitsFirstArrival(long groupId) {
        return verdicts.isAdmitted(groupId) && !groups.hasOnlineMember(groupId) && findReservedRegionId(groupId) != 0;
    }

    /** Returns the region that still holds the group's reservation, or 0. */
    private int findReservedRegionId(long groupId) {
        Age age = agesByGroupId.get(groupId);
        return age != null && context.nanoTime() - age.startNs < RESERVED_NS ? age.regionId : 0;
    }

    private boolean isDue(Decision decision) {
        return context.nanoTime() - decision.dueNs >= 0;
    }

    /** A new leader dates the refusal at its own start, so it errs towards keeping the group whole. */
    private boolean isCoveredByRefusal(AdmissionRequest request) {
        Age age = agesByGroupId.get(request.group().groupId());
        long loginStartNs = context.nanoTime() - TimeUnit.MILLISECONDS.toNanos(request.loginAgeMs());
        return isFirstLoginSinceRefusal(request) && age != null && loginStartNs - age.startNs < SAME_ATTEMPT_NS;
    }

    private boolean isFirstLoginSinceRefusal(AdmissionRequest request) {
        GroupVerdicts.Verdict verdict = verdicts.find(request.group().groupId());
        return verdict != null && !verdict.isAdmission() && verdict.findRefusedSessionId(request.avatarId()) == 0;
    }

    /** Answers if the committed state decides the request, and returns whether it did. */
    private boolean tryAnswer(AdmissionRequest request) {
        long groupId = request.group().groupId();
        Roster roster = groups.findRoster(groupId);
        GroupVerdicts.Verdict verdict = verdicts.find(groupId);
        boolean unadmitted = groups.listUnadmittedIds(groupId).contains(request.avatarId());
        if (!unadmitted && verdict != null && verdict.isAdmission()) {
            boolean member = roster != null && roster.memberIds().contains(request.avatarId());
            sendReply(request, true, roster, member ? findReservedRegionId(groupId) : 0);
        } else if (!unadmitted
                && roster != null
                && (!roster.memberIds().contains(request.avatarId()) || groups.hasOnlineMember(groupId))) {
            sendReply(request, true, roster, 0);
        } else if (verdict != null && verdict.findRefusedSessionId(request.avatarId()) == request.sessionId()) {
            sendReply(request, false, roster, 0);
        } else {
            return false;
        }
        return true;
    }

    private void advance(Decision decision) {
        long groupId = decision.entrants.groupId();
        if (!isDue(decision)) {
            timers.scheduleStep(groupId, decision.dueNs);
            return;
        }
        EntrySearch search = decision.search;
        boolean admitted = false;
        if (search != null) {
            admitted = search.advance(attempt -> {
                if (decision.quotaOnly) {
                    return attempt.acquireQuota();
                }
                attempt.advance(() -> canPackGroup(groupId, decision.groupSize));
                return attempt.getGrantedRegionId() != 0;
            });
            if (!admitted && !search.isRefused()) {
                timers.scheduleStep(groupId, search.getStepDueNs());
                return;
            }
        }
        int regionId = search == null ? 0 : search.getGrantedRegionId();
        boolean first = !decision.proposed;
        decision.proposed = true;
        if (first && (search != null || !agesByGroupId.containsKey(groupId))) {
            agesByGroupId.putLast(groupId, new Age(context.nanoTime(), regionId));
        }
        if (admitted) {
            if (first) {
                decision.requestsByAvatarId.values().stream()
                        .flatMap(request -> request.claims().stream())
                        .forEach(claim -> proposals.addCommand(new Command.UpdateParty(claim)));
                proposals.addCommand(new Command.AdmitGroup(decision.entrants));
                proposals.runAfterCommit(() -> finishAdmission(decision));
                if (regionId != 0) {
                    var age = new Age(context.nanoTime(), regionId);
                    proposals.runAfterCommit(() -> reservationAgesByGroupId.putLast(groupId, age));
                }
            }
            return;
        }
        for (AdmissionRequest request : decision.requestsByAvatarId.values()) {
            if (decision.proposedRefusals.add(
                    new GroupVerdicts.RefusedLogin(request.avatarId(), request.sessionId()))) {
                boolean newDecision = search != null && decision.proposedRefusals.size() == 1;
                proposals.addCommand(
                        new Command.RefuseGroup(groupId, request.avatarId(), request.sessionId(), newDecision));
            }
        }
    }

    /** A member that was listed during the decision gets no answer. Its request is repeated, and starts the next decision. */
    private void finishAdmission(Decision decision) {
        if (decisions.remove(decision.entrants.groupId(), decision)) {
            decision.requestsByAvatarId.values().forEach(this::tryAnswer);
        }
    }

    private void sendReply(AdmissionRequest request, boolean admitted, @Nullable Roster roster, int regionId) {
        context.sendToShard(new WorldMessage.AdmissionReply(
                request.sourceShardId(),
                state.getSettings().version(),
                request.avatarId(),
                request.sessionId(),
                admitted,
                roster == null ? Roster.NONE : groups.filterRoster(roster, request.avatarId()),
                regionId));
    }
}
