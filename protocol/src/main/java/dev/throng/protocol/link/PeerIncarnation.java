package dev.throng.protocol.link;

import java.util.random.RandomGenerator;

/**
 * Decides which incarnation of a peer is the latest. Incarnations have no order, and a delayed path can deliver an
 * earlier one's packets last. Another incarnation is therefore accepted only with evidence that it is later: it follows
 * the current one on the direct path, or it returns a challenge that was drawn after the current one was accepted.
 */
final class PeerIncarnation {
    private final RandomGenerator random;
    private int value;
    private long challenge;
    private boolean directPathCurrent = true;

    PeerIncarnation(RandomGenerator random) {
        this.random = random;
        challenge = drawChallenge();
    }

    /** Returns the accepted incarnation, or 0. */
    int getValue() {
        return value;
    }

    long getChallenge() {
        return challenge;
    }

    /** Returns whether {@code incarnation} is, or has now become, the accepted one. */
    boolean tryAccept(int incarnation, boolean direct, long response) {
        if (incarnation == value) {
            directPathCurrent |= direct;
        } else if ((direct && directPathCurrent) || response == challenge) {
            value = incarnation;
            directPathCurrent = direct;
            challenge = drawChallenge();
        }
        return incarnation == value;
    }

    private long drawChallenge() {
        return random.nextLong(1, Long.MAX_VALUE);
    }
}
