package dev.throng.protocol.codec;

/** Bytes that are not a valid encoding. The message names the violated bound. */
public final class MalformedMessageException extends RuntimeException {
    private static final long serialVersionUID = 1;

    public MalformedMessageException(String message) {
        super(message);
    }
}
