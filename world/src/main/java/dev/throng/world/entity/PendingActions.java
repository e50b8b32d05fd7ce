package dev.throng.world.entity;

import dev.throng.protocol.codec.ByteReader;
import dev.throng.protocol.codec.ByteWriter;
import org.agrona.collections.LongArrayList;

/** An avatar's applied actions that have no final result yet.  */
public final class PendingActions {
    private static final int PICKUP_FLAG = 1;
    private static final int ENDED_SESSION_FLAG = 2;
    private static final int FLAG_BITS = 2;

    /** The sequence number of the logout that waits for the session's other actions, or 0. */
    public long logoutSequence;

    /** Each action is its sequence number, shifted left by {@link #FLAG_BITS}, plus its flags. */
    private final LongArrayList actions = new LongArrayList(0, -1);

    public boolean isEmpty() {
        return actions.isEmpty() && logoutSequence == 0;
    }

    public void addAction(long sequence, boolean pickup) {
        actions.addLong(sequence << FLAG_BITS | (pickup ? PICKUP_FLAG : 0));
    }

    /** Removes the action, if it is present, and returns whether its session has ended. */
    public boolean removeAction(long sequence) {
        for (int index = 0; index < actions.size(); index++) {
            if (actions.getLong(index) >> FLAG_BITS == sequence) {
                return (actions.removeAt(index) & ENDED_SESSION_FLAG) != 0;
            }
        }
        return false;
    }

    public void markSessionEnded() {
        actions.replaceAll(action -> action | ENDED_SESSION_FLAG);
    }

    public boolean hasAction() {
        return !actions.isEmpty();
    }

    public boolean hasActionOfCurrentSession() {
        return countActions(ENDED_SESSION_FLAG) < actions.size();
    }

    public int countPickups() {
        return countActions(PICKUP_FLAG);
    }

    public void write(ByteWriter writer) {
        writer.writeVarint(logoutSequence);
        LongLists.write(writer, actions);
    }

    public void read(ByteReader reader) {
        logoutSequence = reader.readVarint();
        LongLists.read(reader, actions);
    }

    private int countActions(int flag) {
        return (int) actions.longStream().filter(action -> (action & flag) != 0).count();
    }
}
