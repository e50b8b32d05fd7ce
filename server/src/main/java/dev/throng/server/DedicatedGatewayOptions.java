package dev.throng.server;

import picocli.CommandLine.Option;

/** The options of {@code throng gateway}. */
final class DedicatedGatewayOptions extends ServerOptions {
    private static final int MAX_SESSION_THREAD_COUNT = 256;

    @Option(
            names = "--session-threads",
            paramLabel = "N",
            description = "The threads that serve clients; by default, three quarters of the available CPUs.")
    int sessionThreadCount =
            Math.clamp(Runtime.getRuntime().availableProcessors() * 3L / 4, 1, MAX_SESSION_THREAD_COUNT);

    // It shortens the p99 of a tick's burst by 2 to 7 ms. It is off because a pinned thread cannot leave a CPU that a
    // virtual
    // machine's host is stealing; turn it on for dedicated CPUs. See journal/full-size/attempts.md.
    @Option(
            names = "--pin-session-threads",
            arity = "1",
            paramLabel = "BOOLEAN",
            preprocessor = NonEmptyBoolean.class,
            description =
                    "Whether each session thread gets its own share of the CPUs, on Linux and without a CPU limit.")
    boolean sessionThreadsPinned;

    @Override
    void validate() {
        super.validate();
        UsageException.requireRange("--session-threads", sessionThreadCount, 1, MAX_SESSION_THREAD_COUNT);
    }

    @Override
    int getAvatarCapacity() {
        return 0;
    }

    @Override
    boolean hasGateway() {
        return true;
    }
}
