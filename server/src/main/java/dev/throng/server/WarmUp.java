package dev.throng.server;

import java.util.ServiceLoader;

/**
 * Runs the protocol code in memory before a process serves. A JVM links and interprets code at its first use, which
 * stalls the first region that a node leads, and its first failover. See journal/warm-up.md.
 *
 * <p>The simulator provides it, as a service because that module depends on this one.
 */
public interface WarmUp {
    void run();

    /** Runs the provider on the class path. Its simulated nodes log nothing. */
    static void runProvider() {
        LogConfigurator.runWithoutLogging(() -> ServiceLoader.load(WarmUp.class).forEach(WarmUp::run));
    }
}
