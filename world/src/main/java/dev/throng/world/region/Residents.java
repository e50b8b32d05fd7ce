package dev.throng.world.region;

import dev.throng.world.entity.Avatar;
import java.util.ArrayList;
import java.util.List;

/** The avatars that stood in one region's area at the node's last count, whichever of its regions owns them. */
final class Residents {
    /** Values of {@link Entity#areaRegionId}: not counted yet, and outside the areas that its owner serves. */
    static final int UNKNOWN_AREA = 0;

    static final int NO_AREA = -1;

    /** This many actions a second cost as much as one more avatar. */
    private static final float ACTIONS_PER_AVATAR_LOAD = 3;

    private final List<Avatar> avatars = new ArrayList<>();
    private int ownedElsewhereCount;
    private int guestCount;
    private int leavingCount;
    private long crossingBalance;

    static float getWeight(Avatar avatar) {
        return 1 + Math.max(0, avatar.actionRate - 1) / ACTIONS_PER_AVATAR_LOAD;
    }

    List<Avatar> getAvatars() {
        return avatars;
    }

    /** Returns the residents that another region owns. */
    int getOwnedElsewhereCount() {
        return ownedElsewhereCount;
    }

    /** Returns the residents of other areas that this region owns. */
    int getGuestCount() {
        return guestCount;
    }

    /** Returns this region's avatars that wait for a teleport. They are the demand of their destination. */
    int getLeavingCount() {
        return leavingCount;
    }

    void addLeaving() {
        leavingCount++;
    }

    /** Returns the total of the avatars that have walked into the area, less those that have walked out. */
    long getCrossingBalance() {
        return crossingBalance;
    }

    void addCrossings(int count) {
        crossingBalance += count;
    }

    void clear() {
        avatars.clear();
        ownedElsewhereCount = 0;
        guestCount = 0;
        leavingCount = 0;
    }

    /** Adds a resident. {@code owner} belongs to the region that owns it. */
    void add(Avatar avatar, Residents owner) {
        avatars.add(avatar);
        if (!owner.equals(this)) {
            ownedElsewhereCount++;
            owner.guestCount++;
        }
    }

    void forEachDemand(DemandSink sink) {
        avatars.forEach(avatar -> sink.add(avatar.x(), avatar.y(), getWeight(avatar)));
    }
}
