package dev.throng.server.net;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.throng.server.fault.NetworkPartition;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.EventLoopGroup;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(60)
class BatchingIoHandlerTest {
    private final EventLoopGroup loops = Sockets.createEventLoops("reader", 1);
    private final NetworkPartition partition = new NetworkPartition();
    private final List<Channel> channels = new CopyOnWriteArrayList<>();
    private final List<Socket> sockets = new ArrayList<>();
    private final Channel listener = Sockets.bind(
            Sockets.createServer(
                    loops,
                    new Sockets(null, partition)
                            .createInitializer(channel -> channel.pipeline().addLast(new Echo()))),
            new InetSocketAddress(InetAddress.getLoopbackAddress(), 0),
            "--client-port");

    private interface SocketAction {
        void run() throws IOException;
    }

    private final class Echo extends ChannelInboundHandlerAdapter {
        @Override
        public void channelActive(ChannelHandlerContext context) {
            BatchingIoHandler.batchReads(context.channel(), context.pipeline()::fireChannelRead);
            channels.add(context.channel());
        }

        @Override
        public void channelRead(ChannelHandlerContext context, Object message) {
            var _ = context.writeAndFlush(message);
        }

        @Override
        public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {}
    }

    @AfterEach
    void closeSockets() throws IOException {
        for (Socket socket : sockets) {
            socket.close();
        }
        loops.shutdownGracefully(0, 1, TimeUnit.SECONDS).awaitUninterruptibly();
    }

    @Test
    void readsSeveralBatchesOfSocketsAmongClosedAndResetOnes() throws IOException {
        int openCount = 70;
        connectSockets(openCount + 2);
        runWhileBlocked(() -> {
            for (int index = 0; index < openCount; index++) {
                sockets.get(index).getOutputStream().write(generateBytes(index));
            }
            sockets.get(openCount).close();
            sockets.getLast().setSoLinger(true, 0);
            sockets.getLast().close();
        });

        for (int index = 0; index < openCount; index++) {
            byte[] expected = generateBytes(index);
            assertThat(sockets.get(index).getInputStream().readNBytes(expected.length))
                    .isEqualTo(expected);
        }
        await().until(() -> channels.stream().filter(Channel::isOpen).count() == openCount);
    }

    /** The thread is blocked until the kernel has all input, so no later packet reports the rest again. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void readsBacklogOfEdgeTriggeredSocket(boolean endsStream) throws IOException {
        connectSockets(1);
        Socket socket = sockets.getFirst();
        socket.getOutputStream().write(1);
        assertThat(socket.getInputStream().read()).isEqualTo(1);
        byte[] expected = generateBytes(130);

        runWhileBlocked(() -> {
            socket.getOutputStream().write(expected);
            if (endsStream) {
                socket.shutdownOutput();
            }
        });

        assertThat(socket.getInputStream().readNBytes(expected.length)).isEqualTo(expected);
        await().until(() -> channels.getFirst().isOpen() != endsStream);
    }

    @Test
    void keepsOrderThroughInboundPartition() throws IOException {
        connectSockets(1);
        Socket socket = sockets.getFirst();
        loops.submit(() -> partition.setBlocked(true, false)).syncUninterruptibly();
        socket.getOutputStream().write(1);
        await().until(() -> !channels.getFirst().config().isAutoRead());
        socket.getOutputStream().write(2);
        assertThat(socket.getInputStream().available()).isZero();

        partition.setBlocked(false, false);
        socket.getOutputStream().write(3);

        assertThat(socket.getInputStream().readNBytes(3)).containsExactly(1, 2, 3);
    }

    private void runWhileBlocked(SocketAction action) throws IOException {
        var blocked = new CompletableFuture<Void>();
        var resumed = new CompletableFuture<Void>();
        loops.execute(() -> {
            blocked.complete(null);
            resumed.join();
        });
        blocked.join();
        try {
            action.run();
        } finally {
            resumed.complete(null);
        }
    }

    private void connectSockets(int count) throws IOException {
        while (sockets.size() < count) {
            sockets.add(new Socket());
            sockets.getLast().setSoTimeout(20_000);
            sockets.getLast().connect(listener.localAddress());
        }
        await().until(() -> channels.size() == count);
    }

    /** The later indexes exceed one read. */
    private static byte[] generateBytes(int index) {
        var bytes = new byte[1 + 300 * index];
        new Random(index).nextBytes(bytes);
        return bytes;
    }
}
