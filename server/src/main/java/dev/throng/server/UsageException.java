package dev.throng.server;

/** An invalid option or input. A command prints the message, which names the option, and exits with status 2. */
public final class UsageException extends RuntimeException {
    private static final long serialVersionUID = 1;

    public UsageException(String message) {
        super(message);
    }

    /** Throws unless {@code value} lies in {@code min..max}. */
    public static void requireRange(String optionName, long value, long min, long max) {
        if (value < min || value > max) {
            throw new UsageException("%s=%d must be in %d..%d".formatted(optionName, value, min, max));
        }
    }
}
