package dev.throng.loadtest.bots;

import dev.throng.loadtest.scenario.Population;

/**
 * What the bots of one population share on one loop.
 *
 * @param avatarCount of the whole scenario
 * @param endTick the first tick after the scenario's duration
 */
record BotContext(
        BotEnvironment environment,
        long seed,
        int avatarCount,
        long endTick,
        Population population,
        TargetSelector targets) {}
