package dev.throng.gateway.view;

import org.agrona.collections.LongHashSet;
import org.jspecify.annotations.Nullable;

/**
 * Delays the own avatar's last version, which closes the session, until the view has sent what it owes: a catch-up that spans several
 * frames, the group chat of its open notices, and after a resume the versions and chat of the client's absence.
 */
final class LastVersionGate {
    /** Covers a leader change of a member's region or home shard. */
    private static final long TIMEOUT_MS = 1_000;

    private static final long NO_TIME_MS = Long.MAX_VALUE;

    private final FirstTierList firstTier;
    private final Interests interests;
    private final OwedChats owedChats;

    /** The members that have been unread in every frame of the wait, or null before its first search. A later logout adds none. */
    private @Nullable LongHashSet unreadMemberIds;

    /** Whether other entries may lack versions for which an update had no room. */
    private boolean catchingUp;

    private boolean absenceUnread;

    /** Whether an entry of the cursor may still wait for its first versions. */
    private boolean cursorUnverified;

    private boolean blocking;
    private long blockingSinceMs = NO_TIME_MS;

    LastVersionGate(FirstTierList firstTier, Interests interests, OwedChats owedChats, boolean resumed) {
        this.firstTier = firstTier;
        this.interests = interests;
        this.owedChats = owedChats;
        absenceUnread = resumed;
        cursorUnverified = resumed;
    }

    /** Returns how many of the {@code gap} versions that end with the last one may be sent. The notices allow {@code sendableCount}. */
    int limitVersionCount(int gap, int sendableCount) {
        // The own entry is first, so only its gap shows that a catch-up starts.
        catchingUp |= gap > 1;
        int count = isWaiting() || owedChats.hasOpenNotice() ? Math.clamp(gap - 1, 0, sendableCount) : sendableCount;
        blocking = count < gap;
        return count;
    }

    boolean isBlocking() {
        return blocking;
    }

    /** Call it in each frame, after the members have entered. Returns whether the own entry can now continue. */
    boolean tryUnblock(MemberEntries memberEntries, boolean truncated, long nowMs) {
        boolean wasWaiting = isWaiting();
        catchingUp = truncated;
        if (blocking && interests.isRosterChanged()) {
            // The gateway may have no subscription to the region of a member that the view has just learned of.
            absenceUnread = true;
            unreadMemberIds = null;
        }
        // A stranger whose region stays silent causes no reset, as in a view that has not resumed.
        cursorUnverified = cursorUnverified && !isTimedOut(nowMs) && hasUnverifiedEntry();
        if (absenceUnread && !interests.hasEntryCandidate()) {
            updateUnreadMembers(memberEntries);
        }
        return blocking && wasWaiting && !isWaiting();
    }

    private boolean isWaiting() {
        return catchingUp || absenceUnread || cursorUnverified;
    }

    private boolean hasUnverifiedEntry() {
        for (int index = 1; index < firstTier.size; index++) {
            if (firstTier.hasFlag(index, FirstTierList.UNVERIFIED)) {
                return true;
            }
        }
        return false;
    }

    private void updateUnreadMembers(MemberEntries memberEntries) {
        LongHashSet unreadIds = memberEntries.listUnreadIds();
        for (int index = 1; index < firstTier.size; index++) {
            long entityId = firstTier.entityIds[index];
            if (firstTier.hasFlag(index, FirstTierList.BEHIND)
                    && (interests.members.contains(entityId) || interests.isFormerMember(entityId))) {
                unreadIds.add(entityId);
            }
        }
        if (unreadMemberIds != null) {
            unreadIds.retainAll(unreadMemberIds);
        }
        unreadMemberIds = unreadIds;
        absenceUnread = !unreadIds.isEmpty();
    }

    /** Returns whether the client needs a reset. A {@code truncated} frame is progress, and restarts the timeout. */
    boolean checkTimeout(boolean truncated, long nowMs) {
        blockingSinceMs = blocking && !truncated ? Math.min(blockingSinceMs, nowMs) : NO_TIME_MS;
        return isTimedOut(nowMs);
    }

    private boolean isTimedOut(long nowMs) {
        return nowMs - TIMEOUT_MS >= blockingSinceMs;
    }
}
