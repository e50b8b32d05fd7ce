package dev.throng.loadtest.history;

import java.util.List;

/** One client's knowledge of one entity, apart from the fields in its {@link ObservationTable}. */
final class Observation {
    final int index;
    final SharedEntity entity;

    /** The version whose missed deadline was already recorded, or -1. */
    long reportedVersion = -1;

    /** The chats of all versions up to this one have been compared with the speaker's. */
    long chatCheckedVersion;

    long lastChatSequence;
    List<ChatAudit.Message> uncheckedChats = List.of();

    private final ObservationTable table;

    Observation(ObservationTable table, int index, SharedEntity entity) {
        this.table = table;
        this.index = index;
        this.entity = entity;
    }

    long getVersion() {
        return table.getVersion(index);
    }
}
