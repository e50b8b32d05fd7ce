package dev.throng.loadtest.check;

import dev.throng.loadtest.history.HistoryRecord;
import dev.throng.loadtest.history.HistoryRecord.Activity;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/** What the histories say about one bot's avatar. Times are on the run's axis. */
final class Avatar {
    static final long NEVER = Long.MAX_VALUE;

    private static final Route UNKNOWN_ROUTE = new Route(0, 0, -1, -1, false);

    /**
     * The servers of the avatar and its session from {@code startUs} on.
     *
     * @param newConnection whether the route starts with a login or a deliberate reconnect
     */
    record Route(long startUs, int regionId, int ownerNodeId, int gatewayNodeId, boolean newConnection) {}

    /** A teleport that moved the avatar, and when its client learnt of it. */
    record Teleport(long timeUs, ActionKey action) {}

    /** The members of a roster, and when the avatar's client got it. */
    record Listing(long timeUs, List<Long> memberIds) {}

    /** One login attempt. */
    static final class Login {
        final Avatar avatar;
        final long partyId;
        final long dueUs;
        long loggedInUs = NEVER;
        long logoutSentUs = NEVER;
        long endedUs = NEVER;
        long firstVersion;

        /** Whether the bot itself ended the session. */
        boolean audited;

        boolean refused;

        /** The latest time at which the client was up to date. */
        long currentUs = Long.MIN_VALUE;

        Login(Avatar avatar, long partyId, long dueUs) {
            this.avatar = avatar;
            this.partyId = partyId;
            this.dueUs = dueUs;
        }

        /** Returns whether {@code other} took the avatar later. Answers to overlapping logins can arrive in either order. */
        boolean precedes(Login other) {
            if (other.loggedInUs == NEVER) {
                return false;
            }
            boolean overlapping = dueUs <= other.loggedInUs && other.dueUs <= loggedInUs;
            return overlapping && firstVersion != other.firstVersion
                    ? firstVersion < other.firstVersion
                    : loggedInUs < other.loggedInUs;
        }
    }

    final long id;
    final int index;
    final int historyIndex;
    final String population;
    final boolean performer;
    final boolean slowReader;
    final List<Login> logins = new ArrayList<>();
    final List<Route> routes = new ArrayList<>();
    final List<Teleport> recentTeleports = new ArrayList<>();
    final List<Interval> recentAbsences = new ArrayList<>();

    /** For each reset, the time since the client was last up to date. It may have lost the versions of that time. */
    final List<Interval> recentResets = new ArrayList<>();

    /** The intervals of over 2 s in which the client was not up to date. The last may be open. */
    final List<Interval> stalls = new ArrayList<>(0);

    /** The latest position sample at which the client was up to date, or its login. */
    long currentUs;

    /** Two fields of the last of {@link #routes}, which every position sample of a group needs. */
    long latestRouteUs = NEVER;

    int latestOwnerNodeId;
    boolean viewAudited = true;
    long groupId;

    /** When the client learnt of {@code groupId}. */
    long groupJoinedUs;

    /** Each roster of {@code groupId} that listed a further member, in order. */
    final List<Listing> listings = new ArrayList<>(0);

    /** Until when the avatar may be in the world, which can be long after its session. */
    long inWorldUntilUs = Long.MIN_VALUE;

    Avatar(HistoryRecord.LoginStarted login, int index, int historyIndex) {
        id = login.identity().avatarId();
        this.index = index;
        this.historyIndex = historyIndex;
        population = login.population();
        performer = login.identity().performer();
        slowReader = login.slowReader();
    }

    /** Notes when the client was up to date in the second from {@code startUs}. */
    void learnActivity(Activity activity, long startUs) {
        for (int slot = 0; slot < Activity.SLOTS_PER_SECOND; slot++) {
            learnCurrency(startUs + slot * Activity.SLOT_US, (activity.currentSlotMask() >> slot & 1) != 0);
        }
        if (activity.currentSlotMask() != 0) {
            int lastSlot = Integer.SIZE - 1 - Integer.numberOfLeadingZeros(activity.currentSlotMask());
            long slotUs = startUs + lastSlot * Activity.SLOT_US;
            // A fenced session that has not learnt of it yet is open too, but only the newest one can be up to date.
            Login newest = null;
            for (Login login : logins) {
                if (login.loggedInUs != NEVER && (newest == null || login.firstVersion > newest.firstVersion)) {
                    newest = login;
                }
            }
            if (newest != null && newest.loggedInUs <= slotUs && newest.endedUs >= slotUs) {
                newest.currentUs = slotUs;
            }
        }
    }

    /** Notes whether the client was up to date at {@code timeUs}. The end of its session counts as up to date. */
    void learnCurrency(long timeUs, boolean current) {
        boolean stalled = !stalls.isEmpty() && stalls.getLast().endUs() == Interval.OPEN_US;
        if (current) {
            currentUs = Math.max(currentUs, timeUs);
            if (stalled) {
                stalls.add(new Interval(stalls.removeLast().startUs(), currentUs));
            }
        } else if (!stalled && timeUs - currentUs >= DeadlineExemptions.RECOVERY_US && wasOnline(timeUs, timeUs)) {
            stalls.removeIf(stall -> stall.endUs() < timeUs - AvatarRegistry.RETAINED_US);
            // A client counts as up to date while its oldest unacknowledged input is at most one slot old.
            stalls.add(new Interval(currentUs - Activity.SLOT_US, Interval.OPEN_US));
        }
    }

    /** Returns when the session that was open at {@code timeUs} ended, or {@code timeUs} if none was. */
    long findSessionEndUs(long timeUs) {
        return logins.stream()
                .filter(login -> login.loggedInUs <= timeUs && login.endedUs >= timeUs)
                .mapToLong(login -> login.endedUs)
                .min()
                .orElse(timeUs);
    }

    /** Returns the first time from {@code timeUs} on whose versions a reset may have replaced, or {@link #NEVER}. */
    long findVersionLossUs(long timeUs) {
        return recentResets.stream()
                .filter(reset -> reset.endUs() >= timeUs)
                .mapToLong(reset -> Math.max(timeUs, reset.startUs()))
                .min()
                .orElse(NEVER);
    }

    /** Returns whether the client had seen {@code memberId} in a roster of its group by {@code timeUs}. */
    boolean hadListed(long memberId, long timeUs) {
        return listings.stream().anyMatch(listing -> listing.timeUs <= timeUs && listing.memberIds.contains(memberId));
    }

    boolean wasTeleported(long startUs, long endUs) {
        return findTeleports(startUs, endUs).findAny().isPresent();
    }

    /** Returns whether a teleport in the interval moved this avatar and not {@code other}. */
    boolean wasTeleportedWithout(Avatar other, long startUs, long endUs) {
        return findTeleports(startUs, endUs)
                .anyMatch(teleport -> other.recentTeleports.reversed().stream()
                        .noneMatch(shared -> shared.action.equals(teleport.action)));
    }

    /** Returns whether two teleports in the interval lie between the same two snapshots, so that none has the position in between. */
    boolean hasUnsampledPosition(long startUs, long endUs) {
        for (int index = 1; index < recentTeleports.size(); index++) {
            long arrivalUs = recentTeleports.get(index - 1).timeUs;
            long departureUs = recentTeleports.get(index).timeUs;
            if (departureUs >= startUs
                    && arrivalUs <= endUs
                    && Snapshot.toSlot(arrivalUs) == Snapshot.toSlot(departureUs)) {
                return true;
            }
        }
        return false;
    }

    private Stream<Teleport> findTeleports(long startUs, long endUs) {
        return recentTeleports.stream().filter(teleport -> teleport.timeUs >= startUs && teleport.timeUs <= endUs);
    }

    /** Returns whether one session was open from {@code startUs} to {@code endUs}. */
    boolean wasOnline(long startUs, long endUs) {
        return logins.stream().anyMatch(login -> login.loggedInUs <= startUs && login.endedUs >= endUs);
    }

    /** Returns whether one session was open from {@code startUs} to {@code endUs}, and had not asked to log out. */
    boolean wasPlaying(long startUs, long endUs) {
        for (Login login : logins) {
            if (login.loggedInUs <= startUs && Math.min(login.logoutSentUs, login.endedUs) >= endUs) {
                return true;
            }
        }
        return false;
    }

    /** Returns whether the client got every version of its avatar that was committed in the interval. */
    boolean sawAllVersions(long startUs, long endUs) {
        return findVersionLossUs(startUs) > endUs + Run.SECOND_US
                && logins.stream()
                        .anyMatch(login -> login.loggedInUs <= startUs && login.currentUs >= endUs + Run.SECOND_US);
    }

    /** Returns whether the gateway of the session was one of {@code serverIds} at some time in {@code interval}. */
    boolean wasServedBy(List<Integer> serverIds, Interval interval) {
        return serverIds.contains(findRoute(interval.startUs()).gatewayNodeId)
                || routes.stream()
                        .anyMatch(route -> interval.overlaps(Interval.at(route.startUs))
                                && serverIds.contains(route.gatewayNodeId));
    }

    /** Returns how often {@code nodeId} can have handed the avatar off in {@code interval}, as far as its client can tell. */
    int countPossibleHandoffs(int nodeId, Interval interval) {
        int firstOwnerNodeId = findOwnerNodeId(interval.startUs());
        boolean unknown = firstOwnerNodeId < 0 || slowReader || !sawAllVersions(interval.startUs(), interval.startUs());
        return (unknown || firstOwnerNodeId == nodeId ? 1 : 0)
                + (int) routes.reversed().stream()
                        .takeWhile(route -> route.startUs > interval.startUs())
                        .filter(route -> route.startUs <= interval.endUs() && route.ownerNodeId == nodeId)
                        .count();
    }

    /** Returns whether the client certainly knew an owner other than {@code nodeId} between {@code startUs} and {@code endUs}. */
    boolean hadOtherOwner(int nodeId, long startUs, long endUs) {
        return startUs <= endUs
                && !slowReader
                && sawAllVersions(startUs, endUs)
                && Stream.concat(
                                Stream.of(findRoute(startUs)),
                                routes.stream().filter(route -> route.startUs > startUs && route.startUs <= endUs))
                        .anyMatch(route -> route.ownerNodeId >= 0 && route.ownerNodeId != nodeId);
    }

    /** Returns the owner that the client knew at {@code timeUs}, or -1. */
    int findOwnerNodeId(long timeUs) {
        return timeUs >= latestRouteUs ? latestOwnerNodeId : findRoute(timeUs).ownerNodeId;
    }

    /** Returns whether a change of route within {@code interval} left both clients with the same owner. */
    boolean sharedOwnerWith(Avatar other, Interval interval) {
        return Stream.concat(routes.stream(), other.routes.stream())
                .mapToLong(Route::startUs)
                .filter(timeUs -> interval.overlaps(Interval.at(timeUs)))
                .anyMatch(timeUs -> findOwnerNodeId(timeUs) == other.findOwnerNodeId(timeUs));
    }

    /** Returns the region that the client knew at {@code timeUs}, or 0. */
    int findRegionId(long timeUs) {
        return findRoute(timeUs).regionId;
    }

    private Route findRoute(long timeUs) {
        for (int routeIndex = routes.size() - 1; routeIndex >= 0; routeIndex--) {
            if (routes.get(routeIndex).startUs <= timeUs) {
                return routes.get(routeIndex);
            }
        }
        return UNKNOWN_ROUTE;
    }
}
