package dev.throng.protocol.settings;

import dev.throng.protocol.game.Limits;

/**
 * What a studio can change while its cluster runs. The components are also the fields of the JSON form. Entries and snapshots store
 * this record, so a change to its components or to {@link #DEFAULT} needs a new world format.
 *
 * @param groundObjectLifetimeSeconds the time after which a dropped item returns to the avatar that dropped it
 */
public record Settings(int groundObjectLifetimeSeconds) {
    public static final Settings DEFAULT = new Settings(600);

    private static final int MAX_LIFETIME_SECONDS = 7 * 24 * 3_600;

    public Settings {
        Limits.requireRange("groundObjectLifetimeSeconds", groundObjectLifetimeSeconds, 1, MAX_LIFETIME_SECONDS);
    }

    public Settings withGroundObjectLifetimeSeconds(int seconds) {
        return new Settings(seconds);
    }
}
