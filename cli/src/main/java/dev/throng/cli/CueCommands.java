package dev.throng.cli;

import dev.throng.protocol.game.Ids;
import dev.throng.server.UsageException;
import dev.throng.server.admin.AdminClient;
import java.io.IOException;
import java.util.HashMap;
import java.util.Map;
import java.util.UUID;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code throng cue}. Each subcommand prints JSON. */
@Command(name = "cue", description = "Sends, lists or cancels announcements and cues.")
final class CueCommands {

    static final class Target {
        @Mixin
        CredentialsOption credentials = new CredentialsOption();

        @Parameters(index = "0", paramLabel = "ADMIN_URL", description = "The admin address of any node.")
        String address = "";
    }

    static final class Request {
        @Option(names = "--name", paramLabel = "TEXT", description = "What the game plays. Default: announcement.")
        String name = "announcement";

        @Option(names = "--text", paramLabel = "TEXT", description = "What the players read, in at most 512 bytes.")
        String text = "";

        @Mixin
        AreaOption area = new AreaOption();

        @Option(names = "--delay-ms", paramLabel = "MS", description = "The time until its start. Default: 3000.")
        int delayMs = 3_000;

        @Option(
                names = "--duration-ms",
                paramLabel = "MS",
                description = "For how long late arrivals get it. Default: 10000.")
        int durationMs = 10_000;

        @Option(
                names = "--request-id",
                paramLabel = "TEXT",
                description = "A request with the same one adds no second cue. Default: random.")
        String requestId = UUID.randomUUID().toString();
    }

    @Command(name = "send", description = "Schedules a cue for the clients in an area.")
    int sendCue(@Mixin Target target, @Mixin Request request) throws IOException {
        Map<String, Object> fields = new HashMap<>(Map.of(
                "requestId",
                request.requestId,
                "name",
                request.name,
                "text",
                request.text,
                "delayMs",
                request.delayMs,
                "durationMs",
                request.durationMs));
        fields.putAll(request.area.listFields());
        try (var admin = new AdminClient(target.credentials.getCredentials())) {
            return AvatarCommands.printJson(admin.addCue(target.address, fields));
        } catch (IOException e) {
            throw new IOException(
                    "%s; the request had --request-id %s".formatted(e.getMessage(), request.requestId), e);
        }
    }

    @Command(name = "list", description = "Prints the cluster's time and the cues that have not ended.")
    int listCues(@Mixin Target target) throws IOException {
        try (var admin = new AdminClient(target.credentials.getCredentials())) {
            return AvatarCommands.printJson(admin.fetchCues(target.address));
        }
    }

    @Command(name = "cancel", description = "Ends a cue now.")
    int cancelCue(
            @Mixin Target target,
            @Option(names = "--cue-id", required = true, paramLabel = "ID", description = "The cue's id.") long cueId)
            throws IOException {
        UsageException.requireRange("--cue-id", cueId, 0, Ids.MAX_ID);
        try (var admin = new AdminClient(target.credentials.getCredentials())) {
            return AvatarCommands.printJson(admin.cancelCue(target.address, cueId));
        }
    }
}
