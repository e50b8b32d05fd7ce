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

    @Option(
            names = "--pin-session-threads",
            arity = "1",
            paramLabel = "BOOLEAN",
            preprocessor = NonEmptyBoolean.class,
            description =
                    "Whether each session thread gets its own share of the CPUs, on Linux and without a CPU limit.")
    boolean sessionThreadsPinned = true;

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
