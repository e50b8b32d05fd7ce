package dev.throng.loadtest.history;

import java.util.List;

/** One client's knowledge of one entity, apart from the fields in its {@link ObservationTable}. */
final class Observation {
    final int index;
    final SharedEntity entity;

    /** Whether {@link #index} has been given up. */
    boolean removed;

    /** The version whose missed deadline was already recorded, or -1. */
    long reportedVersion = -1;

    /** The chats of all versions up to this one have been compared with the speaker's. */
    long chatCheckedVersion;

    long lastChatSequence;
    List<ChatAudit.Message> uncheckedChats = List.of();

    private final ObservationTable table;
    private int probeCount;

    Observation(ObservationTable table, int index, SharedEntity entity) {
        this.table = table;
        this.index = index;
        this.entity = entity;
    }

    long getVersion() {
        return table.getVersion(index);
    }

    /** Changes the number of unfinished {@link LatencyProbe}s of this entity. */
    void addProbes(int count) {
        probeCount += count;
        if (!removed) {
            table.setFlag(index, ObservationTable.PROBED, probeCount > 0);
        }
    }
}
