package dev.throng.loadtest.scenario;

import dev.throng.protocol.game.Limits;

/** One avatar's mean number of each action per minute. */
public record ActionRates(double chat, double emote, double trade, double push, double pickup, double drop) {
    public static final ActionRates NONE = new ActionRates(0, 0, 0, 0, 0, 0);

    /** An input carries at most one action. */
    public static final double MAX_TOTAL = 60_000.0 / Limits.TICK_MS;

    public double getTotal() {
        return chat + emote + trade + push + pickup + drop;
    }
}
