package dev.throng.replication.storage;

/** Holds immutable byte arrays of a state machine for as long as their handles are reachable. It makes nothing durable. */
public interface BlobStore {
    BlobStore HEAP = bytes -> () -> bytes;

    /** A handle on stored bytes. */
    interface Blob {
        /** Any thread may call it, and must not mutate the result. */
        byte[] readBytes();
    }

    /** Stores {@code bytes}, which nobody mutates afterwards. It does not block. */
    Blob storeBytes(byte[] bytes);
}
