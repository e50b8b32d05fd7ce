package dev.throng.protocol.game;

/** The numbering of a group's rosters. A group that was created in the world counts in steps of 1. */
public final class RosterVersions {
    /** A version identifies one list of members, so each pending avatar's roster of a party has its own between two stored versions. */
    private static final int PARTY_VERSION_STEP = Limits.MAX_GROUP_SIZE + 1;

    private RosterVersions() {}

    /** Returns the stored version that follows the one of {@code roster}. */
    public static long getNextVersion(Roster roster) {
        return roster.version() + getStep(roster.groupId());
    }

    /** Returns whether {@code storedVersion} is the one from which an avatar's {@code knownVersion} derives, or a later one. */
    public static boolean isSameOrLater(long groupId, long storedVersion, long knownVersion) {
        return storedVersion + getStep(groupId) > knownVersion;
    }

    private static int getStep(long groupId) {
        return groupId <= Ids.MAX_STUDIO_ID ? PARTY_VERSION_STEP : 1;
    }
}
