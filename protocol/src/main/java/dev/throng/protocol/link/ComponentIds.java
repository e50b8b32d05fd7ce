package dev.throng.protocol.link;

import dev.throng.protocol.node.ShardIds;

/** A component identifier is twice its server's identifier, plus 1 for the gateway. */
public final class ComponentIds {
    public static final int MIN_ID = of(1, false);
    public static final int MAX_ID = of(ShardIds.MAX_NODE_ID, true);

    private ComponentIds() {}

    public static int of(int nodeId, boolean gateway) {
        return nodeId * 2 + (gateway ? 1 : 0);
    }

    public static int getNodeId(int componentId) {
        return componentId / 2;
    }

    public static boolean isGateway(int componentId) {
        return componentId % 2 == 1;
    }

    /** Returns the other component of the same server. */
    static int getSiblingId(int componentId) {
        return componentId ^ 1;
    }
}
