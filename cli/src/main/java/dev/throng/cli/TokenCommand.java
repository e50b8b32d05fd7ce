package dev.throng.cli;

import dev.throng.gateway.token.JwtTokens;
import dev.throng.protocol.game.Identity;
import dev.throng.protocol.game.Ids;
import dev.throng.protocol.game.Roster;
import dev.throng.server.UsageException;
import java.time.Duration;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code throng token}. */
@Command(name = "token", description = "Prints a signed login token.")
final class TokenCommand implements Callable<Integer> {
    @Mixin
    CredentialsOption credentials = new CredentialsOption();

    @Option(names = "--avatar-id", required = true, paramLabel = "ID", description = "The avatar, in 1..2^40-1.")
    long avatarId;

    @Option(names = "--performer", description = "Gives the performer role.")
    boolean performer;

    @Option(names = "--roles", split = ",", paramLabel = "ROLE", description = "Roles for access areas.")
    List<String> roles = new ArrayList<>();

    @Option(names = "--lifetime-seconds", paramLabel = "SECONDS", description = "Default: ${DEFAULT-VALUE}.")
    int lifetimeSeconds = 3600;

    @Override
    public Integer call() {
        UsageException.requireRange("--avatar-id", avatarId, 1, Ids.MAX_STUDIO_ID);
        UsageException.requireRange("--lifetime-seconds", lifetimeSeconds, 1, Integer.MAX_VALUE);
        Identity identity;
        try {
            identity = new Identity(avatarId, performer, Roster.NONE).withRoles(roles);
        } catch (IllegalArgumentException e) {
            throw new UsageException("--" + e.getMessage());
        }
        var tokens = new JwtTokens(credentials.getCredentials().readTokenKey(), InstantSource.system());
        System.out.println(tokens.issueToken(identity, Duration.ofSeconds(lifetimeSeconds)));
        return 0;
    }
}
