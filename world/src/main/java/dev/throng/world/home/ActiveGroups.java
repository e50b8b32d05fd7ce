package dev.throng.world.home;

import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.LongConsumer;
import java.util.function.LongPredicate;

/**
 * An index of the groups that have an online member or a recent admission. Their absent members are stragglers, who are never refused,
 * so they count against capacity. Unadmitted members do not. The index is derived from the replicated tables, and is not stored.
 */
final class ActiveGroups {
    private final Groups groups;
    private final GroupVerdicts verdicts;
    private final Map<Long, Integer> absentCountsByGroupId = new HashMap<>();
    private final Map<Long, List<Long>> unadmittedIdsByGroupId = new TreeMap<>();
    private int absentCount;
    private LongConsumer changeListener = _ -> {};

    ActiveGroups(Groups groups, GroupVerdicts verdicts) {
        this.groups = groups;
        this.verdicts = verdicts;
    }

    /** Sets the listener for each {@link #updateGroup}, which is called while an entry is applied. */
    void setChangeListener(LongConsumer listener) {
        changeListener = listener;
    }

    int countAbsentMembers() {
        return absentCount;
    }

    int countAbsentMembers(long groupId) {
        return absentCountsByGroupId.getOrDefault(groupId, 0);
    }

    boolean isActive(long groupId) {
        return groups.hasOnlineMember(groupId) || verdicts.isAdmitted(groupId);
    }

    /** Equals {@link #isActive} between entries, and decodes no row. */
    boolean containsGroup(long groupId) {
        return absentCountsByGroupId.containsKey(groupId);
    }

    /** Returns a view that has only the groups with unadmitted members. */
    Map<Long, List<Long>> getUnadmittedIdsByGroupId() {
        return Collections.unmodifiableMap(unadmittedIdsByGroupId);
    }

    List<Long> listGroupIds() {
        return absentCountsByGroupId.keySet().stream().sorted().toList();
    }

    /** Call it after each change to the group or its verdict. */
    void updateGroup(long groupId) {
        changeListener.accept(groupId);
        absentCount -= absentCountsByGroupId.getOrDefault(groupId, 0);
        unadmittedIdsByGroupId.remove(groupId);
        if (isActive(groupId)) {
            List<Long> unadmittedIds = groups.listUnadmittedIds(groupId);
            if (!unadmittedIds.isEmpty()) {
                unadmittedIdsByGroupId.put(groupId, unadmittedIds);
            }
            int offlineCount = groups.countOfflineMembers(groupId) - unadmittedIds.size();
            absentCountsByGroupId.put(groupId, offlineCount);
            absentCount += offlineCount;
        } else {
            absentCountsByGroupId.remove(groupId);
        }
    }

    /** Reads every group whose identifier is {@code owned}. */
    void rebuildIndex(LongPredicate owned) {
        absentCountsByGroupId.clear();
        unadmittedIdsByGroupId.clear();
        absentCount = 0;
        groups.getGroupTable().listKeys().stream().filter(owned::test).forEach(this::updateGroup);
    }
}
