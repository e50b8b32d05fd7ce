package dev.throng.loadtest.bots;

import dev.throng.loadtest.scenario.Population;
import org.agrona.collections.MutableLong;

/**
 * What the bots of one population share on one loop.
 *
 * @param avatarCount of the whole scenario
 * @param endTick the first tick after the scenario, which an early stop lowers
 */
record BotContext(
        BotEnvironment environment,
        long seed,
        int avatarCount,
        MutableLong endTick,
        Population population,
        TargetSelector targets) {}
