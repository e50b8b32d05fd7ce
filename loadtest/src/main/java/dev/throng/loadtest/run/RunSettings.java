package dev.throng.loadtest.run;

import dev.throng.loadtest.cluster.LocalCluster;
import dev.throng.loadtest.scenario.Scenario;
import dev.throng.loadtest.scenario.Step;
import dev.throng.protocol.settings.Settings;
import dev.throng.server.UsageException;
import dev.throng.server.admin.SettingsJson;
import java.io.IOException;
import java.io.PrintStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The changes of a local cluster's settings that precede a run. */
public final class RunSettings {
    /** At up to this share of the default limit, random chat practically never exhausts a burst. */
    private static final double MAX_SHARE_OF_CHAT_LIMIT = 0.5;

    private record Change(String description, byte[] patch) {}

    private final List<Change> changes = new ArrayList<>();

    /** Lifts the limit of chat if {@code scenario} would reach it, and then applies {@code file}. Throws if that is invalid. */
    public RunSettings(Scenario scenario, @Nullable Path file) {
        if (findMaxChatsPerMinute(scenario) > MAX_SHARE_OF_CHAT_LIMIT * Settings.DEFAULT.chatsPerMinute()) {
            String patch = "{\"chatsPerMinute\": %d, \"chatBurst\": %d}"
                    .formatted(Settings.MAX_CHATS_PER_MINUTE, Settings.MAX_CHAT_BURST);
            changes.add(new Change(patch + " for the scenario's chat", patch.getBytes(StandardCharsets.UTF_8)));
        }
        if (file != null) {
            try {
                changes.add(new Change(file.toString(), SettingsJson.toUnconditionalPatch(Files.readAllBytes(file))));
            } catch (IOException e) {
                throw new UsageException("--settings=%s cannot be read: %s".formatted(file, e));
            } catch (IllegalArgumentException e) {
                throw new UsageException("--settings=%s: %s".formatted(file, e.getMessage()));
            }
        }
    }

    public void applyTo(LocalCluster cluster, PrintStream output) throws IOException {
        String address = cluster.getAdminAddress(cluster.listNodeIds().getFirst());
        for (Change change : changes) {
            cluster.getAdminClient().changeSettings(address, change.patch());
            output.printf("Applied the settings %s.%n", change.description());
        }
    }

    private static double findMaxChatsPerMinute(Scenario scenario) {
        return scenario.populations().stream()
                .flatMap(population -> Stream.concat(
                        Stream.of(population.actionsPerMinute()),
                        population.steps().stream()
                                .flatMap(step -> step.command() instanceof Step.SetRates(var rates)
                                        ? Stream.of(rates)
                                        : Stream.empty())))
                .mapToDouble(rates -> rates.chat())
                .max()
                .orElse(0);
    }
}
