package dev.throng.gateway.view;

import dev.throng.gateway.mirror.EntitySnapshot;
import dev.throng.gateway.mirror.SpatialIndex;
import dev.throng.gateway.stream.EntityState;
import dev.throng.gateway.stream.PackedPosition;
import dev.throng.protocol.client.ViewCursor;
import dev.throng.protocol.client.ViewFormat;
import dev.throng.protocol.game.AvatarState;
import dev.throng.protocol.game.Ids;
import dev.throng.protocol.game.Position;
import dev.throng.protocol.node.WorldNotice;
import org.agrona.collections.IntArrayList;

/** The gateway's copy of a client's lists. Each change also writes the command that makes it at the client. */
final class ViewLists {
    private static final int FIRST = ViewFormat.FIRST_TIER_LIST;
    private static final int[] NO_HANDLES = {};

    /** Entries that wait for their versions stay beside the selected ones. Objects then leave room in a cursor for 200 avatars. */
    private static final int MAX_SIZE_FOR_OBJECT = ViewCursor.MAX_ENTRY_COUNT - 200;

    final FirstTierList first = new FirstTierList();

    private final SecondTiers second;
    private final ViewRecord view;
    private final ViewContext context;
    private final Interests interests;
    private final FrameBuffer frame;
    private final EntitySnapshot entity;

    /** Whether a first-tier entry has no handle, so that only its identifier shows that a selected entity is already listed. */
    boolean hasUnresolvedEntry;

    /** The entities that are selected for the second tier and wait for the {@link EntryPacer}. */
    private int[] waitingHandles = NO_HANDLES;

    private boolean waitingMayBeListed;
    private int waitingCount;
    private boolean hasStaleCandidate;

    @SuppressWarnings("UnusedVariable") // The store keeps the compiler from removing the loads.
    private long prefetchChecksum;

    ViewLists(ViewContext context, ViewRecord view, Interests interests) {
        this.context = context;
        this.view = view;
        this.interests = interests;
        frame = context.frame;
        entity = context.snapshot;
        second = context.secondTiers;
        second.clearLists(view);
    }

    /** Loads the lists that a selection scans into the cache. */
    void prefetchEntries() {
        for (int listIndex = FIRST + 1; listIndex <= SecondTiers.LIST_COUNT; listIndex++) {
            prefetchChecksum += second.prefetchList(view.index, listIndex);
        }
    }

    boolean hasWaitingEntries() {
        return waitingCount > 0;
    }

    /** Enters the own avatar at the version of {@code attached}. */
    void enterOwnAvatar(WorldNotice.Attached attached, int handle, boolean performer) {
        AvatarState state = attached.state();
        Position position = state.position();
        entity.base.id = state.avatarId();
        entity.base.groupId = state.roster().groupId();
        entity.base.itemId = 0;
        entity.base.regionId = attached.regionId();
        entity.base.ownerNodeId = attached.ownerNodeId();
        entity.base.targetShardId = EntityState.NO_TARGET;
        entity.base.performer = performer;
        entity.base.customState = state.customState();
        entity.version = state.version();
        entity.position = PackedPosition.pack(position.x(), position.y(), position.z());
        entity.heading = state.heading();
        entity.lastInputSequence = state.lastInputSequence();
        addFirstTierEntry(handle);
        writeEnter(FIRST, entity);
    }

    /** Removes the first-tier entries that have ended. */
    void removeEndedEntries() {
        for (int index = first.size - 1; index > 0; index--) {
            if (first.hasFlag(index, FirstTierList.ENDED)) {
                interests.onEntryEnded(first.entityIds[index]);
                leaveFirstTier(index);
            }
        }
    }

    /**
     * Makes the lists match the selector's bands, which it takes. New second-tier entities wait for {@link #writeWaitingEntries}. An
     * entity enters the first tier only while it is current, so that it is never shown stale without a mark.
     *
     * @param requiredHandles the entities that are in the first tier whatever their rank
     * @return false if a stale entity must enter the first tier later
     */
    boolean applySelection(SpatialIndex spatialIndex, IntArrayList requiredHandles, long nowMs) {
        NearestSelector selector = context.selector;
        hasStaleCandidate = false;
        requiredHandles.forEachInt(selector::requireFirstTier);
        int firstTierSize = first.size;
        for (int listIndex = FIRST + 1; listIndex <= SecondTiers.LIST_COUNT; listIndex++) {
            reviseSecondTier(listIndex, nowMs);
        }
        for (int index = firstTierSize - 1; index >= 0; index--) {
            context.table.watchEntity(first.getHandle(index));
            NearestSelector.Band band = selector.takeBand(first.getHandle(index));
            if (band != NearestSelector.Band.ENTER_FIRST && band != NearestSelector.Band.KEEP_FIRST) {
                removeFromFirstTier(spatialIndex, index, band != NearestSelector.Band.NONE);
            }
        }
        var firstTierHandles = new IntArrayList();
        var secondTierHandles = new IntArrayList();
        requiredHandles.forEachInt(handle -> {
            if (selector.takeBand(handle) != NearestSelector.Band.NONE) {
                firstTierHandles.addInt(handle);
            }
        });
        selector.drainEntering(firstTierHandles, secondTierHandles);
        firstTierHandles.forEachInt(handle -> enterFirstTier(handle, nowMs));
        setWaitingEntries(secondTierHandles.toIntArray());
        return !hasStaleCandidate;
    }

    /** Enters as many of the selected second-tier entities as the thread's load allows. */
    void writeWaitingEntries(long failoverAgeMs) {
        if (waitingCount == 0) {
            return;
        }
        int endIndex = Math.max(0, waitingCount - context.pacer.getEntriesPerFrame(waitingCount, failoverAgeMs));
        context.table.prefetchEntities(waitingHandles, endIndex, waitingCount, entity);
        while (waitingCount > endIndex) {
            int handle = waitingHandles[--waitingCount];
            if (readEntrant(handle, waitingMayBeListed)) {
                writeEnter(second.addEntry(view.index, handle, (int) entity.version), entity);
            }
        }
        if (waitingCount == 0) {
            waitingHandles = NO_HANDLES;
            context.pacer.onFillingChange(false);
        }
    }

    void close() {
        setWaitingEntries(NO_HANDLES);
        second.clearLists(view);
    }

    private void setWaitingEntries(int[] handles) {
        if (hasWaitingEntries() != (handles.length > 0)) {
            context.pacer.onFillingChange(handles.length > 0);
        }
        waitingHandles = handles;
        waitingCount = handles.length;
        waitingMayBeListed = hasUnresolvedEntry;
    }

    private void reviseSecondTier(int listIndex, long nowMs) {
        long[] entries = second.getEntries(view.index, listIndex);
        int movingCount = context.selector.findMovingEntries(entries, second.getSize(view.index, listIndex));
        for (int remaining = movingCount; remaining > 0; remaining--) {
            int index = context.selector.movingIndexes[remaining - 1];
            int handle = Entries.getHandle(entries[index]);
            if (context.selector.takeBand(handle) == NearestSelector.Band.NONE || !readVisibleEntity(handle)) {
                frame.writeCommand(ViewFormat.LEAVE, listIndex, index);
                second.removeEntry(view.index, listIndex, index);
            } else if (canEnterFirstTier(nowMs)) {
                addFirstTierEntry(handle);
                frame.writeCommand(ViewFormat.PROMOTE, listIndex, index);
                frame.states.writeNextSnapshot(entity, Entries.getVersion(entries[index]));
                frame.bits.alignToByte();
                second.removeEntry(view.index, listIndex, index);
            } else {
                hasStaleCandidate = true;
            }
        }
    }

    private void removeFromFirstTier(SpatialIndex spatialIndex, int index, boolean demotes) {
        int handle = first.getHandle(index);
        // An entry keeps its tier until the client has the versions that it is owed, and until its rank is known.
        if (first.hasFlag(index, FirstTierList.BEHIND)
                || spatialIndex.findPosition(handle) == SpatialIndex.NO_POSITION) {
            return;
        }
        // The mirror's thread can apply a logout after this frame's update. The next update ends the entry.
        context.table.readEntity(handle, entity);
        if (!entity.isInWorld() && (int) entity.version - first.getSentVersion(index) > 0) {
            return;
        }
        if (demotes) {
            frame.writeCommand(
                    ViewFormat.DEMOTE, second.addEntry(view.index, handle, first.getSentVersion(index)), index);
            first.removeEntry(index);
        } else {
            leaveFirstTier(index);
        }
    }

    private void enterFirstTier(int handle, long nowMs) {
        if (!readEntrant(handle, hasUnresolvedEntry)) {
            return;
        }
        if (canEnterFirstTier(nowMs)) {
            addFirstTierEntry(handle);
            writeEnter(FIRST, entity);
        } else {
            hasStaleCandidate = true;
        }
    }

    private boolean canEnterFirstTier(long nowMs) {
        return first.size < (Ids.isAvatar(entity.base.id) ? ViewCursor.MAX_ENTRY_COUNT : MAX_SIZE_FOR_OBJECT)
                && context.regions.isFresh(entity, nowMs);
    }

    /** Reads an entity into the snapshot, and returns whether it can enter a list. */
    private boolean readEntrant(int handle, boolean mayBeListed) {
        return readVisibleEntity(handle) && !(mayBeListed && first.containsEntity(entity.base.id));
    }

    private boolean readVisibleEntity(int handle) {
        context.table.readEntity(handle, entity);
        return entity.isInWorld() && interests.isVisible(entity.base, entity.position);
    }

    private void addFirstTierEntry(int handle) {
        context.table.watchEntity(handle);
        first.addEntry(
                entity.base.id,
                handle,
                entity.version,
                entity.getNextShardId(),
                view.owner.hasBlocked(entity.base.id) ? FirstTierList.BLOCKED : 0);
    }

    private void leaveFirstTier(int index) {
        first.removeEntry(index);
        frame.writeCommand(ViewFormat.LEAVE, FIRST, index);
    }

    private void writeEnter(int listIndex, EntitySnapshot snapshot) {
        frame.writeCommand(ViewFormat.ENTER, listIndex);
        frame.bits.writeNumber(snapshot.base.id);
        frame.states.writeFirstSnapshot(snapshot);
        boolean own = listIndex == FIRST && first.size == 1;
        if (own) {
            frame.bits.writeNumber(snapshot.lastInputSequence);
        }
        frame.bits.alignToByte();
    }
}
