package dev.throng.loadtest.check;

import dev.throng.loadtest.check.Avatar.Login;
import dev.throng.protocol.game.Limits;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.LongPredicate;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** The parties as their latest logins list them, with their absent members and the members that were added without an admission. */
final class PartyRegistry {
    /** Without a failure, a group's home shard and its clients learn of a join or a logout within this time of each other. */
    static final long MAX_REPORT_DELAY_US = 500_000;

    private final AvatarRegistry avatars;
    private final Map<Long, List<Long>> memberIdsByPartyId = new HashMap<>();

    /** For each party, every member that a login has listed since it came inside. A history does not show which token is the newest. */
    private final Map<Long, Set<Long>> listedIdsByPartyId = new HashMap<>();

    /** For each party, when each added member was listed. */
    private final Map<Long, Map<Long, Long>> addedUsByPartyId = new HashMap<>();

    PartyRegistry(AvatarRegistry avatars) {
        this.avatars = avatars;
    }

    List<Long> getMemberIds(long partyId) {
        return memberIdsByPartyId.getOrDefault(partyId, List.of());
    }

    /** Offline members are added if a token lengthens the list of a party that is inside, or if an online avatar brings their party inside. */
    void onLoginStarted(Login login, List<Long> memberIds) {
        long partyId = login.partyId;
        if (partyId == 0) {
            return;
        }
        Set<Long> previousIds = listedIdsByPartyId.computeIfAbsent(partyId, _ -> new HashSet<>());
        memberIdsByPartyId.put(partyId, memberIds);
        boolean inside = previousIds.stream()
                .anyMatch(id -> hasSession(id, other -> other.partyId == partyId && isOpenAtStartOf(other, login)));
        if (!inside) {
            addedUsByPartyId.remove(partyId);
            previousIds.clear();
        }
        if (inside || login.avatar.wasOnline(login.dueUs, login.dueUs)) {
            memberIds.stream()
                    .filter(id -> !previousIds.contains(id) && !hasSession(id, other -> isOpenAtStartOf(other, login)))
                    .forEach(id -> addedUsByPartyId
                            .computeIfAbsent(partyId, _ -> new HashMap<>())
                            .put(id, login.dueUs));
        }
        previousIds.addAll(memberIds);
    }

    /** Treats the added members of each party that {@code mustBeAdmitted} as stragglers from now on. */
    void admitAddedMembers(LongPredicate mustBeAdmitted) {
        addedUsByPartyId.keySet().removeIf(mustBeAdmitted::test);
    }

    /** Returns whether {@code avatarId} is an added member, and no login that started by {@code timeUs} shows its admission. */
    boolean isUnadmitted(long partyId, long avatarId, long timeUs) {
        Map<Long, Long> addedUsById = addedUsByPartyId.getOrDefault(partyId, Map.of());
        Long addedUs = addedUsById.get(avatarId);
        return addedUs != null
                && addedUsById.entrySet().stream()
                        .noneMatch(member -> member.getValue() >= addedUs
                                && hasSession(
                                        member.getKey(),
                                        other -> other.partyId == partyId
                                                && other.dueUs >= member.getValue()
                                                && other.dueUs <= timeUs));
    }

    /** Returns the members of {@code partyId} that have no session in {@code interval}. */
    int countOfflineMembers(long partyId, Interval interval) {
        return (int) getMemberIds(partyId).stream()
                .filter(id -> isOffline(id, interval))
                .count();
    }

    /**
     * Returns the avatars that have no session in {@code interval}, and belong to a group other than {@code excludedPartyId} that is online at
     * {@code timeUs}. The added members of a party that {@code isRefused} hold no capacity.
     */
    int countAbsentMembers(long excludedPartyId, long timeUs, Interval interval, LongPredicate isRefused) {
        return (int) streamOnlineGroups(excludedPartyId, Interval.at(timeUs))
                .flatMap(group -> {
                    long groupId = group.members.getFirst().groupId;
                    return streamMemberIds(group)
                            .filter(id -> !(isRefused.test(groupId) && isUnadmitted(groupId, id, timeUs)));
                })
                .filter(id -> isOffline(id, interval))
                .distinct()
                .count();
    }

    /**
     * Returns the sizes, with absent members, of the groups other than {@code excludedPartyId} that are online in {@code onlineInterval}
     * and can have been inside in {@code insideInterval}.
     */
    List<Integer> listGroupSizes(long excludedPartyId, Interval onlineInterval, Interval insideInterval) {
        return streamOnlineGroups(excludedPartyId, onlineInterval)
                .filter(group -> canBeInside(group, insideInterval))
                .map(group -> (int) streamMemberIds(group).distinct().count())
                .toList();
    }

    private boolean canBeInside(AvatarRegistry.Group group, Interval interval) {
        long groupId = group.members.getFirst().groupId;
        return streamMemberIds(group)
                .flatMap(id -> Stream.ofNullable(avatars.find(id)))
                .flatMap(member -> member.logins.stream())
                .anyMatch(login -> canKeepGroupInside(login, groupId, interval));
    }

    /**
     * A login that names the group, or whose answer does, counts from its start, and any other from when its avatar joined. An admission outlasts a login that
     * was neither accepted nor refused by up to 60 s.
     */
    private static boolean canKeepGroupInside(Login login, long groupId, Interval interval) {
        Avatar member = login.avatar;
        boolean joined = login.partyId == groupId
                || (member.groupId == groupId
                        && (member.groupJoinedUs <= interval.endUs() + MAX_REPORT_DELAY_US
                                || login.loggedInUs == member.groupJoinedUs)
                        && member.groupJoinedUs <= login.endedUs);
        long admissionLifetimeUs = login.loggedInUs == Avatar.NEVER ? Limits.LOGOUT_TIMEOUT_MS * 1000L : 0;
        return joined
                && !login.refused
                && login.dueUs <= interval.endUs()
                && login.endedUs > interval.startUs() - admissionLifetimeUs;
    }

    private Stream<AvatarRegistry.Group> streamOnlineGroups(long excludedPartyId, Interval interval) {
        return avatars.listGroups().stream()
                .filter(group -> group.members.getFirst().groupId != excludedPartyId
                        && group.members.stream().anyMatch(member -> !isOffline(member.id, interval)));
    }

    /** A listed avatar that has had a session is a member only if that session left it in the group. */
    private Stream<Long> streamMemberIds(AvatarRegistry.Group group) {
        return Stream.concat(
                group.members.stream().map(member -> member.id),
                getMemberIds(group.members.getFirst().groupId).stream().filter(id -> !hasSession(id, _ -> true)));
    }

    private boolean isOffline(long avatarId, Interval interval) {
        return !hasSession(
                avatarId, login -> login.loggedInUs <= interval.endUs() && login.endedUs > interval.startUs());
    }

    /** Returns whether an accepted login of {@code avatarId} matches {@code condition}. */
    private boolean hasSession(long avatarId, Predicate<Login> condition) {
        Avatar avatar = avatars.find(avatarId);
        return avatar != null
                && avatar.logins.stream().anyMatch(login -> login.loggedInUs != Avatar.NEVER && condition.test(login));
    }

    private static boolean isOpenAtStartOf(Login earlier, Login login) {
        return earlier != login && earlier.dueUs <= login.dueUs && earlier.endedUs > login.dueUs;
    }
}
