package dev.throng.cli;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.throng.server.DurableFiles;
import dev.throng.server.Json;
import dev.throng.server.admin.AdminClient;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code throng feed}. */
@Command(name = "feed", description = "Prints the committed events and gaps, one JSON object per line.")
final class FeedCommand implements Callable<Integer> {
    private static final int WAIT_MS = 5_000;

    @Mixin
    CredentialsOption credentials = new CredentialsOption();

    @Parameters(paramLabel = "ADMIN_URL", description = "The admin address of any node.")
    String address = "";

    @Option(names = "--follow", description = "Waits for further events instead of ending at the newest.")
    boolean follow;

    @Option(
            names = "--cursor-file",
            paramLabel = "FILE",
            description = "Continues from FILE if it exists, and updates it after each page.")
    @Nullable
    Path cursorFile;

    @Override
    public Integer call() throws IOException {
        Map<String, Object> request = new HashMap<>(Map.of("waitMs", follow ? WAIT_MS : 0));
        if (cursorFile != null && DurableFiles.exists(cursorFile)) {
            request.put("cursor", Json.MAPPER.readTree(cursorFile.toFile()));
        }
        try (var admin = new AdminClient(credentials.getCredentials())) {
            JsonNode page;
            do {
                page = admin.readFeed(address, request);
                printPage(page);
                request.put("cursor", page.get("cursor"));
                if (cursorFile != null) {
                    DurableFiles.write(cursorFile.toAbsolutePath(), Json.MAPPER.writeValueAsBytes(page.get("cursor")));
                }
            } while (follow || page.get("remainingCount").asLong() > 0);
            if (!page.get("unavailableShardIds").isEmpty()) {
                throw new IOException("shardIds=%s did not answer, so their events are missing"
                        .formatted(page.get("unavailableShardIds")));
            }
        }
        return 0;
    }

    private static void printPage(JsonNode page) throws IOException {
        var lines = new StringBuilder();
        page.get("gaps")
                .forEach(gap ->
                        lines.append(((ObjectNode) gap).put("type", "gap")).append('\n'));
        page.get("events").forEach(event -> lines.append(event).append('\n'));
        System.out.writeBytes(lines.toString().getBytes(StandardCharsets.UTF_8));
        if (System.out.checkError()) {
            throw new IOException("cannot write to the standard output");
        }
    }
}
