package dev.throng.protocol.node;

import java.util.Collection;
import java.util.List;

/** Publishes the committed frames of a node's region replicas to gateways. It runs on the world thread. */
public interface RegionStreams extends Component {
    /** Opens the stream of a replica. {@code entities} is a live view of its committed state. */
    Stream openStream(int regionId, Collection<? extends PublishedEntity> entities);

    /** Takes the {@link Clock} time at which the node's latest tick was due. Gateways time their inputs by it. */
    void onTick(long tickTimeNs);

    /** The stream of one replica. Every replica of a region is given identical frames. */
    interface Stream {
        /**
         * Retains a frame, and on the leader sends it to the subscribers. {@code frameNumber} grows by 1 from 1. A
         * region that owns entities has a frame every tick; an empty one has frames only while it receives messages.
         *
         * @param ownerNodeId the leader that proposed the tick
         * @param changedEntities each element is valid only until the next
         */
        void publishFrame(long frameNumber, int ownerNodeId, Iterable<? extends PublishedEntity> changedEntities);

        void setLeader(boolean leader);

        /** Returns how many gateways asked for a cell near the point, up to 500 ms ago. It costs one lookup, and is not replicated. */
        default int countSubscribers(int x, int y) {
            return 0;
        }

        /** Returns the stream's part of a snapshot: its slots and retained frames. Nobody mutates them. */
        List<byte[]> exportFrames();

        /** Continues from a snapshot that has replaced the replica's state. {@code chunks} is empty if it has no stream part. */
        void importFrames(long frameNumber, List<byte[]> chunks);

        void close();
    }
}
