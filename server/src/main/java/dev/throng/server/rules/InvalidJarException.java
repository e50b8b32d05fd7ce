package dev.throng.server.rules;

import java.io.IOException;

/** A rules jar that cannot run. The message gives the cause. */
public final class InvalidJarException extends IOException {
    private static final long serialVersionUID = 1;

    public InvalidJarException(String cause) {
        super("failed while loading the rules jar: " + cause);
    }
}
