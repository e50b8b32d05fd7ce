package dev.throng.protocol.game;

/** An open offer, identified by {@code offererId} and {@code offerSequence}. */
public record Trade(long offererId, long offerSequence, long receiverId, long itemId, long requestedItemId) {}
