package dev.throng.gateway;

import dev.throng.protocol.game.Identity;

/** Checks login tokens. It is called on the gateway thread, so it does no I/O. */
@FunctionalInterface
public interface TokenVerifier {
    /**
     * Returns the claims of {@code token}.
     *
     * @throws InvalidTokenException if the token is malformed, forged or expired
     */
    Identity verifyToken(String token) throws InvalidTokenException;

    /** A refused token. The message goes to the client, so it holds no secret. */
    final class InvalidTokenException extends Exception {
        private static final long serialVersionUID = 1;

        public InvalidTokenException(String message) {
            super(message, null, false, false);
        }
    }
}
