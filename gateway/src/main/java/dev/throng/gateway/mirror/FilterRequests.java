package dev.throng.gateway.mirror;

import dev.throng.gateway.stream.CellSet;
import dev.throng.gateway.stream.StreamFilter;
import dev.throng.gateway.stream.StreamReply;
import org.agrona.collections.Long2LongHashMap;
import org.agrona.collections.LongHashSet;

/**
 * What the views need of one region, the filter that its leader has been asked for, and the one that it has confirmed. One version is
 * in flight at a time, so a late leader gets fewer changes. A removal waits for the next renewal.
 */
final class FilterRequests {
    private final Long2LongHashMap demandTimesNsById;
    private CellSet cells = new CellSet();

    // How the need differs from the requested filter.
    private boolean changed = true;
    private boolean hasAdditions;
    private boolean hasAwaitedAdditions;

    private StreamFilter requestedFilter = StreamFilter.NONE;
    private byte[] encodedFilter = requestedFilter.encode();
    private long version = StreamReply.Update.NO_FILTER_VERSION;
    private boolean inFlight;
    private boolean awaited;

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

    void demandEntity(long entityId, long runningNs) {
        long previousNs = demandTimesNsById.get(entityId);
        demandTimesNsById.put(entityId, Math.max(previousNs, runningNs));
        if (previousNs == demandTimesNsById.missingValue()) {
            changed = true;
            hasAdditions = true;
        }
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
        if (changed && !inFlight) {
            var entityIds = new LongHashSet(demandTimesNsById.size());
            demandTimesNsById.forEachLong((entityId, _) -> entityIds.add(entityId));
            requestedFilter = new StreamFilter(new CellSet(cells), entityIds);
            encodedFilter = requestedFilter.encode();
            version++;
            awaited |= hasAwaitedAdditions;
            changed = false;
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
        confirmedFilter = inFlight ? StreamFilter.NONE : requestedFilter;
        return true;
    }
}
