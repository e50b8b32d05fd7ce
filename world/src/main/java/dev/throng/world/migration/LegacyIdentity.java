package dev.throng.world.migration;

import dev.throng.protocol.game.Roster;

/** The claims of a login token, as formats 3 to 5 encode them. */
record LegacyIdentity(long avatarId, boolean performer, Roster party, long issuedAtMs, long expiresAtMs) {
    static final long MAX_EXPIRES_AT_MS = 253_402_300_800_000L;

    private static final long MAX_LOGIN_DELAY_MS = 600_000;

    /** Returns whether {@code timeMs} was in the future when a gateway verified the token. */
    boolean expiresBefore(long timeMs) {
        return expiresAtMs != 0 && timeMs - MAX_LOGIN_DELAY_MS > expiresAtMs;
    }
}
