package dev.throng.protocol.client;

/** Iterates over consecutive updates of one tier. After each successful {@link #moveToNext} it is the updated entity. */
public interface UpdateBatch extends EntityView {
    int MAX_SIZE = Long.SIZE;

    /** Moves to the next update. After the last one it returns false, and the next call starts again at the first. */
    boolean moveToNext();

    /** Makes the rest of this iteration omit the entities whose attachment is {@code attachment} itself. */
    void skipEntitiesWith(Object attachment);

    /** Makes every later {@link #moveToNext} return false. */
    void discardUpdates();
}
