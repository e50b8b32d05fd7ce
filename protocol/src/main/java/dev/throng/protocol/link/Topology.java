package dev.throng.protocol.link;

import java.util.List;

/** The nodes that can relay. Each runs a world component, so no dedicated gateway is among them. Any thread may read it. */
public interface Topology {
    /** The component's thread calls it after each poll. */
    default void refresh() {}

    /** Returns the nodes that probably hold the replicas of {@code nodeId}'s shards; none for a dedicated gateway. */
    List<Integer> listReplicaNodeIds(int nodeId);
}
