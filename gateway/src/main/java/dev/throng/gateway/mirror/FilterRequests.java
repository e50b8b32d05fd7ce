package dev.throng.gateway.mirror;

import dev.throng.gateway.stream.CellSet;
import dev.throng.gateway.stream.StreamFilter;
import dev.throng.gateway.stream.StreamReply;
import org.agrona.collections.Long2LongHashMap;
import org.agrona.collections.LongHashSet;

/**
 * What the views need of one region, the filter that its leader has been asked for, and the one that it has confirmed. One version is
 * in flight at a time, so a late leader gets fewer changes. Only a view that is waiting for an entity's next version adds a second, which
 * leaves with the next repeat of the request. A removal waits for the next renewal.
 */
final class FilterRequests {
    private final Long2LongHashMap demandTimesNsById;
    private CellSet cells = new CellSet();

    // How the need differs from the requested filter.
    private boolean changed = true;
    private boolean hasAdditions;
    private boolean hasAwaitedAdditions;
    private boolean hasAdditionsWithHistory;

    private StreamFilter requestedFilter = StreamFilter.NONE;
    private StreamFilter previousFilter = StreamFilter.NONE;
    private byte[] encodedFilter = requestedFilter.encode();
    private long version = StreamReply.Update.NO_FILTER_VERSION;
    private boolean inFlight;
    private boolean awaited;
    private boolean historyRequested;

    private StreamFilter confirmedFilter = StreamFilter.NONE;
    private long confirmedVersion = StreamReply.Update.NO_FILTER_VERSION;

    FilterRequests(Long2LongHashMap demandTimesNsById) {
        this.demandTimesNsById = demandTimesNsById;
    }

    long getVersion() {
        return version;
    }

    byte[] getEncodedFilter() {
        return encodedFilter;
    }

    StreamFilter getConfirmedFilter() {
        return confirmedFilter;
    }

    boolean isInFlight() {
        return inFlight;
    }

    /** Returns whether a viewer waits for cells of the version in flight. */
    boolean isAwaited() {
        return awaited;
    }

    /** Returns {@link dev.throng.gateway.stream.StreamRequest.Subscribe#historyRequested} for the current version. */
    boolean isHistoryRequested() {
        return historyRequested;
    }

    boolean hasAdditions() {
        return hasAdditions;
    }

    void addCells(CellSet addedCells, boolean cellsAwaited) {
        if (!addedCells.isEmpty()) {
            cells.addAll(addedCells);
            changed = true;
            hasAdditions = true;
            hasAwaitedAdditions |= cellsAwaited;
        }
    }

    void setCells(CellSet newCells) {
        if (!newCells.equals(cells)) {
            addCells(newCells.subtract(cells), false);
            cells = newCells;
            changed = true;
        }
    }

    /** Returns whether the entity is an addition. */
    boolean demandEntity(long entityId, long runningNs) {
        long previousNs = demandTimesNsById.get(entityId);
        demandTimesNsById.put(entityId, Math.max(previousNs, runningNs));
        boolean added = previousNs == demandTimesNsById.missingValue();
        changed |= added;
        hasAdditions |= added;
        return added;
    }

    /** Declares that a view has an earlier version of an entity among the additions. */
    void requestHistory() {
        hasAdditionsWithHistory = hasAdditions;
    }

    void expireEntities(long minRunningNs) {
        changed |= demandTimesNsById.values().removeIf(runningNs -> runningNs < minRunningNs);
    }

    /** Removes the needed cells that the leader has not confirmed from {@code coveredCells}. */
    void removeUnconfirmedCells(CellSet coveredCells) {
        if (hasAdditions || confirmedVersion != version) {
            coveredCells.removeAll(cells.subtract(confirmedFilter.cells()));
        }
    }

    /** No answer to an earlier attempt counts, so the next request may have a new version. */
    void onNewAttempt() {
        inFlight = false;
    }

    /** Call it before each request. */
    void updateRequest() {
        if (changed && (!inFlight || (hasAdditionsWithHistory && confirmedVersion == version - 1))) {
            var entityIds = new LongHashSet(demandTimesNsById.size());
            demandTimesNsById.forEachLong((entityId, _) -> entityIds.add(entityId));
            previousFilter = requestedFilter;
            requestedFilter = new StreamFilter(new CellSet(cells), entityIds);
            encodedFilter = requestedFilter.encode();
            version++;
            awaited |= hasAwaitedAdditions;
            historyRequested = hasAdditionsWithHistory;
            changed = false;
            hasAdditionsWithHistory = false;
            hasAdditions = false;
            hasAwaitedAdditions = false;
        }
        inFlight = confirmedVersion != version;
    }

    /** Takes an update's filter version, and returns whether {@link #getConfirmedFilter} has changed. */
    boolean confirmVersion(long updateVersion) {
        if (updateVersion == confirmedVersion) {
            return false;
        }
        confirmedVersion = updateVersion;
        inFlight = updateVersion != version;
        awaited &= inFlight;
        StreamFilter olderFilter = updateVersion == version - 1 ? previousFilter : StreamFilter.NONE;
        confirmedFilter = inFlight ? olderFilter : requestedFilter;
        return true;
    }
}
