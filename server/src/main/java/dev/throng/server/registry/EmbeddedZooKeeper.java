package dev.throng.server.registry;

import dev.throng.server.DurableFiles;
import io.netty.util.NetUtil;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Properties;
import javax.security.sasl.SaslException;
import org.apache.zookeeper.server.DatadirCleanupManager;
import org.apache.zookeeper.server.admin.AdminServer;
import org.apache.zookeeper.server.quorum.QuorumPeer;
import org.apache.zookeeper.server.quorum.QuorumPeerConfig;
import org.apache.zookeeper.server.quorum.QuorumPeerMain;
import org.apache.zookeeper.util.ServiceUtils;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A ZooKeeper member inside a node. It restarts after a failure, and no failure of it stops the node. */
public final class EmbeddedZooKeeper {
    private static final Logger LOG = LoggerFactory.getLogger(EmbeddedZooKeeper.class);
    private static final Duration RESTART_DELAY = Duration.ofSeconds(1);
    private static final int RETAINED_SNAPSHOT_COUNT = 3;
    private static final int MAX_LOAD_ATTEMPTS = 3;

    private final Ensemble ensemble;
    private final int memberId;
    private final InetAddress bindAddress;
    private final Path directory;

    private volatile @Nullable EmbeddedQuorumPeer peer;
    private volatile boolean suspended;
    private int loadFailureCount;

    public EmbeddedZooKeeper(Ensemble ensemble, int memberId, InetAddress bindAddress, Path directory) {
        this.ensemble = ensemble;
        this.memberId = memberId;
        this.bindAddress = bindAddress;
        this.directory = directory;
    }

    /** Starts the member in the background. */
    public void start() {
        Thread.ofPlatform().daemon().name("zookeeper-member").start(this::run);
    }

    public boolean isLeader() {
        QuorumPeer current = peer;
        return current != null && !suspended && current.getPeerState() == QuorumPeer.ServerState.LEADING;
    }

    /** Stops or restarts the member, which is how an injected partition applies to it. */
    public void setSuspended(boolean suspended) {
        this.suspended = suspended;
        if (suspended) {
            requestStop();
        }
    }

    /** A shutdown joins the member's threads, so it runs on another. */
    private void requestStop() {
        QuorumPeer current = peer;
        if (current != null) {
            Thread.ofPlatform().daemon().name("zookeeper-stop").start(current::shutdown);
        }
    }

    private void run() {
        ensemble.configureTls();
        System.setProperty("zookeeper.admin.enableServer", "false");
        System.setProperty("zookeeper.preAllocSize", "1024");
        System.setProperty("zookeeper.snapCount", "20000");
        // Members start in any order, so they repeat their votes at least every 400 ms instead of every minute.
        System.setProperty("zookeeper.fastleader.maxNotificationInterval", "400");
        // A quorum of empty members reuses transaction identifiers, so they do not tell what another member lacks.
        System.setProperty("zookeeper.forceSnapshotSync", "true");
        // A member without its election port can still be part of a quorum, so it repeats the bind instead of
        // restarting.
        System.setProperty("zookeeper.electionPortBindRetry", "0");
        ServiceUtils.setSystemExitProcedure(code -> {
            LOG.error("ZooKeeper member failed with code={}, and restarts", code);
            requestStop();
        });
        new DatadirCleanupManager(directory.toFile(), directory.toFile(), RETAINED_SNAPSHOT_COUNT, 1).start();
        try {
            while (true) {
                if (!suspended) {
                    runMember();
                }
                Thread.sleep(RESTART_DELAY);
            }
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
    }

    private void runMember() {
        var main = new QuorumPeerMain() {
            @Override
            protected QuorumPeer getQuorumPeer() throws SaslException {
                var created = new EmbeddedQuorumPeer(ensemble.members());
                peer = created;
                return created;
            }
        };
        try {
            Files.createDirectories(directory);
            Files.writeString(directory.resolve("myid"), Integer.toString(memberId));
            var config = new QuorumPeerConfig();
            config.parseProperties(createProperties());
            checkElectionPort();
            main.runFromConfig(config);
            loadFailureCount = 0;
        } catch (IOException | QuorumPeerConfig.ConfigException | AdminServer.AdminServerException e) {
            LOG.error("ZooKeeper member failed to start: {}", e.toString());
            stopAfterFailure();
        } catch (RuntimeException e) {
            LOG.error("ZooKeeper member failed", e);
            stopAfterFailure();
            if (e.getCause() instanceof IOException) {
                onLoadFailure();
            }
        }
        peer = null;
    }

    /** Logs a failure to bind, since ZooKeeper's own log is off. */
    private void checkElectionPort() {
        int port = ensemble.members().get(memberId - 1).getPort() + 2;
        try (var socket = new Socket()) {
            socket.setReuseAddress(true);
            socket.bind(new InetSocketAddress(bindAddress, port));
        } catch (IOException e) {
            LOG.error("ZooKeeper member cannot bind electionPort={}, and retries every second: {}", port, e.toString());
        }
    }

    /** ZooKeeper reports damage and read errors alike, so the files are kept. The other members and the nodes republish their content. */
    private void onLoadFailure() {
        if (++loadFailureCount < MAX_LOAD_ATTEMPTS) {
            return;
        }
        loadFailureCount = 0;
        Path target = directory.resolveSibling(directory.getFileName() + "-unreadable-" + System.currentTimeMillis());
        try {
            DurableFiles.move(directory, target);
            LOG.error(
                    "The ZooKeeper member cannot load its data, and starts empty. The files are now in directory={}",
                    target);
        } catch (IOException e) {
            LOG.error("The ZooKeeper member cannot load or move directory={}: {}", directory, e.toString());
        }
    }

    private void stopAfterFailure() {
        QuorumPeer current = peer;
        try {
            if (current != null) {
                current.shutdown();
            }
        } catch (RuntimeException e) {
            LOG.debug("A partly started ZooKeeper member did not stop cleanly", e);
        }
    }

    private Properties createProperties() {
        var properties = new Properties();
        properties.setProperty("dataDir", directory.toAbsolutePath().toString());
        properties.setProperty("tickTime", "1000");
        properties.setProperty("initLimit", "15");
        properties.setProperty("syncLimit", "5");
        properties.setProperty("maxClientCnxns", "0");
        properties.setProperty("metricsProvider.className", "org.apache.zookeeper.metrics.impl.NullMetricsProvider");
        properties.setProperty("quorumListenOnAllIPs", Boolean.toString(bindAddress.isAnyLocalAddress()));
        boolean tls = ensemble.credentials() != null;
        properties.setProperty("sslQuorum", Boolean.toString(tls));
        String portKey = tls ? "secureClientPort" : "clientPort";
        properties.setProperty(
                portKey, Integer.toString(ensemble.members().get(memberId - 1).getPort()));
        properties.setProperty(portKey + "Address", bindAddress.getHostAddress());
        for (int index = 0; index < ensemble.members().size(); index++) {
            URI member = ensemble.members().get(index);
            // A member binds the host of its own entry.
            String host = index + 1 == memberId && !bindAddress.isAnyLocalAddress()
                    ? bindAddress.getHostAddress()
                    : member.getHost();
            properties.setProperty(
                    "server." + (index + 1),
                    NetUtil.toSocketAddressString(host, member.getPort() + 1) + ":" + (member.getPort() + 2));
        }
        return properties;
    }
}
