package com.example.glowstick;

import dev.throng.rules.GameRules;
import java.nio.ByteBuffer;
import java.util.Optional;

/**
 * Gives every avatar a glow stick. The action waves it in a colour, and gold is reserved for performers.
 *
 * <p>Payload: the colour byte. State: the colour byte, then the wave count as a big-endian {@code int}.
 */
public final class GlowStickRules implements GameRules {
    private static final byte WHITE = 0;
    private static final byte GOLD = 7;

    @Override
    public byte[] createState(long avatarId) {
        return encodeState(WHITE, 0);
    }

    @Override
    public Optional<byte[]> applyAction(Actor actor, byte[] payload) {
        if (payload.length != 1) {
            return Optional.empty();
        }
        byte colour = payload[0];
        if (colour < WHITE || colour > GOLD || (colour == GOLD && !actor.performer())) {
            return Optional.empty();
        }
        // An avatar that was created before these rules were installed has an empty state.
        int waveCount =
                actor.state().length == 0 ? 0 : ByteBuffer.wrap(actor.state()).getInt(1);
        return Optional.of(encodeState(colour, waveCount + 1));
    }

    private static byte[] encodeState(byte colour, int waveCount) {
        return ByteBuffer.allocate(1 + Integer.BYTES)
                .put(colour)
                .putInt(waveCount)
                .array();
    }
}
