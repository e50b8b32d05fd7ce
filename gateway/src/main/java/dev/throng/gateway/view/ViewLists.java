package dev.throng.gateway.view;

import dev.throng.gateway.stream.EntityRecord;
import dev.throng.gateway.view.NearestSelector.Band;
import dev.throng.protocol.client.ViewFormat;
import dev.throng.protocol.codec.ByteWriter;
import java.util.Arrays;
import java.util.List;
import org.agrona.collections.IntArrayList;

/** The gateway's copy of a client's lists. Each change also writes the command that makes it at the client. */
final class ViewLists {
    private static final int FIRST = ViewFormat.FIRST_TIER_LIST;
    private static final int[] NO_SLOTS = {};

    final FirstTierList first = new FirstTierList();

    private final EntryList[] lists = new EntryList[1 + SecondTierSchedule.LIST_COUNT];
    private final Mirror mirror;
    private final SlotTable table;
    private final SpatialIndex spatialIndex;
    private final EntryPacer pacer;
    private final ByteWriter writer;

    /** The entities that are selected for the second tier and wait for the {@link EntryPacer}. Each is retained. */
    private int[] waitingSlots = NO_SLOTS;

    private int waitingCount;
    private int secondTierCount;
    private int enterListIndex;
    private boolean hasStaleCandidate;

    ViewLists(ViewContext context) {
        mirror = context.mirror();
        table = mirror.table;
        spatialIndex = context.index();
        pacer = context.pacer();
        writer = context.writer();
        Arrays.setAll(lists, listIndex -> listIndex == FIRST ? first : new EntryList());
    }

    EntryList getList(int listIndex) {
        return lists[listIndex];
    }

    boolean hasWaitingEntries() {
        return waitingCount > 0;
    }

    /** Adds a first-tier entry that the client already has. */
    void addFirstTierEntry(MirrorEntity entity, long version, boolean markedStale) {
        mirror.retainSlot(entity.slot);
        entity.getOrCreateHistory();
        first.addEntry(entity.slot, (int) version);
        first.setMark(first.size - 1, markedStale);
    }

    void enterOwnAvatar(MirrorEntity entity, EntityRecord state) {
        addFirstTierEntry(entity, state.version, false);
        writeCommand(ViewFormat.ENTER, FIRST, state.id);
        EntryEncoding.writeSnapshot(writer, state);
    }

    void leaveList(int listIndex, int index) {
        mirror.releaseSlot(lists[listIndex].slots[index]);
        removeEntry(listIndex, index);
        writeCommand(ViewFormat.LEAVE, listIndex, index);
    }

    /** Drops every reference into the mirror, without commands. */
    void releaseEntries() {
        releaseWaitingEntries();
        for (EntryList list : lists) {
            for (; list.size > 0; list.size--) {
                mirror.releaseSlot(list.slots[list.size - 1]);
            }
        }
    }

    /**
     * Makes the lists match the selector's bands, which it takes. New second-tier entities wait for {@link
     * #writeWaitingEntries}. An entity enters the first tier only while it is current, so that it is never shown stale
     * without a mark.
     *
     * @param required the entities that are in the first tier whatever their rank
     * @return false if a stale entity must enter the first tier later
     */
    boolean applySelection(NearestSelector selector, List<MirrorEntity> required, long nowMs) {
        hasStaleCandidate = false;
        required.forEach(entity -> selector.requireFirstTier(entity.slot));
        int firstTierSize = first.size;
        for (int listIndex = FIRST + 1; listIndex < lists.length; listIndex++) {
            reviseSecondTier(selector, listIndex, nowMs);
        }
        for (int index = firstTierSize - 1; index >= 0; index--) {
            Band band = selector.takeBand(first.slots[index]);
            if (band != Band.ENTER_FIRST && band != Band.KEEP_FIRST) {
                removeFromFirstTier(index, band != Band.NONE);
            }
        }
        var firstTierSlots = new IntArrayList();
        var secondTierSlots = new IntArrayList();
        for (MirrorEntity entity : required) {
            if (selector.takeBand(entity.slot) != Band.NONE) {
                firstTierSlots.addInt(entity.slot);
            }
        }
        selector.drainEntering(firstTierSlots, secondTierSlots);
        firstTierSlots.forEachInt(slot -> enterFirstTier(mirror.getEntity(slot), nowMs));
        setWaitingEntries(secondTierSlots);
        return !hasStaleCandidate;
    }

    /** Enters as many of the selected second-tier entities as the gateway's load allows. */
    void writeWaitingEntries(long nowMs) {
        if (waitingCount == 0) {
            return;
        }
        int endIndex = Math.max(0, waitingCount - pacer.getEntriesPerFrame());
        while (waitingCount > endIndex) {
            int slot = waitingSlots[--waitingCount];
            Source source = table.sources[slot];
            if (source.active || (!source.gone && !source.isStale(nowMs))) {
                writeEnter(addSecondTierEntry(slot, table.getVersionBits(slot)), slot);
            } else {
                mirror.releaseSlot(slot);
            }
        }
        if (waitingCount == 0) {
            waitingSlots = NO_SLOTS;
            pacer.onFillingChange(false);
        }
    }

    private void setWaitingEntries(IntArrayList slots) {
        releaseWaitingEntries();
        if (!slots.isEmpty()) {
            waitingSlots = slots.toIntArray();
            waitingCount = waitingSlots.length;
            for (int slot : waitingSlots) {
                mirror.retainSlot(slot);
            }
            pacer.onFillingChange(true);
        }
    }

    private void releaseWaitingEntries() {
        if (waitingCount > 0) {
            pacer.onFillingChange(false);
        }
        while (waitingCount > 0) {
            mirror.releaseSlot(waitingSlots[--waitingCount]);
        }
        waitingSlots = NO_SLOTS;
    }

    private void reviseSecondTier(NearestSelector selector, int listIndex, long nowMs) {
        EntryList list = lists[listIndex];
        for (int index = list.size; (index = selector.skipSecondTier(list.slots, index - 1)) >= 0; ) {
            int slot = list.slots[index];
            Source source = table.sources[slot];
            if (selector.takeBand(slot) == Band.NONE || source.gone) {
                leaveList(listIndex, index);
            } else if (source.isStale(nowMs)) {
                hasStaleCandidate = true;
            } else {
                MirrorEntity entity = mirror.getEntity(slot);
                addFirstTierEntry(entity, entity.head.version, false);
                mirror.releaseSlot(slot);
                removeEntry(listIndex, index);
                writeCommand(ViewFormat.PROMOTE, listIndex, index);
                EntryEncoding.writeSnapshot(writer, entity.head);
            }
        }
    }

    private void removeFromFirstTier(int index, boolean demotes) {
        int slot = first.slots[index];
        int sentVersion = first.sentVersions[index];
        // An entry keeps its tier until the client has the versions that it is owed, and until its rank is known.
        if (!spatialIndex.containsSlot(slot) || table.getVersionBits(slot) - sentVersion > 0) {
            return;
        }
        if (demotes) {
            writeCommand(ViewFormat.DEMOTE, addSecondTierEntry(slot, sentVersion), index);
            removeEntry(FIRST, index);
        } else {
            leaveList(FIRST, index);
        }
    }

    private void enterFirstTier(MirrorEntity entity, long nowMs) {
        if (!entity.isVisible()) {
            return;
        }
        if (entity.source.isStale(nowMs)) {
            hasStaleCandidate = true;
        } else {
            addFirstTierEntry(entity, entity.head.version, false);
            writeEnter(FIRST, entity.slot);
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
        for (int index = -1;
                (index = EntryEncoding.writeSamples(writer, table.encodings, list, index + 1)) < list.size; ) {
            list.sentVersions[index] = table.getVersionBits(list.slots[index]);
            writer.writeByte(ViewFormat.SNAPSHOT);
            EntryEncoding.writeSnapshot(writer, mirror.getEntity(list.slots[index]).head);
        }
    }

    /** Adds an entry to the next list that is not longer than the average, and returns that list's index. */
    private int addSecondTierEntry(int slot, int versionBits) {
        do {
            enterListIndex = enterListIndex == SecondTierSchedule.LIST_COUNT ? 1 : enterListIndex + 1;
        } while (lists[enterListIndex].size * SecondTierSchedule.LIST_COUNT > secondTierCount);
        secondTierCount++;
        lists[enterListIndex].addEntry(slot, versionBits);
        return enterListIndex;
    }

    private void removeEntry(int listIndex, int index) {
        secondTierCount -= listIndex == FIRST ? 0 : 1;
        lists[listIndex].removeEntry(index);
    }

    private void writeEnter(int listIndex, int slot) {
        writer.writePacked(ViewFormat.ENTER | listIndex << 8, 2);
        if (!table.writeCachedEntry(slot, writer)) {
            int offset = writer.size();
            EntityRecord head = mirror.getEntity(slot).head;
            writer.writeVarint(head.id);
            EntryEncoding.writeSnapshot(writer, head);
            table.cacheEntry(slot, writer, offset);
        }
    }

    private void writeCommand(int command, int listIndex, long operand) {
        writer.writeByte(command);
        writer.writeByte(listIndex);
        writer.writeVarint(operand);
    }
}
