package dev.throng.gateway.mirror;

import dev.throng.protocol.game.Limits;

/** Arithmetic on times that repeat with every tick. */
public final class TickPhase {
    private TickPhase() {}

    /** Returns the first time after {@code afterNs} that is a whole number of ticks from {@code phaseNs}. */
    public static long findNextTimeNs(long phaseNs, long afterNs) {
        return afterNs + 1 + Math.floorMod(phaseNs - afterNs - 1, Limits.TICK_NS);
    }
}
