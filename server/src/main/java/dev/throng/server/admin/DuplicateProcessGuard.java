package dev.throng.server.admin;

import dev.throng.protocol.node.NodeDescriptor;
import dev.throng.server.UsageException;
import dev.throng.server.net.DuplicateListener;
import dev.throng.server.security.Credentials;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Stops one of two live processes that have the same node identifier. Peer messages are addressed by identifier, so it
 * uses the admin API, which tells the two apart. It works in the background and acts only if both answer, so it neither
 * delays nor stops a restart. Two processes with one address are told of each other by their peers, on their own connections. Replication does not rely on it: a superseded process counts toward no quorum.
 */
public final class DuplicateProcessGuard implements DuplicateListener {
    private static final Logger LOG = LoggerFactory.getLogger(DuplicateProcessGuard.class);
    private static final Duration CHECK_INTERVAL = Duration.ofMillis(500);
    /** A process opens its admin port shortly after its first peer connection. */
    private static final int MAX_ATTEMPT_COUNT = 6;

    private interface Check {
        void run() throws IOException;
    }

    private final Supplier<ProcessIdentity> ownIdentity;
    private final Credentials credentials;
    private final Consumer<Throwable> failureHandler;
    /** The addresses of each running check, which bounds the requests however often a conflict is observed. */
    private final Set<List<String>> runningChecks = ConcurrentHashMap.newKeySet();

    private @Nullable AdminClient client;
    private volatile long connectedSinceMs = ProcessIdentity.NOT_CONNECTED;

    public DuplicateProcessGuard(
            Supplier<ProcessIdentity> ownIdentity, Credentials credentials, Consumer<Throwable> failureHandler) {
        this.ownIdentity = ownIdentity;
        this.credentials = credentials;
        this.failureHandler = failureHandler;
    }

    /** Compares two processes of a peer. Only their peers may hear both, since each sends to one address per node. */
    public void checkPeer(NodeDescriptor previous, NodeDescriptor current) {
        if (previous.adminAddress().equals(current.adminAddress())) {
            return;
        }
        startCheck(List.of(previous.adminAddress(), current.adminAddress()), () -> {
            ProcessIdentity first = getClient().fetchIdentity(previous.adminAddress());
            ProcessIdentity second = getClient().fetchIdentity(current.adminAddress());
            if (first.clusterId() != second.clusterId()) {
                return;
            }
            if (first.isFencedBy(second)) {
                getClient().fenceProcess(previous.adminAddress(), second);
            } else if (second.isFencedBy(first)) {
                getClient().fenceProcess(current.adminAddress(), first);
            }
        });
    }

    /** Compares this process with the one that holds its entry in the registry. */
    public void checkRegistryHolder(NodeDescriptor holder) {
        startCheck(
                List.of(holder.adminAddress()), () -> stopIfFenced(getClient().fetchIdentity(holder.adminAddress())));
    }

    /** Call it periodically. A process whose address now leads to its replacement receives no request from anybody. */
    public void checkOwnAddress(String adminAddress) {
        startCheck(List.of(adminAddress), () -> {
            connectedSinceMs = getIdentity().connectedSinceMs();
            if (connectedSinceMs == ProcessIdentity.NOT_CONNECTED) {
                stopIfFenced(getClient().fetchIdentity(adminAddress));
            }
        });
    }

    /** It is the value of the latest {@link #checkOwnAddress}. */
    @Override
    public long getConnectedSinceMs() {
        return connectedSinceMs;
    }

    @Override
    public void onDuplicate(long bootNonce, String adminAddress, long otherConnectedSinceMs) {
        startCheck(List.of(), () -> {
            ProcessIdentity own = getIdentity();
            stopIfFenced(
                    new ProcessIdentity(own.clusterId(), own.nodeId(), bootNonce, adminAddress, otherConnectedSinceMs));
        });
    }

    ProcessIdentity getIdentity() {
        return ownIdentity.get();
    }

    void stopIfFenced(ProcessIdentity other) {
        if (getIdentity().isFencedBy(other)) {
            failureHandler.accept(new UsageException(
                    "--node-id=%d is in use by another running process at %s. Give this one an unused --node-id and, if it is a node, an empty --data-directory, or stop the other first"
                            .formatted(other.nodeId(), other.adminAddress())));
        }
    }

    private void startCheck(List<String> addresses, Check check) {
        if (runningChecks.add(addresses)) {
            Thread.startVirtualThread(() -> runCheck(addresses, check));
        }
    }

    private void runCheck(List<String> addresses, Check check) {
        try {
            boolean complete = false;
            for (int attempt = 0; attempt < MAX_ATTEMPT_COUNT && !complete; attempt++) {
                try {
                    check.run();
                    complete = true;
                } catch (IOException | ApiException e) {
                    LOG.debug("A process at addresses={} did not answer: {}", addresses, e.getMessage());
                }
                Thread.sleep(CHECK_INTERVAL);
            }
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        } finally {
            runningChecks.remove(addresses);
        }
    }

    /** The client is created on first use, to keep it out of a node's start. */
    private synchronized AdminClient getClient() {
        if (client == null) {
            client = AdminClient.createForServer(credentials);
        }
        return client;
    }
}
