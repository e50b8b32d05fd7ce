package dev.throng.loadtest.check;

/** Judges part of the promises. It gets records and slots in time order, while {@link Run} is some seconds ahead. */
interface Check {
    default void onEntry(Entry entry) {}

    default void onSlot(Snapshot snapshot) {}

    default void finish() {}
}
