package dev.throng.gateway.datagram;

/** The states of a {@link DatagramConnection}, and their legal transitions. */
enum ConnectionState {
    /** Messages pass through unchanged. The gateway has sent none, since it has not verified the client's token. */
    UNAUTHENTICATED,

    /** Messages pass through unchanged, and the client may ask for an offer. Browsers and standbys stay here. */
    WEBSOCKET,

    /** Messages are in the stream, whose segments take the WebSocket: after the offer, and after a fallback. */
    STREAM_OVER_WEBSOCKET,

    /** The client has proved its address, and segments travel over UDP. */
    STREAM_OVER_UDP,
    CLOSED;

    boolean canBecome(ConnectionState next) {
        return switch (this) {
            case UNAUTHENTICATED -> next == WEBSOCKET || next == CLOSED;
            case WEBSOCKET, STREAM_OVER_UDP -> next == STREAM_OVER_WEBSOCKET || next == CLOSED;
            case STREAM_OVER_WEBSOCKET -> next == STREAM_OVER_UDP || next == CLOSED;
            case CLOSED -> false;
        };
    }
}
