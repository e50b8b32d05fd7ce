package dev.throng.loadtest.run;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.throng.loadtest.scenario.Scenario;
import dev.throng.server.UsageException;
import dev.throng.server.admin.NodeStatus;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.io.PrintStream;
import java.nio.charset.StandardCharsets;
import java.time.Instant;
import java.util.List;
import java.util.Objects;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Reads commands from a supervising program, and writes events to it as lines of JSON. loadtest/README.md has the formats. */
final class SupervisorControl implements RunControl {
    private static final Logger LOG = LoggerFactory.getLogger(SupervisorControl.class);
    private static final String START_PREFIX = "start ";
    private static final String STOP = "stop";

    private final BufferedReader input;
    private final PrintStream output;

    SupervisorControl(InputStream input, PrintStream output) {
        this.input = new BufferedReader(new InputStreamReader(input, StandardCharsets.UTF_8));
        this.output = output;
    }

    @Override
    public @Nullable Instant waitForStart(int avatarCount) {
        writeEvent(createEvent("ready").put("avatarCount", avatarCount));
        String command = readCommand();
        if (command.startsWith(START_PREFIX)) {
            return RemoteRun.parseTime("start time", command.substring(START_PREFIX.length()));
        }
        var _ = parseStop(command);
        return null;
    }

    @Override
    public void followWorkers(
            BotWorkers workers, Scenario scenario, RunClock clock, Supplier<List<NodeStatus>> statuses)
            throws IOException, InterruptedException {
        Thread.ofPlatform().daemon().start(() -> workers.stopScenario(waitForStop()));
        workers.waitUntilFinished(clock, scenario, second -> {
            ObjectNode progress = BotWorker.MAPPER.valueToTree(workers.takeProgress());
            writeEvent(createEvent("progress").put("second", second).setAll(progress));
        });
    }

    @Override
    public void reportFinished() {
        writeEvent(createEvent("finished"));
    }

    /** A mistyped command must not end a run. */
    private Instant waitForStop() {
        while (true) {
            try {
                return parseStop(readCommand());
            } catch (UsageException e) {
                LOG.warn("ignored: {}", e.getMessage());
            }
        }
    }

    private static Instant parseStop(String command) {
        if (command.equals(STOP)) {
            return Instant.now();
        }
        if (command.startsWith(STOP + " ")) {
            return RemoteRun.parseTime("stop time", command.substring(STOP.length() + 1));
        }
        throw new UsageException(
                "command='%s' must be 'start TIME', once, or 'stop' or 'stop TIME'".formatted(command));
    }

    /** The end of the input means that the supervisor is gone, and counts as a stop. */
    private String readCommand() {
        try {
            return Objects.requireNonNullElse(input.readLine(), STOP).strip();
        } catch (IOException _) {
            return STOP;
        }
    }

    private static ObjectNode createEvent(String name) {
        return BotWorker.MAPPER.createObjectNode().put("event", name);
    }

    private void writeEvent(JsonNode event) {
        output.println(event);
        output.flush();
    }
}
