package dev.throng.gateway.view;

import dev.throng.gateway.stream.EntityRecord;
import dev.throng.protocol.client.ViewFormat;
import dev.throng.protocol.codec.ByteWriter;
import java.util.Arrays;
import java.util.Collection;

/** The gateway's copy of a client's lists. Each change also writes the command that makes it at the client. */
final class ViewLists {
    private static final int FIRST = ViewFormat.FIRST_TIER_LIST;
    /** A full second tier takes three frames to enter, which bounds the work of a mass resume per tick. */
    private static final int MAX_SECOND_TIER_ENTRIES_PER_FRAME = 400;

    /** What a selection left undone. */
    enum Remainder {
        NONE,
        /** An entity enters the first tier only while it is current, so that it is never shown stale without a mark. */
        STALE_ENTITIES,
        /** The frame has reached its limit of entries. */
        SECOND_TIER_ENTRIES
    }

    final FirstTierList first = new FirstTierList();

    private final EntryList[] lists = new EntryList[1 + ViewFormat.SECOND_TIER_LIST_COUNT];
    private final Mirror mirror;
    private final ByteWriter writer;
    private Remainder remainder = Remainder.NONE;

    ViewLists(Mirror mirror, ByteWriter writer) {
        this.mirror = mirror;
        this.writer = writer;
        Arrays.setAll(lists, listIndex -> listIndex == FIRST ? first : new EntryList());
    }

    EntryList getList(int listIndex) {
        return lists[listIndex];
    }

    /** Adds a first-tier entry that the client already has. */
    void addFirstTierEntry(MirrorEntity entity, long version, boolean markedStale) {
        mirror.retainEntity(entity);
        entity.getOrCreateHistory();
        first.addEntry(entity.slot, (int) version);
        first.setMark(first.size - 1, markedStale);
    }

    void enterFirstTier(MirrorEntity entity, EntityRecord state) {
        addFirstTierEntry(entity, state.version, false);
        writeEnter(FIRST, state);
    }

    void leaveList(int listIndex, int index) {
        mirror.releaseEntity(mirror.getEntity(lists[listIndex].slots[index]));
        lists[listIndex].removeEntry(index);
        writeCommand(ViewFormat.LEAVE, listIndex, index);
    }

    /** Drops every reference into the mirror, without commands. */
    void releaseEntries() {
        for (EntryList list : lists) {
            for (; list.size > 0; list.size--) {
                mirror.releaseEntity(mirror.getEntity(list.slots[list.size - 1]));
            }
        }
    }

    /**
     * Makes the lists match the selector's bands, which it takes.
     *
     * @param required the entities that are in the first tier whatever their rank
     */
    Remainder applySelection(NearestSelector selector, Collection<MirrorEntity> required, long nowMs) {
        remainder = Remainder.NONE;
        required.forEach(entity -> selector.requireFirstTier(entity.slot));
        int firstTierSize = first.size;
        for (int listIndex = FIRST + 1; listIndex < lists.length; listIndex++) {
            reviseSecondTier(selector, listIndex, nowMs);
        }
        for (int index = firstTierSize - 1; index >= 0; index--) {
            byte band = selector.takeBand(first.slots[index]);
            if (band == NearestSelector.NONE
                    || band == NearestSelector.ENTER_SECOND
                    || band == NearestSelector.KEEP_SECOND) {
                removeFromFirstTier(index, band != NearestSelector.NONE);
            }
        }
        required.forEach(entity -> enterIfVisible(entity, selector.takeBand(entity.slot), nowMs));
        int secondTierCount = 0;
        for (int candidateIndex = 0; candidateIndex < selector.getCandidateCount(); candidateIndex++) {
            int slot = selector.getCandidateSlot(candidateIndex);
            byte band = selector.takeBand(slot);
            if (band != NearestSelector.NONE
                    && band <= NearestSelector.ENTER_SECOND
                    && (band == NearestSelector.ENTER_FIRST || secondTierCount++ < MAX_SECOND_TIER_ENTRIES_PER_FRAME)) {
                enterIfVisible(mirror.getEntity(slot), band, nowMs);
            }
        }
        return secondTierCount > MAX_SECOND_TIER_ENTRIES_PER_FRAME ? Remainder.SECOND_TIER_ENTRIES : remainder;
    }

    private void reviseSecondTier(NearestSelector selector, int listIndex, long nowMs) {
        EntryList list = lists[listIndex];
        for (int index = list.size - 1; index >= 0; index--) {
            byte band = selector.takeBand(list.slots[index]);
            if (band > NearestSelector.ENTER_FIRST) {
                continue;
            }
            MirrorEntity entity = mirror.getEntity(list.slots[index]);
            if (band == NearestSelector.NONE || !entity.isVisible()) {
                leaveList(listIndex, index);
            } else if (entity.source.isStale(nowMs)) {
                remainder = Remainder.STALE_ENTITIES;
            } else {
                addFirstTierEntry(entity, entity.head.version, false);
                mirror.releaseEntity(entity);
                list.removeEntry(index);
                writeCommand(ViewFormat.PROMOTE, listIndex, index);
                EntryEncoding.writeSnapshot(writer, entity.head);
            }
        }
    }

    private void removeFromFirstTier(int index, boolean demotes) {
        MirrorEntity entity = mirror.getEntity(first.slots[index]);
        int sentVersion = first.sentVersions[index];
        // An entry keeps its tier until the client has the versions that it is owed, and until its rank is known.
        if (!entity.indexed || (int) entity.head.version - sentVersion > 0) {
            return;
        }
        if (demotes) {
            int listIndex = findShortestList();
            lists[listIndex].addEntry(entity.slot, sentVersion);
            first.removeEntry(index);
            writeCommand(ViewFormat.DEMOTE, listIndex, index);
        } else {
            leaveList(FIRST, index);
        }
    }

    private void enterIfVisible(MirrorEntity entity, byte band, long nowMs) {
        if (band == NearestSelector.NONE || !entity.isVisible()) {
            return;
        }
        if (band == NearestSelector.ENTER_FIRST && entity.source.isStale(nowMs)) {
            remainder = Remainder.STALE_ENTITIES;
        } else if (band == NearestSelector.ENTER_FIRST) {
            enterFirstTier(entity, entity.head);
        } else if (entity.isTracked() || !entity.source.isStale(nowMs)) {
            int listIndex = findShortestList();
            mirror.retainEntity(entity);
            lists[listIndex].addEntry(entity.slot, (int) entity.head.version);
            writeEnter(listIndex, entity.head);
        }
    }

    /** Writes the latest version of each entity of a second-tier list. */
    void writeSecondTierUpdate(int listIndex) {
        EntryList list = lists[listIndex];
        if (list.size == 0) {
            return;
        }
        writer.writeByte(ViewFormat.UPDATE);
        writer.writeByte(listIndex);
        int[] slots = list.slots;
        int[] sentVersions = list.sentVersions;
        for (int index = 0, size = list.size; index < size; index++) {
            int slot = slots[index];
            int version = mirror.getVersionBits(slot);
            int gap = version - sentVersions[index];
            if (gap <= 0) {
                writer.writeByte(ViewFormat.UNCHANGED);
                continue;
            }
            sentVersions[index] = version;
            long sample = mirror.getSample(slot);
            if (gap <= Mirror.getMaxGap(sample)) {
                EntryEncoding.writeSample(writer, sample);
            } else {
                writer.writeByte(ViewFormat.SNAPSHOT);
                EntryEncoding.writeSnapshot(writer, mirror.getEntity(slot).head);
            }
        }
    }

    private int findShortestList() {
        int shortest = FIRST + 1;
        for (int listIndex = shortest + 1; listIndex < lists.length; listIndex++) {
            shortest = lists[listIndex].size < lists[shortest].size ? listIndex : shortest;
        }
        return shortest;
    }

    private void writeEnter(int listIndex, EntityRecord state) {
        writeCommand(ViewFormat.ENTER, listIndex, state.id);
        EntryEncoding.writeSnapshot(writer, state);
    }

    private void writeCommand(int command, int listIndex, long operand) {
        writer.writeByte(command);
        writer.writeByte(listIndex);
        writer.writeVarint(operand);
    }
}
