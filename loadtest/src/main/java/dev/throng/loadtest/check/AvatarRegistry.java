package dev.throng.loadtest.check;

import dev.throng.client.ClientListener.CloseReason;
import dev.throng.loadtest.check.Avatar.Login;
import dev.throng.loadtest.history.HistoryException;
import dev.throng.loadtest.history.HistoryRecord;
import dev.throng.protocol.game.AvatarState;
import dev.throng.protocol.game.EntityEvent;
import dev.throng.protocol.game.Limits;
import dev.throng.protocol.game.Roster;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.agrona.collections.Long2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/** The bots' avatars, with their sessions, routes and groups. */
final class AvatarRegistry {
    /** Routes and absences outlast the longest wait that is judged by them. */
    static final long RETAINED_US = 120_000_000;

    /** A reconnected client records the end of its absence and then, within this time, its gateway. */
    private static final long MAX_RECORD_GAP_US = 100_000;

    /** Longer than the 5 minutes for which an untimed run waits for an answer. */
    private static final long RETAINED_EVENT_US = 600_000_000;

    /** The bots in one group, sorted by identifier. */
    static final class Group {
        final List<Avatar> members = new ArrayList<>();
        long changedUs;
    }

    private final TimeSeries series;
    private final List<Avatar> avatars = new ArrayList<>();
    private final List<Avatar> performers = new ArrayList<>();

    /** By identifier. A history names them in order, which a hash table would turn into cache misses. */
    private final @Nullable Avatar[] plannedAvatars;

    private final Long2ObjectHashMap<Avatar> otherAvatars = new Long2ObjectHashMap<>();
    private final Long2ObjectHashMap<Login> logins = new Long2ObjectHashMap<>();
    private final Map<Long, Group> groups = new LinkedHashMap<>();

    /** One instance of each list, since every member of a group records its own copy. */
    private final Map<List<Long>, List<Long>> memberLists = new HashMap<>();

    private @Nullable List<Group> groupList;
    private int onlineCount;
    private int countedSecond;
    private boolean foreignAvatarSeen;

    AvatarRegistry(TimeSeries series, int plannedAvatarCount) {
        plannedAvatars = new Avatar[plannedAvatarCount + 1];
        this.series = series;
    }

    /** Returns all avatars, by {@link Avatar#index}. */
    List<Avatar> getAll() {
        return avatars;
    }

    List<Avatar> getPerformers() {
        return performers;
    }

    List<Group> listGroups() {
        if (groupList == null) {
            groupList = List.copyOf(groups.values());
        }
        return groupList;
    }

    @Nullable
    Group findGroup(long groupId) {
        return groups.get(groupId);
    }

    /** Returns the avatar, or null if it is no bot's: a person may play among the bots. */
    @Nullable
    Avatar find(long avatarId) {
        return avatarId >= 0 && avatarId < plannedAvatars.length
                ? plannedAvatars[(int) avatarId]
                : otherAvatars.get(avatarId);
    }

    /** Returns the avatar of the bot that wrote a record. */
    Avatar get(long avatarId) {
        Avatar avatar = find(avatarId);
        if (avatar == null) {
            throw new HistoryException("a history has a record of avatarId=%d before its login".formatted(avatarId));
        }
        return avatar;
    }

    Login getLogin(Entry entry, int sessionId) {
        Login login = logins.get(entry.toSessionKey(sessionId));
        if (login == null) {
            throw new HistoryException("a history has a record of sessionId=%d before its login".formatted(sessionId));
        }
        return login;
    }

    /** Returns the share of the avatars whose bots audited their whole views. */
    double computeAuditedViewFraction() {
        return avatars.stream().filter(avatar -> avatar.viewAudited).count() / (double) Math.max(1, avatars.size());
    }

    void noteForeignAvatar() {
        foreignAvatarSeen = true;
    }

    boolean hasForeignAvatar() {
        return foreignAvatarSeen;
    }

    void learn(Entry entry) {
        long timeUs = entry.timeUs();
        while (countedSecond < Run.toSecond(timeUs)) {
            series.set(Metric.AVATARS, ++countedSecond, onlineCount);
        }
        switch (entry.record()) {
            case HistoryRecord.LoginStarted started -> onLoginStarted(entry, started);
            case HistoryRecord.LoggedIn loggedIn -> {
                Login login = getLogin(entry, loggedIn.sessionId());
                login.loggedInUs = timeUs;
                login.avatar.learnCurrency(timeUs, true);
                login.firstVersion = loggedIn.state().version();
                login.avatar.inWorldUntilUs = Avatar.NEVER;
                setAbsent(login.avatar, false, timeUs);
                setGroup(login.avatar, loggedIn.state().roster(), timeUs);
                series.raise(Metric.AVATARS, timeUs, ++onlineCount);
            }
            case HistoryRecord.ViewUnaudited(long avatarId) -> get(avatarId).viewAudited = false;
            case HistoryRecord.LogoutSent(int sessionId) -> getLogin(entry, sessionId).logoutSentUs = timeUs;
            case HistoryRecord.SessionEnded ended -> onSessionEnded(getLogin(entry, ended.sessionId()), ended, timeUs);
            case HistoryRecord.StateReset(AvatarState state) -> {
                onReset(get(state.avatarId()), timeUs);
                setGroup(get(state.avatarId()), state.roster(), timeUs);
            }
            case HistoryRecord.AbsenceChanged(long avatarId, boolean absent) ->
                setAbsent(get(avatarId), absent, timeUs);
            case HistoryRecord.RouteChanged route -> onRouteChanged(route, timeUs);
            case HistoryRecord.OwnEvent(long avatarId, long _, EntityEvent.Teleported event) ->
                onTeleported(get(avatarId), event, timeUs);
            case HistoryRecord.OwnEvent(long avatarId, long _, EntityEvent.GroupChanged(Roster roster)) ->
                setGroup(get(avatarId), roster, timeUs);
            default -> {}
        }
    }

    private void onLoginStarted(Entry entry, HistoryRecord.LoginStarted started) {
        Avatar avatar = find(started.identity().avatarId());
        if (avatar == null) {
            avatar = new Avatar(started, avatars.size(), entry.historyIndex());
            avatars.add(avatar);
            if (avatar.id >= 0 && avatar.id < plannedAvatars.length) {
                plannedAvatars[(int) avatar.id] = avatar;
            } else {
                otherAvatars.put(avatar.id, avatar);
            }
            if (avatar.performer) {
                performers.add(avatar);
            }
        }
        var login = new Login(avatar, started.identity().party().groupId(), entry.toRunTimeUs(started.dueUs()));
        avatar.logins.add(login);
        logins.put(entry.toSessionKey(started.sessionId()), login);
    }

    private void onSessionEnded(Login login, HistoryRecord.SessionEnded ended, long timeUs) {
        login.endedUs = timeUs;
        login.refused = ended.reason() == CloseReason.REFUSED;
        login.audited = ended.reason() == CloseReason.CLOSED_BY_APPLICATION;
        if (login.loggedInUs != Avatar.NEVER) {
            onlineCount--;
            login.avatar.learnCurrency(timeUs, true);
            if (!login.avatar.wasOnline(timeUs, Avatar.NEVER)) {
                boolean loggedOut = ended.reason() == CloseReason.LOGGED_OUT || ended.reason() == CloseReason.EXPIRED;
                login.avatar.inWorldUntilUs =
                        timeUs + (loggedOut ? 0 : Limits.LOGOUT_TIMEOUT_MS * 1000L) + Run.SECOND_US;
            }
        }
    }

    private static void onReset(Avatar avatar, long timeUs) {
        long currentUs = avatar.logins.stream()
                .filter(login -> login.loggedInUs <= timeUs && login.endedUs >= timeUs)
                .mapToLong(login -> login.currentUs)
                .min()
                .orElse(Long.MIN_VALUE);
        avatar.recentResets.removeIf(reset -> reset.endUs() < timeUs - RETAINED_EVENT_US);
        avatar.recentResets.add(new Interval(currentUs, timeUs));
    }

    private static void setAbsent(Avatar avatar, boolean absent, long timeUs) {
        List<Interval> absences = avatar.recentAbsences;
        absences.removeIf(absence -> absence.endUs() < timeUs - RETAINED_US);
        if (!absences.isEmpty() && absences.getLast().endUs() == Interval.OPEN_US) {
            absences.add(new Interval(absences.removeLast().startUs(), timeUs));
        }
        if (absent) {
            absences.add(new Interval(timeUs, Interval.OPEN_US));
        }
    }

    private static void onTeleported(Avatar avatar, EntityEvent.Teleported event, long timeUs) {
        avatar.recentTeleports.removeIf(earlier -> earlier.timeUs() < timeUs - RETAINED_EVENT_US);
        avatar.recentTeleports.add(new Avatar.Teleport(timeUs, new ActionKey(event.actorId(), event.actorSequence())));
    }

    private void onRouteChanged(HistoryRecord.RouteChanged change, long timeUs) {
        Avatar avatar = get(change.avatarId());
        List<Avatar.Route> routes = avatar.routes;
        boolean newConnection = change.ownerNodeId() < 0
                || new Interval(timeUs - MAX_RECORD_GAP_US, timeUs).overlapsAny(avatar.recentAbsences);
        if (!routes.isEmpty() && routes.getLast().regionId() != 0 && change.regionId() != 0) {
            series.add(Metric.HANDOFFS, timeUs, routes.getLast().regionId() != change.regionId() ? 1 : 0);
        }
        routes.add(new Avatar.Route(
                timeUs, change.regionId(), change.ownerNodeId(), change.gatewayNodeId(), newConnection));
        avatar.latestOwnerNodeId = change.ownerNodeId();
        avatar.latestRouteUs = timeUs;
        while (routes.size() > 1 && routes.get(1).startUs() < timeUs - RETAINED_US) {
            routes.removeFirst();
        }
    }

    private void setGroup(Avatar avatar, Roster roster, long timeUs) {
        if (avatar.groupId != roster.groupId()) {
            avatar.listings.clear();
        }
        if (!roster.memberIds().stream().allMatch(memberId -> avatar.hadListed(memberId, timeUs))) {
            avatar.listings.add(
                    new Avatar.Listing(timeUs, memberLists.computeIfAbsent(roster.memberIds(), ids -> ids)));
        }
        if (avatar.groupId == roster.groupId()) {
            return;
        }
        groupList = null;
        Group previous = groups.get(avatar.groupId);
        if (previous != null) {
            previous.members.remove(avatar);
            previous.changedUs = timeUs;
            if (previous.members.isEmpty()) {
                groups.remove(avatar.groupId);
            }
        }
        avatar.groupId = roster.groupId();
        avatar.groupJoinedUs = timeUs;
        if (avatar.groupId != 0) {
            Group group = groups.computeIfAbsent(avatar.groupId, _ -> new Group());
            group.members.add(avatar);
            group.members.sort(Comparator.comparingLong(member -> member.id));
            group.changedUs = timeUs;
        }
    }
}
