package dev.throng.cli;

import dev.throng.server.security.Credentials;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code throng credentials}. */
@Command(name = "credentials", description = "Generates the keys and certificates of a new cluster.")
final class CredentialsCommand implements Callable<Integer> {
    @Parameters(paramLabel = "DIRECTORY", description = "The directory to create. Copy it to every node.")
    Path directory = Path.of("");

    @Option(
            names = "--hosts",
            split = ",",
            paramLabel = "HOST",
            description =
                    "The --host of every present and future node: DNS names, wildcards such as *.example.com, or IP addresses.")
    List<String> hosts = new ArrayList<>();

    @Override
    public Integer call() throws IOException {
        System.out.println("Created " + Credentials.generate(directory, hosts).directory());
        return 0;
    }
}
