package dev.throng.gateway.view;

import dev.throng.protocol.game.Roster;
import dev.throng.protocol.node.Component;
import dev.throng.protocol.node.WorldNotice;
import java.util.Map;

/**
 * The gateway's mirror of the world, and each session's view of it. It receives {@code Service.MIRROR}, and runs on
 * the gateway thread with the sessions, which own the {@link Directory} and pass on what concerns the views.
 */
public interface Views extends Component {
    /**
     * Opens the view of an attached session.
     *
     * @param cursor what the client's view decoder returned as its resume cursor, or empty for a new view, whose own
     *     avatar enters at {@code attached.state().version()}
     */
    View openView(WorldNotice.Attached attached, byte[] cursor, Owner owner);

    /** Returns the region that owns the latest mirrored version of the entity, or 0. */
    int findRegionId(long entityId);

    /** Receives every notice, after the directory was updated. */
    void onNotice(WorldNotice notice);

    /** Returns counters and gauges for metrics. */
    Map<String, Long> getCounters();

    /** One session's view. It sends {@code GatewayRequest.Gather} for the session's group by itself. */
    interface View {
        void setPinned(long avatarId, boolean pinned);

        /** Returns whether another online member of the group stands within {@code distance} of the point. */
        boolean isNearGroupMember(int x, int y, int distance);

        /** Sends the whole second tier at once, and then at a higher rate, since a new gateway needs time to take it over. */
        void prepareMigration();

        void close();
    }

    /** The session of a view. */
    interface Owner {
        /** Returns whether the client keeps up. While it does not, the view sends nothing and falls behind. */
        boolean isWritable();

        /** Sends one complete WebSocket message, which starts with the byte 0. The bytes are valid during the call. The first frame of a new view has the own avatar's entry. */
        void sendFrame(byte[] bytes, int offset, int length);

        /**
         * Reports each newly mirrored version of the own avatar at once, whether or not the client is writable.
         *
         * @param regionId the region that applies the next input: the target, if this version departs. It is a home
         *     shard after a logout, which is reported after the frame with the last version was sent.
         */
        void onOwnVersion(long lastInputSequence, int regionId);

        void onRosterChange(Roster roster);

        /** Reports a newly mirrored version of the own avatar with a teleport, so that the session migrates at once. */
        default void onTeleported() {}

        /**
         * Reports that versions which the client needs are no longer retained. The view has closed itself; the session
         * attaches again, resets the client and opens a new view.
         */
        void onResetRequired();
    }
}
