package dev.throng.gateway;

import java.util.Arrays;
import java.util.List;
import java.util.stream.LongStream;

/** The avatars whose chat and voice a session does not get. */
final class BlockList {
    private static final long[] NO_IDS = {};

    private long[] sortedIds = NO_IDS;

    boolean contains(long avatarId) {
        return sortedIds != NO_IDS && Arrays.binarySearch(sortedIds, avatarId) >= 0;
    }

    void setIds(List<Long> avatarIds) {
        storeIds(avatarIds.stream().mapToLong(Long::longValue));
    }

    void setBlocked(long avatarId, boolean blocked) {
        LongStream otherIds = Arrays.stream(sortedIds).filter(otherId -> otherId != avatarId);
        storeIds(blocked ? LongStream.concat(otherIds, LongStream.of(avatarId)) : otherIds);
    }

    private void storeIds(LongStream avatarIds) {
        long[] newIds = avatarIds.sorted().toArray();
        sortedIds = newIds.length == 0 ? NO_IDS : newIds;
    }
}
