package dev.throng.server.rules;

import dev.throng.protocol.codec.RecordCodec;
import dev.throng.rules.GameRules;
import dev.throng.world.entity.RulesCall;
import dev.throng.world.entity.RulesOutcome;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;

/**
 * The main class of a {@link RulesProcess}. Its argument is the jar's file. Its standard input and output carry length-prefixed frames: first the jar,
 * which it answers with a {@link LoadReply}, and then each {@link RulesCall}, which it answers with a {@link Reply}.
 */
public final class RulesWorker {
    /** {@code failureDescription} is empty, except for the first call of the process that throws. */
    record Reply(RulesOutcome outcome, String failureDescription) {
        static final RecordCodec<Reply> CODEC = RecordCodec.of(Reply.class);
    }

    /** {@code failureDescription} is empty if the jar has loaded. */
    record LoadReply(int stateVersion, String failureDescription) {
        static final RecordCodec<LoadReply> CODEC = RecordCodec.of(LoadReply.class);
    }

    private final GameRules rules;
    private boolean failureDescribed;

    private RulesWorker(GameRules rules) {
        this.rules = rules;
    }

    public static void main(String[] arguments) throws IOException {
        var input = new DataInputStream(System.in);
        var output = new DataOutputStream(System.out);
        System.setIn(InputStream.nullInputStream());
        System.setOut(System.err);
        Thread.setDefaultUncaughtExceptionHandler((_, cause) -> {
            if (!(cause instanceof EOFException)) {
                System.err.println("The process of the game rules failed: " + cause);
            }
            Runtime.getRuntime().halt(1);
        });
        RulesWorker worker;
        int stateVersion;
        try {
            worker = new RulesWorker(RulesLoader.load(RulesJar.unpack(readFrame(input)), Path.of(arguments[0])));
            stateVersion = RulesLoader.readStateVersion(worker.rules);
        } catch (IllegalArgumentException e) {
            writeFrame(output, LoadReply.CODEC.encode(new LoadReply(0, String.valueOf(e.getMessage()))));
            return;
        }
        // Initializes the codecs, so that their start-up time does not count toward the first call.
        RulesCall.CODEC.decode(RulesCall.CODEC.encode(new RulesCall.CreateState(1)));
        Reply.CODEC.encode(new Reply(RulesOutcome.REJECTED, ""));
        writeFrame(output, LoadReply.CODEC.encode(new LoadReply(stateVersion, "")));
        // This thread only reads, so the node's exit ends the process even while a call hangs.
        Executor executor = Executors.newSingleThreadExecutor(Thread.ofPlatform()
                .name("rules")
                .stackSize(RulesBudget.THREAD_STACK_BYTES)
                .factory());
        while (true) {
            RulesCall call = RulesCall.CODEC.decode(readFrame(input));
            executor.execute(() -> {
                try {
                    writeFrame(output, Reply.CODEC.encode(worker.evaluateCall(call)));
                } catch (IOException e) {
                    throw new UncheckedIOException(e);
                }
            });
        }
    }

    static byte[] readFrame(DataInputStream input) throws IOException {
        int length = input.readInt();
        byte[] frame = input.readNBytes(Math.max(0, length));
        if (frame.length != length) {
            throw new EOFException("frame with length=%d is incomplete".formatted(length));
        }
        return frame;
    }

    static void writeFrame(DataOutputStream output, byte[] frame) throws IOException {
        output.writeInt(frame.length);
        output.write(frame);
        output.flush();
    }

    private Reply evaluateCall(RulesCall call) {
        try {
            return new Reply(call.invokeRules(rules), "");
        } catch (RuntimeException e) {
            boolean aborted = e instanceof GuardedRules.Failure failure && failure.isLimitExceeded();
            String description = failureDescribed ? "" : String.valueOf(e.getMessage());
            failureDescribed = true;
            return new Reply(aborted ? RulesOutcome.ABORTED : RulesOutcome.REJECTED, description);
        }
    }
}
