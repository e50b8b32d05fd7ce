package dev.throng.server.admin;

import dev.throng.protocol.node.NodeDescriptor;
import dev.throng.server.Json;
import dev.throng.server.security.Credentials;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.locks.LockSupport;
import java.util.function.LongFunction;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Copies archived rules jars between nodes. Serving one does not involve the world thread, which may itself wait for a jar. */
public final class RulesExchange {
    static final String PATH = "/api/peer/rules";

    private static final Logger LOG = LoggerFactory.getLogger(RulesExchange.class);
    /** Covers a restart of the whole cluster, in which the other nodes may start later. */
    private static final Duration FETCH_TIMEOUT = Duration.ofMinutes(2);

    private static final Duration RETRY_INTERVAL = Duration.ofMillis(500);

    private final Credentials credentials;
    private final Supplier<List<NodeDescriptor>> servers;

    public RulesExchange(Credentials credentials, Supplier<List<NodeDescriptor>> servers) {
        this.credentials = credentials;
        this.servers = servers;
    }

    /** Returns the route that serves the jars of {@code archive}. Its request is a jar's identifier. */
    public static Map<String, AdminServer.Route> createRoutes(LongFunction<byte @Nullable []> archive) {
        return Map.of("POST " + PATH, body -> {
            long rulesId = Json.MAPPER.readValue(body, long.class);
            byte[] jar = archive.apply(rulesId);
            if (jar == null) {
                throw new ApiException(ApiException.NOT_FOUND, "no intact jar has rulesId=%016x".formatted(rulesId));
            }
            return new Response("application/java-archive", jar);
        });
    }

    /** Asks the nodes in turn, and returns the first copy that {@code verifier} accepts, or null after the timeout. */
    public byte @Nullable [] fetchJar(long rulesId, Predicate<byte[]> verifier) {
        long deadlineNs = System.nanoTime() + FETCH_TIMEOUT.toNanos();
        try (var client = AdminClient.createForServer(credentials)) {
            while (System.nanoTime() - deadlineNs < 0) {
                List<NodeDescriptor> nodes = new ArrayList<>(
                        servers.get().stream().filter(NodeDescriptor::hasWorld).toList());
                Collections.shuffle(nodes);
                for (NodeDescriptor node : nodes) {
                    try {
                        byte[] jar = client.fetchRulesJar(node.adminAddress(), rulesId);
                        if (verifier.test(jar)) {
                            return jar;
                        }
                    } catch (IOException e) {
                        LOG.debug("nodeId={} sent no rules jar: {}", node.nodeId(), e.getMessage());
                    }
                }
                LockSupport.parkNanos(RETRY_INTERVAL.toNanos());
            }
        }
        return null;
    }
}
