package dev.throng.loadtest.run;

import dev.throng.server.LogConfigurator;
import java.util.ServiceLoader;

/** Runs the bots' code once before a scenario. The simulation module provides it, and depends on this one. */
public interface BotWarmUp {
    void run();

    /** Runs the provider on the class path, if there is one, and drops what it logs. */
    static void runProvider() {
        LogConfigurator.runWithoutLogging(
                () -> ServiceLoader.load(BotWarmUp.class).forEach(BotWarmUp::run));
    }
}
