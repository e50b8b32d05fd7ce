package dev.throng.gateway;

import dev.throng.protocol.game.Identity;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/** Checks login tokens. Any thread may call it, and it does no I/O. */
@FunctionalInterface
public interface TokenVerifier {
    /**
     * Returns the claims of {@code token}.
     *
     * @throws InvalidTokenException if the token is malformed, forged or expired
     */
    Identity verifyToken(String token) throws InvalidTokenException;

    /** Runs {@link #verifyToken} on {@code executor}. The result fails only with an {@link InvalidTokenException}. */
    default CompletableFuture<Identity> verifyTokenAsync(String token, Executor executor) {
        var result = new CompletableFuture<Identity>();
        executor.execute(() -> {
            try {
                result.complete(verifyToken(token));
            } catch (InvalidTokenException e) {
                result.completeExceptionally(e);
            }
        });
        return result;
    }

    /** Returns the issuer of the tickets that stand in for this verifier's tokens, or null if there are none. */
    default @Nullable Tickets findTickets() {
        return null;
    }

    /** A refused token. The message goes to the client, so it holds no secret. */
    final class InvalidTokenException extends Exception {
        private static final long serialVersionUID = 1;

        public InvalidTokenException(String message) {
            super(message, null, false, false);
        }
    }
}
