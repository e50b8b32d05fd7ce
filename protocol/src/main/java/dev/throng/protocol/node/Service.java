package dev.throng.protocol.node;

/** The recipient of a message within a node. The ordinal is the wire value: append only. */
public enum Service {
    REPLICATION,
    /** Messages between the world components of nodes. */
    WORLD,
    /** A {@link GatewayRequest}. */
    GATEWAY_REQUEST,
    /** Messages for {@link RegionStreams}. */
    STREAM,
    /** A {@link WorldNotice}. */
    WORLD_NOTICE,
    /** Messages from {@link RegionStreams} for the gateway's mirror. */
    MIRROR,
    /** A batch of voice frames, between gateways. */
    SESSION,
    /** A {@link DirectoryRequest}. */
    DIRECTORY;

    /** Returns whether the gateway component receives this service; the world component receives the others. */
    public boolean isGatewayService() {
        return this == WORLD_NOTICE || this == MIRROR || this == SESSION;
    }
}
