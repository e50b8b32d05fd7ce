package dev.throng.protocol.node;

/** What a node accepts, as it advertises. */
public enum NodeState {
    ACTIVE,
    /** It gives up its leaderships and sessions, and keeps its replicas. It may be restarted but not removed. */
    DRAINING,
    /** It drains, and the leaders move its replicas to other nodes. */
    DECOMMISSIONING,
    /** No shard needs it or its disk. */
    DECOMMISSIONED;

    public boolean isLeaving() {
        return this == DECOMMISSIONING || this == DECOMMISSIONED;
    }
}
