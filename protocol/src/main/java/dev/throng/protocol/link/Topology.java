package dev.throng.protocol.link;

import java.util.List;

/** The nodes that can relay. Each runs a world component, so no dedicated gateway is among them. */
public interface Topology {
    List<Integer> listLiveNodeIds();

    /** Returns the nodes that probably hold the replicas of {@code nodeId}'s shards; none for a dedicated gateway. */
    List<Integer> listReplicaNodeIds(int nodeId);
}
