package dev.throng.protocol.node;

/** Where clients send their datagrams to a gateway. */
public record PublicAddress(String host, int port) {
    /** Stands for a gateway without UDP. */
    public static final PublicAddress NONE = new PublicAddress("", 0);
}
