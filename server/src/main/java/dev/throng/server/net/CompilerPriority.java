package dev.throng.server.net;

import io.netty.channel.epoll.Epoll;
import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Lets the optimizing compiler have little but idle CPU time. It is always runnable while it has work, so on a starved node it would
 * get as much as the world thread. C1 keeps its priority, so no code stays interpreted. See journal/starved-nodes.md.
 */
public final class CompilerPriority {
    private static final Logger LOG = LoggerFactory.getLogger(CompilerPriority.class);

    /** The thread then weighs a ninth of an ordinary one. */
    private static final int NICE_VALUE = 10;

    private CompilerPriority() {}

    /** Does nothing outside Linux. A process without privileges cannot undo it. */
    public static void lowerC2Priority() {
        if (!Epoll.isAvailable()) {
            return;
        }
        try (DirectoryStream<Path> threads = Files.newDirectoryStream(Path.of("/proc/self/task"))) {
            for (Path thread : threads) {
                if (isC2Thread(thread)
                        && !Linux.trySetNiceValue(
                                Integer.parseInt(thread.getFileName().toString()), NICE_VALUE)) {
                    LOG.debug("The system refused niceValue={} for thread={}", NICE_VALUE, thread);
                }
            }
        } catch (IOException e) {
            LOG.warn("The compiler's threads were not found, so they keep their priority", e);
        }
    }

    private static boolean isC2Thread(Path thread) {
        try {
            return Files.readString(thread.resolve("comm")).startsWith("C2 Compiler");
        } catch (IOException _) {
            // The thread has ended.
            return false;
        }
    }
}
