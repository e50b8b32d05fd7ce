package dev.throng.server.rules;

import dev.throng.protocol.codec.MalformedMessageException;
import dev.throng.world.entity.RulesCall;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.regex.Pattern;

/** A child JVM that runs {@link RulesWorker}. A JVM cannot stop a thread or limit its heap, but it can do both to a process. */
final class RulesProcess implements AutoCloseable {
    /** The JVM options that affect what Java code computes. Agents and JMX bind ports, and the child has its own heap and collector. */
    private static final Pattern INHERITED_OPTION = Pattern.compile("-D(?!com\\.sun\\.management\\.)|-Xbootclasspath/a:"
            + "|-[ed]s?a(:|$)|-(en|dis)able(system)?assertions|--(enable|add|illegal|sun-misc)-"
            + "|--(module-path|upgrade-module-path|patch-module)");

    private static final int LOAD_TIMEOUT_SECONDS = 120;

    private final Process process;
    private final DataInputStream input;
    private final DataOutputStream output;

    RulesProcess(List<String> nodeJvmOptions, String classPath, Path jarFile) throws IOException {
        var builder = new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString());
        nodeJvmOptions.stream()
                .filter(option -> INHERITED_OPTION.matcher(option).lookingAt())
                .forEach(builder.command()::add);
        Collections.addAll(
                builder.command(),
                "-XX:+UseSerialGC",
                "-Xms16m",
                "-Xmx1g",
                "-XX:+ExitOnOutOfMemoryError",
                "-XX:ActiveProcessorCount=2",
                "-XX:-UsePerfData",
                // Standard output carries the replies.
                "-XX:+DisplayVMOutputToStderr",
                "-Xlog:disable",
                "-Xlog:all=warning:stderr",
                "-Djava.awt.headless=true",
                "-cp",
                classPath,
                RulesWorker.class.getName(),
                jarFile.toAbsolutePath().toString());
        // nodeJvmOptions includes the options of these variables.
        builder.environment().keySet().removeAll(Set.of("JAVA_TOOL_OPTIONS", "JDK_JAVA_OPTIONS", "_JAVA_OPTIONS"));
        process = builder.redirectError(ProcessBuilder.Redirect.INHERIT).start();
        input = new DataInputStream(process.getInputStream());
        output = new DataOutputStream(process.getOutputStream());
    }

    /** Returns the state version of the jar's rules. */
    int loadJar(byte[] jar) throws IOException {
        // A constructor of the rules can block.
        CompletableFuture<Void> timeout = CompletableFuture.runAsync(
                this::close, CompletableFuture.delayedExecutor(LOAD_TIMEOUT_SECONDS, TimeUnit.SECONDS));
        try {
            RulesWorker.LoadReply reply = RulesWorker.LoadReply.CODEC.decode(exchangeFrames(jar));
            if (!reply.failureDescription().isEmpty()) {
                throw new InvalidJarException(reply.failureDescription());
            }
            return reply.stateVersion();
        } finally {
            timeout.cancel(false);
        }
    }

    /** Blocks until the call returns. Throws if the process exits or is closed first. */
    RulesWorker.Reply evaluateCall(RulesCall call) throws IOException {
        try {
            return RulesWorker.Reply.CODEC.decode(exchangeFrames(RulesCall.CODEC.encode(call)));
        } catch (MalformedMessageException e) {
            throw new IOException(e);
        }
    }

    /** Kills the process. Any thread may call it. */
    @Override
    public void close() {
        process.destroyForcibly();
    }

    private byte[] exchangeFrames(byte[] request) throws IOException {
        RulesWorker.writeFrame(output, request);
        return RulesWorker.readFrame(input);
    }
}
