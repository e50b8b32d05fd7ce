package dev.throng.cli;

import dev.throng.loadtest.run.BotSettings;
import dev.throng.loadtest.run.Machine;
import dev.throng.loadtest.run.RemoteRun;
import dev.throng.server.UsageException;
import dev.throng.server.security.Credentials;
import java.io.IOException;
import java.net.URI;
import java.net.URISyntaxException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Help.Visibility;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Plays one machine's share of a scenario against a running cluster. */
@Command(
        name = "bots",
        description = "Plays one shard of a scenario's bots against a running cluster, and records their history.",
        showDefaultValues = true)
final class BotsCommand implements Callable<Integer> {
    private static final Pattern SHARD = Pattern.compile("(\\d{1,4})/(\\d{1,4})");
    private static final long MAX_WEIGHT = 1_000_000_000_000L;

    @Mixin
    ScenarioOptions scenarioOptions = new ScenarioOptions();

    @Option(
            names = "--connect",
            required = true,
            split = ",",
            paramLabel = "ADDRESSES",
            description = "The client addresses of some gateways: ws:// or wss:// URLs, or HOST:PORT for ws://.",
            showDefaultValue = Visibility.NEVER)
    List<String> gatewayAddresses = new ArrayList<>();

    @Option(
            names = "--shard",
            paramLabel = "I/N",
            description = "This machine's area of spawn positions. Count I from 0 or from 1.")
    String shard = "0/1";

    @Option(
            names = "--shard-weights",
            split = ",",
            paramLabel = "WEIGHTS",
            description =
                    "The relative avatar count of each shard, from shard 0 on. Give all shards the same. Default: equal.",
            showDefaultValue = Visibility.NEVER)
    List<Double> shardWeights = new ArrayList<>();

    @Option(
            names = "--supervised",
            description =
                    "Writes events as lines of JSON, and reads 'start TIME' and 'stop [TIME]' from standard input.")
    boolean supervised;

    @Option(
            names = "--history",
            required = true,
            paramLabel = "DIRECTORY",
            description = "Receives the histories.",
            showDefaultValue = Visibility.NEVER)
    Path historyDirectory = Path.of("");

    @Option(
            names = "--credentials",
            paramLabel = "DIRECTORY",
            description = "Holds token.key and ca.pem, and admin.token for --admin.")
    Path credentialsDirectory = CredentialsOption.DEFAULT_DIRECTORY;

    @Option(
            names = "--start-at",
            paramLabel = "TIME",
            description = "The start of all shards, in ISO 8601 or Unix seconds. By default, when the bots are ready.")
    @Nullable
    String startTime;

    @Option(
            names = "--admin",
            split = ",",
            paramLabel = "ADDRESSES",
            description =
                    "The admin URLs of nodes and gateways, whose status P7 and P8 need. The shards together should list each once.",
            showDefaultValue = Visibility.NEVER)
    List<String> adminAddresses = new ArrayList<>();

    @Option(
            names = "--round-trip-ms",
            paramLabel = "MS",
            description =
                    "The round trip from the bots to the cluster, which is added to the latency goal. Give all shards the same.")
    int roundTripMs;

    @Override
    public Integer call() throws IOException, InterruptedException {
        Machine machine = parseMachine();
        if (supervised && startTime != null) {
            throw new UsageException(
                    "--start-at=%s conflicts with --supervised, which reads the start time".formatted(startTime));
        }
        Instant start = startTime == null ? null : RemoteRun.parseTime("--start-at", startTime);
        UsageException.requireRange("--round-trip-ms", roundTripMs, 0, 10_000);
        var settings = new BotSettings(
                scenarioOptions.readSource(),
                toUrls("--connect", gatewayAddresses, "ws"),
                new Credentials(credentialsDirectory),
                historyDirectory,
                roundTripMs,
                scenarioOptions.transport);
        var run = new RemoteRun(
                settings, machine, scenarioOptions.parseBotCpus(), toUrls("--admin", adminAddresses, "http"));
        var _ = settings.credentials().readTokenKey();
        if (!settings.source().load().faults().isEmpty()) {
            System.err.println("The scenario's faults are not injected; report your own with 'throng check --faults'.");
        }
        if (supervised) {
            run.playSupervised(System.in, System.out);
        } else {
            run.play(start, System.out);
        }
        return 0;
    }

    private Machine parseMachine() {
        Matcher matcher = SHARD.matcher(shard);
        int shardCount = matcher.matches() ? Integer.parseInt(matcher.group(2)) : 0;
        if (shardCount == 0 || Integer.parseInt(matcher.group(1)) > shardCount) {
            throw new UsageException("--shard=%s must be I/N, with N at least 1 and I at most N".formatted(shard));
        }
        List<Double> weights = shardWeights.isEmpty() ? Collections.nCopies(shardCount, 1.0) : shardWeights;
        if (weights.size() != shardCount || !weights.stream().allMatch(weight -> weight > 0 && weight <= MAX_WEIGHT)) {
            throw new UsageException("--shard-weights=%s must be %d numbers above 0 and at most %d, one for each shard"
                    .formatted(weights, shardCount, MAX_WEIGHT));
        }
        return new Machine(Integer.parseInt(matcher.group(1)) % shardCount, weights);
    }

    /** Returns the addresses as URLs with {@code scheme} or its TLS variant. */
    private static List<String> toUrls(String optionName, List<String> addresses, String scheme) {
        List<String> urls = new ArrayList<>();
        for (String address : addresses) {
            String url = address.contains("://") ? address : scheme + "://" + address;
            if (!isUrl(url, scheme)) {
                throw new UsageException("%s=%s must be HOST:PORT, or a %s:// or %ss:// URL"
                        .formatted(optionName, address, scheme, scheme));
            }
            urls.add(url);
        }
        return urls;
    }

    private static boolean isUrl(String url, String scheme) {
        try {
            var uri = new URI(url);
            return uri.getHost() != null && (scheme.equals(uri.getScheme()) || (scheme + "s").equals(uri.getScheme()));
        } catch (URISyntaxException _) {
            return false;
        }
    }
}
