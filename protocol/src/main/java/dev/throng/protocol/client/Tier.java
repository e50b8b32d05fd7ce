package dev.throng.protocol.client;

/** How much of an entity a client receives. */
public enum Tier {
    /** Every version, in order, with its events. */
    FIRST,
    /** At least two versions a second while it changes, in order, without events. */
    SECOND
}
