package dev.throng.world.admin;

import dev.throng.protocol.game.Position;
import java.util.List;

/** The answer to an {@link ObjectCommand}. {@code objects} has the object after the command, if it exists. */
public record ObjectReport(Status status, List<Description> objects) {
    public enum Status {
        OK,
        NOT_FOUND,
        REMOVED,
        /** The object was created with another definition. */
        OTHER_DEFINITION,
        /** A removal names no recipient for the object's items. */
        NOT_EMPTY
    }

    /**
     * A shared object as the admin API shows it.
     *
     * @param timerMs the time until its timer expires, or 0
     * @param feedOrder as in {@link AvatarReport.Description}
     */
    public record Description(
            long objectId, Position position, byte[] state, List<Long> itemIds, int timerMs, long feedOrder) {}
}
