package dev.throng.replication.storage;

/** The disk cannot be used, so the node must stop. The message is meant for the operator. */
public final class StorageException extends RuntimeException {
    private static final long serialVersionUID = 1;

    public StorageException(String message) {
        super(message);
    }

    public StorageException(String message, Throwable cause) {
        super(message, cause);
    }
}
