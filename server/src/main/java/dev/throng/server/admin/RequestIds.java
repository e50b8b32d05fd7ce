package dev.throng.server.admin;

import dev.throng.protocol.game.Limits;
import java.nio.charset.StandardCharsets;
import java.util.UUID;

/** The identifiers with which callers mark a request and its repetitions. */
final class RequestIds {
    private static final int MAX_LENGTH = 128;

    private RequestIds() {}

    /** Returns the hash that the world stores. It is never 0, since a name-based UUID has its version there. */
    static long computeKey(String requestId) {
        Limits.requireRange("requestId.length", requestId.length(), 1, MAX_LENGTH);
        return UUID.nameUUIDFromBytes(requestId.getBytes(StandardCharsets.UTF_8))
                .getMostSignificantBits();
    }
}
