package dev.throng.server.registry;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.throng.server.FreePorts;
import dev.throng.server.LoopbackPorts;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.curator.framework.CuratorFramework;
import org.apache.curator.framework.CuratorFrameworkFactory;
import org.apache.curator.retry.RetryNTimes;
import org.apache.zookeeper.ZooDefs;
import org.apache.zookeeper.server.DataTree;
import org.apache.zookeeper.server.ExitCode;
import org.apache.zookeeper.server.persistence.FileTxnSnapLog;
import org.apache.zookeeper.server.persistence.Util;
import org.apache.zookeeper.server.quorum.QuorumCnxManager;
import org.apache.zookeeper.server.quorum.QuorumPeer;
import org.apache.zookeeper.server.util.ZxidUtils;
import org.apache.zookeeper.util.ServiceUtils;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.io.TempDirDeletionStrategy;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class EmbeddedZooKeeperTest {

    /** Members stop asynchronously. */
    @TempDir(deletionStrategy = TempDirDeletionStrategy.IgnoreFailures.class)
    Path directory;

    private final int firstPort = FreePorts.reserveBlocks(3);
    private final List<EmbeddedZooKeeper> members = new ArrayList<>();

    @AfterEach
    void stopMembers() {
        members.forEach(member -> member.setSuspended(true));
    }

    /**
     * Members 1 and 2 are empty, as after a restore, so their leader has epoch 1. Member 3 has stored transactions of {@code storedEpoch},
     * and has accepted {@code acceptedEpoch} from a leader that failed.
     */
    @ParameterizedTest
    @CsvSource({"1, 1", "4, 4", "1, 9", "2000000000, 2000000000"})
    void memberWithDataOfEarlierEnsembleFormsOneWithEmptyMembers(long storedEpoch, long acceptedEpoch)
            throws Exception {
        storeEarlierData(storedEpoch);
        Path dataDirectory = getDirectory(3).resolve(FileTxnSnapLog.version + FileTxnSnapLog.VERSION);
        Files.writeString(dataDirectory.resolve(QuorumPeer.CURRENT_EPOCH_FILENAME), Long.toString(storedEpoch));
        Files.writeString(dataDirectory.resolve(QuorumPeer.ACCEPTED_EPOCH_FILENAME), Long.toString(acceptedEpoch));
        Path marker = Files.createFile(getDirectory(3).resolve("marker"));
        startMember(1);
        startMember(2);
        try (CuratorFramework client = connect(1)) {
            client.create().idempotent().forPath("/current");
        }

        startMember(3);

        try (CuratorFramework late = connect(3);
                CuratorFramework early = connect(1)) {
            late.create().idempotent().forPath("/joined");
            // A write makes the member apply everything before it.
            early.create().idempotent().forPath("/joined");
            assertThat(early.getChildren().forPath("/"))
                    .containsExactlyInAnyOrderElementsOf(late.getChildren().forPath("/"));
        }
        assertThat(marker).as("a file in the member's directory").exists();
    }

    /** As with a hosts file that maps the machine's own name to another loopback address. */
    @Test
    @EnabledOnOs(OS.LINUX)
    void memberBindsItsBindAddressInsteadOfItsAdvertisedOne() throws Exception {
        for (int memberId : List.of(1, 2)) {
            String addresses = IntStream.rangeClosed(1, 3)
                    .mapToObj(otherId ->
                            getAddress(otherId).replace("127.0.0.1", otherId == memberId ? "127.0.1.1" : "127.0.0.1"))
                    .collect(Collectors.joining(","));
            startMember(memberId, addresses);
        }
        try (CuratorFramework client = connect(1)) {
            assertThat(client.getChildren().forPath("/")).containsOnly("zookeeper");
        }
    }

    /** An epoch file without a number causes the same exception as a read error. */
    @Test
    void memberSetsUnreadableDataAsideAndRejoins() throws Exception {
        storeEarlierData(1);
        Path dataDirectory = Path.of(FileTxnSnapLog.version + FileTxnSnapLog.VERSION);
        Path snapshot = dataDirectory.resolve(Util.makeSnapshotName(ZxidUtils.makeZxid(1, 2)));
        byte[] storedBytes = Files.readAllBytes(getDirectory(3).resolve(snapshot));
        Files.writeString(getDirectory(3).resolve(dataDirectory).resolve(QuorumPeer.CURRENT_EPOCH_FILENAME), "x");

        IntStream.rangeClosed(1, 3).forEach(this::startMember);
        connect(3).close();

        try (Stream<Path> directories = Files.list(directory)) {
            assertThat(directories.filter(path -> path.getFileName().toString().contains("-unreadable-")))
                    .singleElement()
                    .satisfies(kept -> assertThat(kept.resolve(snapshot)).hasBinaryContent(storedBytes));
        }
    }

    /** By default ZooKeeper gives up binding after 3 s. */
    @Test
    void memberKeepsRunningUntilItsElectionPortIsFree() throws Exception {
        try (var _ = new ServerSocket(getElectionPort(3), 1, InetAddress.getLoopbackAddress())) {
            assertThat(startLastMember().join(Duration.ofSeconds(6)))
                    .as("the election listener has ended")
                    .isFalse();
        }

        waitUntilElectionPortIsBound(3);
    }

    /** ZooKeeper has one exit procedure for the JVM, so the member that needs it starts last. */
    @Test
    void memberRestartsAfterExitRequest() throws Exception {
        Thread listener = startLastMember();
        connect(3).close();

        ServiceUtils.requestSystemExit(ExitCode.UNEXPECTED_ERROR.getValue());

        assertThat(listener.join(Duration.ofMinutes(1))).isTrue();
        waitUntilElectionPortIsBound(3);
    }

    private void storeEarlierData(long storedEpoch) throws Exception {
        var earlier = new DataTree();
        earlier.lastProcessedZxid = ZxidUtils.makeZxid(storedEpoch, 2);
        earlier.createNode("/earlier", new byte[0], ZooDefs.Ids.OPEN_ACL_UNSAFE, 0, -1, earlier.lastProcessedZxid, 0);
        var files = new FileTxnSnapLog(getDirectory(3).toFile(), getDirectory(3).toFile());
        var _ = files.save(earlier, new ConcurrentHashMap<>(), true);
        files.close();
    }

    /** Starts member 3 once the others have a quorum, and returns its election listener. */
    private Thread startLastMember() {
        startMember(1);
        startMember(2);
        connect(1).close();
        Set<Thread> earlierListeners = listElectionListeners();
        startMember(3);
        return await().atMost(Duration.ofMinutes(1))
                .until(
                        () -> listElectionListeners().stream()
                                .filter(thread -> !earlierListeners.contains(thread))
                                .findAny(),
                        Optional::isPresent)
                .orElseThrow();
    }

    private void waitUntilElectionPortIsBound(int memberId) {
        await().alias("the election port is bound")
                .atMost(Duration.ofMinutes(1))
                .ignoreExceptions()
                .untilAsserted(() -> new Socket(InetAddress.getLoopbackAddress(), getElectionPort(memberId)).close());
    }

    private int getElectionPort(int memberId) {
        return firstPort + LoopbackPorts.BLOCK_SIZE * (memberId - 1) + 2;
    }

    /** Each ends when its member stops, or has given up binding its election port. */
    private static Set<Thread> listElectionListeners() {
        return Thread.getAllStackTraces().keySet().stream()
                .filter(QuorumCnxManager.Listener.class::isInstance)
                .collect(Collectors.toSet());
    }

    private void startMember(int memberId) {
        startMember(
                memberId, IntStream.rangeClosed(1, 3).mapToObj(this::getAddress).collect(Collectors.joining(",")));
    }

    private void startMember(int memberId, String addresses) {
        var member = new EmbeddedZooKeeper(
                Ensemble.parseEmbedded(addresses, null),
                memberId,
                InetAddress.getLoopbackAddress(),
                getDirectory(memberId));
        members.add(member);
        member.start();
    }

    private CuratorFramework connect(int memberId) {
        CuratorFramework client = CuratorFrameworkFactory.builder()
                .connectString(getAddress(memberId))
                .ensembleTracker(false)
                .retryPolicy(new RetryNTimes(5, 1000))
                .build();
        client.start();
        await().atMost(Duration.ofMinutes(1)).until(client.getZookeeperClient()::isConnected);
        return client;
    }

    private String getAddress(int memberId) {
        return "127.0.0.1:" + (firstPort + LoopbackPorts.BLOCK_SIZE * (memberId - 1));
    }

    private Path getDirectory(int memberId) {
        return directory.resolve("member-" + memberId);
    }
}
