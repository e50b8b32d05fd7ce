package dev.throng.loadtest.check;

import java.util.List;

/**
 * Judges part of the promises. It gets records and slots in time order, while {@link Run} is some seconds ahead. All checks get a
 * batch of records concurrently, while the run's facts do not change. The other calls are sequential.
 */
interface Check {
    default void onEntry(Entry entry) {}

    default void onEntries(List<Entry> entries) {
        for (Entry entry : entries) {
            onEntry(entry);
        }
    }

    default void onSlot(Snapshot snapshot) {}

    default void finish() {}
}
