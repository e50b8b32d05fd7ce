package dev.throng.server.net;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.throng.protocol.link.ComponentIds;
import dev.throng.protocol.link.Packet;
import dev.throng.protocol.link.Topology;
import dev.throng.protocol.node.Component;
import dev.throng.protocol.node.NodeDescriptor;
import dev.throng.protocol.node.Service;
import dev.throng.protocol.node.Transport;
import dev.throng.server.FreePorts;
import dev.throng.server.fault.NetworkPartition;
import dev.throng.server.security.Credentials;
import dev.throng.server.security.TlsContexts;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.handler.ssl.SslContextBuilder;
import java.io.File;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.channels.ServerSocketChannel;
import java.nio.file.Path;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.Random;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import javax.net.ssl.X509TrustManager;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class PeerNetworkTest {
    private static final ClusterIdentity IDENTITY = new ClusterIdentity(7, 5, 1);

    private record Received(int senderNodeId, Service service, byte[] message, String threadName) {}

    @TempDir
    Path directory;

    private final List<TestNode> nodes = new CopyOnWriteArrayList<>();
    private final Queue<Throwable> failures = new ConcurrentLinkedQueue<>();

    private volatile InetAddress resolvedAddress = InetAddress.getLoopbackAddress();

    private final class TestNode implements Component, Topology, DuplicateListener {
        volatile List<Object> duplicate = List.of();
        final NetworkCounters counters = new NetworkCounters();
        final PeerAddresses addresses = new PeerAddresses(_ -> new InetAddress[] {resolvedAddress});
        final NetworkPartition partition = new NetworkPartition();
        final BlockingQueue<Received> received = new LinkedBlockingQueue<>();
        final List<ComponentLoop> loops = new ArrayList<>();
        final NodeDescriptor descriptor;
        final PeerNetwork network;
        final int port;

        TestNode(int nodeId, ClusterIdentity identity, @Nullable TlsContexts tls, int port) {
            this.port = port;
            descriptor =
                    new NodeDescriptor(nodeId, nodes.size() + 1, "domain", "127.0.0.1:" + port, "ws://unused", "", 100);
            var address = new InetSocketAddress(InetAddress.getLoopbackAddress(), port);
            network = new PeerNetwork(
                    descriptor, address, new Sockets(tls, partition), addresses, counters, this, threadName -> {
                        loops.add(new ComponentLoop(threadName, System::nanoTime, failures::add));
                        return loops.getLast();
                    });
            network.setIdentity(identity);
            network.getWorldTransport().startComponent(() -> this, _ -> this);
            network.getGatewayTransport().startComponent(() -> this, _ -> this);
            network.startAccepting();
            nodes.forEach(other -> addresses.update(other.descriptor));
            nodes.forEach(other -> other.addresses.update(descriptor));
            nodes.add(this);
        }

        @Override
        public void onMessage(int senderNodeId, Service service, byte[] message) {
            received.add(new Received(
                    senderNodeId, service, message, Thread.currentThread().getName()));
        }

        @Override
        public long getConnectedSinceMs() {
            return port;
        }

        @Override
        public void onDuplicate(long bootNonce, String adminAddress, long connectedSinceMs) {
            duplicate = List.of(bootNonce, adminAddress, connectedSinceMs);
        }

        @Override
        public long poll() {
            return Long.MAX_VALUE;
        }

        @Override
        public List<Integer> listReplicaNodeIds(int nodeId) {
            return nodes.stream().map(node -> node.descriptor.nodeId()).toList();
        }

        void send(int nodeId, Service service, byte[] message) {
            network.getWorldTransport().send(nodeId, service, message);
            network.getWorldTransport().flush();
        }

        /** Returns once the connection to the world of {@code peer} is open. */
        void connectTo(TestNode peer) throws InterruptedException {
            send(peer.descriptor.nodeId(), Service.WORLD, new byte[0]);
            peer.take();
        }

        void setBlocked(boolean inbound, boolean outbound) {
            partition.setBlocked(inbound, outbound);
            waitForThreads();
        }

        void setLinkFaults(List<Integer> unreachableNodeIds, int sendDelayMs) {
            partition.setLinkFaults(unreachableNodeIds, sendDelayMs);
            waitForThreads();
        }

        /** Returns once each thread has run its queued tasks, by which a fault reaches the open connections. */
        void waitForThreads() {
            loops.forEach(loop -> loop.call(() -> true).join());
        }

        Map<String, Long> getLinkCounters() {
            return network.getWorldTransport().getCounters();
        }

        Received take() throws InterruptedException {
            return Objects.requireNonNull(received.poll(20, TimeUnit.SECONDS), "no message arrived");
        }

        void stop() {
            loops.forEach(ComponentLoop::close);
        }
    }

    @AfterEach
    void stopNodes() {
        nodes.forEach(TestNode::stop);
        assertThat(failures).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void deliversMessagesOfEverySizeInOrder(boolean useTls) throws Exception {
        TlsContexts tls = useTls ? createTls("cluster") : null;
        TestNode sender = startNode(1, tls);
        TestNode receiver = startNode(2, tls);
        var random = new Random(1);
        List<byte[]> messages = new ArrayList<>();
        for (int index = 0; index < 300; index++) {
            var message =
                    new byte[index == 150 ? Transport.MAX_MESSAGE_BYTES : random.nextInt(1 << random.nextInt(17))];
            random.nextBytes(message);
            messages.add(message);
            sender.send(2, Service.REPLICATION, message);
        }
        for (byte[] expected : messages) {
            assertThat(Arrays.equals(receiver.take().message(), expected)).isTrue();
        }
    }

    @Test
    void deliversEachServiceOnItsComponentThread() throws Exception {
        TestNode sender = startNode(1, null);
        for (TestNode receiver : List.of(sender, startNode(2, null))) {
            for (Service service : Service.values()) {
                sender.send(receiver.descriptor.nodeId(), service, new byte[0]);
                Received received = receiver.take();
                assertThat(received.senderNodeId()).isEqualTo(1);
                assertThat(received.service()).isEqualTo(service);
                assertThat(received.threadName()).startsWith(service.isGatewayService() ? "gateway" : "world");
            }
        }
    }

    @Test
    void repliesOnTheSendersConnection() throws Exception {
        TestNode first = startNode(1, null);
        TestNode second = startNode(2, null);
        second.connectTo(first);
        first.connectTo(second);
        assertThat(first.counters.peerConnects.sum()).isZero();
        assertThat(second.counters.peerConnects.sum()).isOne();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void losesNoMessageWhenBothSidesConnectAtOnce(boolean useTls) throws Exception {
        TlsContexts tls = useTls ? createTls("cluster") : null;
        List<TestNode> pair = List.of(startNode(1, tls), startNode(2, tls));
        pair.forEach(node -> node.setBlocked(false, true));
        for (int index = 0; index < 200; index++) {
            pair.getFirst().send(2, Service.WORLD, new byte[] {(byte) index});
            pair.getLast().send(1, Service.WORLD, new byte[] {(byte) index});
            if (index == 100) {
                await().until(() -> pair.stream().allMatch(node -> node.counters.peerConnects.sum() == 1));
                pair.forEach(node -> node.setBlocked(false, false));
            }
        }
        for (TestNode node : pair) {
            for (int index = 0; index < 200; index++) {
                assertThat(node.take().message()).containsExactly(index);
            }
            assertThat(node.counters.peerConnects.sum()).isOne();
        }
    }

    @Test
    void acceptsInboundConnectionWhileTheOwnHandshakeIsUnanswered() throws Exception {
        TestNode first = startNode(1, null);
        TestNode second = startNode(2, null);
        try (var silent = ServerSocketChannel.open().bind(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0))) {
            int silentPort = silent.socket().getLocalPort();
            first.addresses.update(new NodeDescriptor(2, 1, "domain", "127.0.0.1:" + silentPort, "", "", 100));
            first.send(2, Service.WORLD, new byte[] {1});
            await().until(() -> first.counters.peerConnects.sum() == 1);
            second.send(1, Service.WORLD, new byte[] {2});
            assertThat(first.take().message()).containsExactly(2);
            assertThat(second.take().message()).containsExactly(1);
        }
    }

    @Test
    void acknowledgesWhileTheComponentsThreadIsBlocked() throws Exception {
        TestNode sender = startNode(1, null);
        TestNode receiver = startNode(2, null);
        var release = new CompletableFuture<Boolean>();
        receiver.network.getWorldTransport().getLoop().execute(release::join);
        try {
            sender.send(2, Service.WORLD, new byte[] {1});
            await().until(() -> receiver.getLinkCounters().getOrDefault("linkControlPackets", 0L) > 0);
            assertThat(receiver.received).isEmpty();
        } finally {
            release.complete(true);
        }
        assertThat(receiver.take().message()).containsExactly(1);
    }

    @Test
    void reconnectsAfterPeerRestarts() throws Exception {
        TestNode sender = startNode(1, null);
        TestNode first = startNode(2, null);
        sender.send(2, Service.WORLD, new byte[] {1});
        first.take();
        first.stop();
        var second = new TestNode(2, IDENTITY, null, first.port);
        await().until(() -> {
            sender.send(2, Service.WORLD, new byte[] {2});
            return !second.received.isEmpty();
        });
        assertThat(second.take().message()).containsExactly(2);
    }

    @Test
    void followsPeerToNewAddressWhileTheOldConnectionIsOpen() throws Exception {
        TestNode sender = startNode(1, null);
        TestNode original = startNode(2, null);
        sender.connectTo(original);
        original.setBlocked(false, true);

        TestNode replacement = startNode(2, null);
        replacement.send(1, Service.WORLD, new byte[0]);
        sender.take();
        // Outdated gossip does not undo the handshake.
        sender.addresses.update(original.descriptor);

        await().until(() -> {
            sender.send(2, Service.WORLD, new byte[] {2});
            return !replacement.received.isEmpty();
        });
    }

    @Test
    void followsHostNameWhileTheOldConnectionIsOpen() throws Exception {
        TestNode sender = startNode(1, null);
        TestNode original = startNode(2, null);
        var named = new NodeDescriptor(2, 1, "domain", "node-2.test:" + original.port, "", "", 100);
        sender.addresses.update(named);
        await().until(() -> {
            sender.send(2, Service.WORLD, new byte[] {1});
            return !original.received.isEmpty();
        });

        original.setBlocked(false, true);
        sender.addresses.update(named);

        resolvedAddress = InetAddress.ofLiteral("127.0.0.2");
        try (var replacement = ServerSocketChannel.open().bind(new InetSocketAddress(resolvedAddress, original.port))) {
            replacement.configureBlocking(false);
            await().atMost(Duration.ofSeconds(40)).until(() -> {
                sender.send(2, Service.WORLD, new byte[] {2});
                try (var accepted = replacement.accept()) {
                    return accepted != null;
                }
            });
        }
    }

    @Test
    void dropsMessagesBeyondQueueLimitAndDeliversTheRestAfterHealing() throws Exception {
        TestNode sender = startNode(1, null);
        TestNode receiver = startNode(2, null);
        sender.setBlocked(false, true);
        for (int index = 0; index < 40; index++) {
            var message = new byte[1 << 20];
            message[0] = (byte) index;
            sender.send(2, Service.WORLD, message);
        }
        await().until(() -> sender.counters.peerMessagesDropped.sum() == 9);
        assertThat(receiver.received).isEmpty();
        sender.setBlocked(false, false);
        for (int index = 0; index < 31; index++) {
            assertThat(receiver.take().message()[0]).isEqualTo((byte) index);
        }
    }

    @Test
    void inboundPartitionDelaysOnlyReceivedMessages() throws Exception {
        TestNode partitioned = startNode(1, null);
        TestNode other = startNode(2, null);
        partitioned.connectTo(other);
        partitioned.setBlocked(true, false);
        other.send(1, Service.WORLD, new byte[] {1});
        partitioned.send(2, Service.WORLD, new byte[] {2});
        assertThat(other.take().message()).containsExactly(2);
        assertThat(partitioned.received.poll(200, TimeUnit.MILLISECONDS)).isNull();
        partitioned.setBlocked(false, false);
        assertThat(partitioned.take().message()).containsExactly(1);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void relaysAroundCutLinkUntilItHeals(boolean useTls) throws Exception {
        TlsContexts tls = useTls ? createTls("cluster") : null;
        TestNode sender = startNode(1, tls);
        TestNode receiver = startNode(2, tls);
        startNode(3, tls);
        sender.setLinkFaults(List.of(2), 0);
        receiver.setLinkFaults(List.of(1), 0);

        await().until(() -> {
            sender.send(2, Service.MIRROR, new byte[] {1});
            return !receiver.received.isEmpty();
        });
        Received received = receiver.take();
        assertThat(received.senderNodeId()).isEqualTo(1);
        assertThat(received.threadName()).startsWith("gateway");
        assertThat(sender.getLinkCounters()).containsEntry("relayedLinks", 1L);

        sender.setLinkFaults(List.of(), 0);
        await().untilAsserted(() -> assertThat(sender.getLinkCounters()).containsEntry("relayedLinks", 0L));
    }

    @Test
    void sendDelayKeepsOrderWhenItEnds() throws Exception {
        TestNode sender = startNode(1, null);
        TestNode receiver = startNode(2, null);
        sender.send(2, Service.WORLD, new byte[0]);
        receiver.take();
        sender.setLinkFaults(List.of(), 80);
        long sentBytes = sender.counters.peerBytesSent.sum();
        long startNs = System.nanoTime();

        sender.send(2, Service.WORLD, new byte[] {1});
        await().pollInterval(1, TimeUnit.MILLISECONDS).until(() -> sender.counters.peerBytesSent.sum() > sentBytes);
        sender.waitForThreads();
        sender.send(2, Service.WORLD, new byte[] {2});
        sender.setLinkFaults(List.of(), 0);
        sender.send(2, Service.WORLD, new byte[] {3});

        for (int expected = 1; expected <= 3; expected++) {
            assertThat(receiver.take().message()).containsExactly(expected);
            assertThat(System.nanoTime() - startNs).isGreaterThanOrEqualTo(TimeUnit.MILLISECONDS.toNanos(80));
        }
    }

    @Test
    void validatesCertificateOutsideComponentThread() throws Exception {
        TlsContexts tls = createTls("cluster");
        Queue<String> threadNames = new ConcurrentLinkedQueue<>();
        var trustManager = new X509TrustManager() {
            @Override
            public void checkClientTrusted(X509Certificate[] chain, String authType) {}

            @Override
            public void checkServerTrusted(X509Certificate[] chain, String authType) {
                threadNames.add(Thread.currentThread().getName());
            }

            @Override
            public X509Certificate[] getAcceptedIssuers() {
                return new X509Certificate[0];
            }
        };
        File nodeFile =
                new Credentials(directory.resolve("cluster")).getNodeFile().toFile();
        var client = SslContextBuilder.forClient()
                .keyManager(nodeFile, nodeFile)
                .trustManager(trustManager)
                .endpointIdentificationAlgorithm(null);
        TestNode receiver = startNode(2, tls);

        startNode(1, new TlsContexts(tls.peerServer(), client.build(), tls.gateway(), tls.admin()))
                .send(2, Service.WORLD, new byte[0]);
        receiver.take();

        assertThat(threadNames).isNotEmpty().allMatch(name -> name.startsWith("peer-handshake"));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void tellsTwoProcessesWithOneIdentifierOfEachOtherOnTheirOwnConnections(boolean secure) throws IOException {
        TlsContexts tls = secure ? createTls("cluster") : null;
        var _ = startNode(2, tls);
        TestNode first = startNode(1, tls);
        TestNode second = startNode(1, tls);

        await().atMost(Duration.ofMinutes(1)).until(() -> {
            first.send(2, Service.WORLD, new byte[0]);
            second.send(2, Service.WORLD, new byte[0]);
            return !first.duplicate.isEmpty() && !second.duplicate.isEmpty();
        });

        assertThat(first.duplicate)
                .containsExactly(
                        second.descriptor.bootNonce(), second.descriptor.adminAddress(), second.getConnectedSinceMs());
        assertThat(second.duplicate)
                .containsExactly(
                        first.descriptor.bootNonce(), first.descriptor.adminAddress(), first.getConnectedSinceMs());
    }

    @Test
    void refusesPeerOfAnotherCluster() {
        TestNode receiver = startNode(2, null);
        assertRefused(new TestNode(1, new ClusterIdentity(8, 5, 1), null, FreePorts.reserveBlocks(1)), receiver);
    }

    @Test
    void refusesPeerWithOtherDefinition() {
        TestNode receiver = startNode(2, null);
        assertRefused(new TestNode(1, new ClusterIdentity(7, 6, 1), null, FreePorts.reserveBlocks(1)), receiver);
    }

    @Test
    void refusesPeerWithOtherRules() {
        TestNode receiver = startNode(2, null);
        assertRefused(new TestNode(1, new ClusterIdentity(7, 5, 2), null, FreePorts.reserveBlocks(1)), receiver);
    }

    @Test
    void refusesPlaintextPeer() throws Exception {
        TestNode receiver = startNode(2, createTls("cluster"));
        assertRefused(startNode(1, null), receiver);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void refusesPeerWithoutClusterCertificate(boolean presentsOtherCertificate) throws Exception {
        TlsContexts tls = createTls("cluster");
        TestNode receiver = startNode(2, tls);
        // The sender trusts the receiver, so only the receiver's check can end the connection.
        var client = SslContextBuilder.forClient()
                .trustManager(new Credentials(directory.resolve("cluster"))
                        .getAuthorityFile()
                        .toFile())
                .endpointIdentificationAlgorithm(null);
        if (presentsOtherCertificate) {
            File other = Credentials.generate(directory.resolve("other"), List.of())
                    .getNodeFile()
                    .toFile();
            client.keyManager(other, other);
        }
        assertRefused(
                startNode(1, new TlsContexts(tls.peerServer(), client.build(), tls.gateway(), tls.admin())), receiver);
    }

    @Test
    void refusesOversizedFrameBeforeItsPayload() throws Exception {
        TestNode receiver = startNode(2, null);
        try (var socket = new Socket(InetAddress.getLoopbackAddress(), receiver.port)) {
            socket.getOutputStream().write(new byte[] {0x7F, 0, 0, 0, PeerHandshake.VERSION});
            assertThat(socket.getInputStream().read()).isEqualTo(-1);
        }
        assertThat(receiver.counters.peerConnectionsRefused.sum()).isEqualTo(1);
    }

    @Test
    void closesOlderConnectionThatArrivesAfterNewerOne() throws Exception {
        TestNode receiver = startNode(2, null);
        try (Socket older = new Socket(InetAddress.getLoopbackAddress(), receiver.port);
                Socket newer = new Socket(InetAddress.getLoopbackAddress(), receiver.port)) {
            writeHandshakeAndMessage(newer, 2);
            assertThat(receiver.take().message()).containsExactly(2);
            writeHandshakeAndMessage(older, 1);
            assertThat(older.getInputStream().read()).isEqualTo(-1);
        }
        assertThat(receiver.received).isEmpty();
    }

    private static void writeHandshakeAndMessage(Socket socket, int connectionNumber) throws IOException {
        var sender = new NodeDescriptor(1, 1, "domain", "127.0.0.1:" + socket.getLocalPort(), "", "", 100);
        ByteBuf bytes = new PeerHandshake(
                        IDENTITY, ComponentIds.of(2, false), sender, false, connectionNumber, 0, 0, "", 0)
                .writeFrame(Unpooled.buffer());
        byte[] message = {(byte) connectionNumber};
        PacketFrames.writePacket(
                bytes,
                new Packet(
                        ComponentIds.of(1, false),
                        ComponentIds.of(2, false),
                        1,
                        0,
                        connectionNumber,
                        0,
                        0,
                        Packet.NO_JITTER,
                        0,
                        Service.WORLD,
                        message));
        socket.getOutputStream().write(ByteBufUtil.getBytes(bytes));
    }

    private static void assertRefused(TestNode sender, TestNode receiver) {
        sender.send(2, Service.WORLD, new byte[] {1});
        await().until(() -> receiver.counters.peerConnectionsRefused.sum() > 0);
        assertThat(receiver.received).isEmpty();
    }

    private TestNode startNode(int nodeId, @Nullable TlsContexts tls) {
        return new TestNode(nodeId, IDENTITY, tls, FreePorts.reserveBlocks(1));
    }

    private TlsContexts createTls(String name) throws IOException {
        return TlsContexts.create(Credentials.generate(directory.resolve(name), List.of()));
    }
}
