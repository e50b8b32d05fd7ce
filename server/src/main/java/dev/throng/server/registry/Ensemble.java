package dev.throng.server.registry;

import dev.throng.server.UsageException;
import dev.throng.server.security.Credentials;
import java.net.URI;
import java.net.URISyntaxException;
import java.util.List;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Where ZooKeeper is.
 *
 * @param members the embedded members: node {@code i + 1} runs the one at index {@code i}; empty for an external ensemble
 * @param credentials enables mutual TLS, or null for plaintext
 */
public record Ensemble(
        String connectString, List<URI> members, @Nullable Credentials credentials) {
    /** Parses {@code HOST:PORT,...}. A member serves clients on PORT and its peers on the next two ports. */
    public static Ensemble parseEmbedded(String addresses, @Nullable Credentials credentials) {
        List<URI> members = parseAddresses("--ensemble", addresses);
        if (members.size() != 3 && members.size() != 5) {
            throw new UsageException("--ensemble has %d members; it needs 5, or 3".formatted(members.size()));
        }
        return new Ensemble(addresses, members, credentials);
    }

    /** Parses {@code HOST:PORT,...[/CHROOT]}. */
    public static Ensemble parseExternal(String connectString, @Nullable Credentials credentials) {
        var _ = parseAddresses("--zookeeper", connectString.split("/", 2)[0]);
        return new Ensemble(connectString, List.of(), credentials);
    }

    public List<String> listHosts() {
        return listServers().stream().map(URI::getHost).toList();
    }

    List<URI> listServers() {
        return parseAddresses("--zookeeper", connectString.split("/", 2)[0]);
    }

    void configureTls() {
        if (credentials != null) {
            ZooKeeperTls.configure(credentials);
        }
    }

    private static List<URI> parseAddresses(String optionName, String addresses) {
        return Pattern.compile(",")
                .splitAsStream(addresses)
                .map(address -> parseAddress(optionName, address))
                .toList();
    }

    /** Parses {@code HOST:PORT}, or throws {@link UsageException}. */
    public static URI parseAddress(String optionName, String address) {
        try {
            URI uri = URI.create("tcp://" + address).parseServerAuthority();
            UsageException.requireRange(optionName + " port of " + address, uri.getPort(), 1, 65_535);
            return uri;
        } catch (IllegalArgumentException | URISyntaxException e) {
            throw new UsageException("%s has address=%s; expected HOST:PORT".formatted(optionName, address));
        }
    }
}
