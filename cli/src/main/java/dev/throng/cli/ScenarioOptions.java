package dev.throng.cli;

import dev.throng.client.ClientTransport;
import dev.throng.loadtest.cluster.CpuList;
import dev.throng.loadtest.scenario.ScenarioException;
import dev.throng.loadtest.scenario.ScenarioSource;
import dev.throng.server.UsageException;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Help.Visibility;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The scenario file of a command, and the options of its bots. */
final class ScenarioOptions {
    @Parameters(
            index = "0",
            paramLabel = "FILE",
            description = "The scenario file.",
            showDefaultValue = Visibility.NEVER)
    Path file = Path.of("");

    @Option(names = "--scale", paramLabel = "S", description = "Multiplies the avatar counts, and keeps the densities.")
    double scale = 1;

    @Option(names = "--seed", paramLabel = "K", description = "Replaces the scenario's seed.")
    @Nullable
    Long seed;

    @Option(names = "--bot-cpus", paramLabel = "LIST", description = "The CPUs of the bots, such as 10-31.")
    @Nullable
    String botCpus;

    @Option(names = "--transport", paramLabel = "websocket|udp", description = "The bots' transport.")
    ClientTransport transport = ClientTransport.DEFAULT;

    ScenarioSource readSource() {
        return readSource(file, scale, seed);
    }

    /** Reads and validates a scenario. Throws {@link UsageException} if it is invalid. */
    static ScenarioSource readSource(Path file, double scale, @Nullable Long seed) {
        try {
            ScenarioSource source = ScenarioSource.read(file, scale, seed);
            var _ = source.load();
            return source;
        } catch (ScenarioException e) {
            throw new UsageException(String.valueOf(e.getMessage()));
        }
    }

    @Nullable
    CpuList parseBotCpus() {
        return CpuList.parseOptional("--bot-cpus", botCpus);
    }
}
