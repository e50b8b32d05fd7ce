package dev.throng.loadtest.history;

/** A history that is missing, corrupt or of an unknown format. The message names the history and the cause. */
public final class HistoryException extends RuntimeException {
    private static final long serialVersionUID = 1;

    public HistoryException(String message) {
        super(message);
    }

    public HistoryException(String message, Throwable cause) {
        super(message + ": " + cause, cause);
    }
}
