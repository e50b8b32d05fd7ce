package dev.throng.simulation.network;

import dev.throng.client.Connector;
import dev.throng.gateway.ClientConnection;
import dev.throng.protocol.client.SessionLimits;
import dev.throng.protocol.game.Limits;
import dev.throng.simulation.runtime.EventLoop;
import dev.throng.simulation.runtime.Pipe;
import dev.throng.simulation.runtime.SimulatedThread;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Objects;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One WebSocket connection with a fixed delay. This object is the client's end. */
final class ClientSocket implements Connector.Connection {
    /** The kernel's buffers at both ends, plus the server's high-water mark. */
    private static final int WRITABLE_LIMIT_BYTES = 128 << 10;
    /** TCP's and HTTP's handshakes take three one-way delays to reach the server. */
    private static final int HANDSHAKE_LEG_COUNT = 3;

    private static final int MAX_RETRANSMISSION_COUNT = 5;

    private final EventLoop loop;
    private final long delayNs;
    private final BooleanSupplier drawLoss;
    private final GatewayPort port;
    private final Connector.Listener listener;
    private final Pipe upstream;
    private final Pipe downstream;
    private @Nullable ServerEnd serverEnd;
    private boolean reading = true;
    private boolean clientClosed;
    private long unreadBytes;

    ClientSocket(
            EventLoop loop, long delayNs, BooleanSupplier drawLoss, GatewayPort port, Connector.Listener listener) {
        this.loop = loop;
        this.delayNs = delayNs;
        this.drawLoss = drawLoss;
        this.port = port;
        this.listener = listener;
        upstream = new Pipe(loop, port::isObstructed);
        downstream = new Pipe(loop, () -> !reading || port.isObstructed());
    }

    void startHandshake() {
        port.addSocket(this);
        upstream.send(HANDSHAKE_LEG_COUNT * delayNs, () -> {
            GatewayPort.Acceptor acceptor = port.selectAcceptor();
            if (acceptor == null) {
                sendClose(Connector.Listener.ABNORMAL_CLOSURE, "connection refused");
                return;
            }
            var accepted = new ServerEnd(acceptor.thread());
            serverEnd = accepted;
            acceptor.thread().execute(() -> {
                sendDownstream(listener::onOpen);
                accepted.handler = acceptor.accept().apply(accepted);
            });
        });
    }

    @Override
    public void send(byte[] bytes, int offset, int length) {
        Limits.requireRange("clientMessageBytes", length, 0, SessionLimits.MAX_CLIENT_MESSAGE_BYTES);
        byte[] message = Arrays.copyOfRange(bytes, offset, offset + length);
        upstream.send(drawDelayNs(), () -> notifyServer(handler -> handler.onMessage(message, 0, length)));
    }

    @Override
    public void setReading(boolean reading) {
        this.reading = reading;
        downstream.resume();
    }

    @Override
    public void close() {
        clientClosed = true;
        downstream.clear();
        upstream.send(delayNs, () -> {
            port.removeSocket(this);
            closeServerEnd();
        });
    }

    /** Loses what is in flight, and tells both ends. */
    void reset() {
        upstream.clear();
        downstream.clear();
        closeServerEnd();
        if (clientClosed) {
            port.removeSocket(this);
        }
        sendClose(Connector.Listener.ABNORMAL_CLOSURE, "connection reset");
    }

    void resumeDelivery() {
        upstream.resume();
        downstream.resume();
    }

    /** TCP repeats a lost segment when the acknowledgement of the next tick's segment reveals the gap. It may be lost again. */
    private long drawDelayNs() {
        long totalDelayNs = delayNs;
        for (int count = 0; count < MAX_RETRANSMISSION_COUNT && drawLoss.getAsBoolean(); count++) {
            totalDelayNs += Limits.TICK_NS + 2 * delayNs;
        }
        return totalDelayNs;
    }

    private void closeServerEnd() {
        notifyServer(ClientConnection.Handler::onClosed);
        serverEnd = null;
    }

    private void notifyServer(Consumer<ClientConnection.Handler> event) {
        ServerEnd end = serverEnd;
        if (end != null) {
            end.thread.execute(() -> event.accept(Objects.requireNonNull(end.handler)));
        }
    }

    private void sendClose(int code, String reason) {
        sendDownstream(() -> {
            clientClosed = true;
            port.removeSocket(this);
            listener.onClosed(code, reason);
        });
    }

    private void sendDownstream(Runnable event) {
        if (!clientClosed) {
            downstream.send(drawDelayNs() + port.getSendDelayNs(), () -> {
                if (!clientClosed) {
                    event.run();
                }
            });
        }
    }

    private final class ServerEnd implements ClientConnection {
        private final SimulatedThread thread;
        private final ArrayDeque<byte[]> queuedMessages = new ArrayDeque<>();
        private ClientConnection.@Nullable Handler handler;

        ServerEnd(SimulatedThread thread) {
            this.thread = thread;
        }

        @Override
        public void send(byte[] bytes, int offset, int length) {
            enqueue(Arrays.copyOfRange(bytes, offset, offset + length));
            flushMessages();
        }

        @Override
        public void enqueue(byte[] message) {
            if (serverEnd != null) {
                loop.recordTrace(Arrays.hashCode(message));
                unreadBytes += message.length;
                queuedMessages.add(message);
            }
        }

        private void flushMessages() {
            while (!queuedMessages.isEmpty()) {
                byte[] message = queuedMessages.remove();
                sendDownstream(() -> {
                    unreadBytes -= message.length;
                    listener.onMessage(message, 0, message.length);
                });
            }
        }

        @Override
        public boolean isWritable() {
            return unreadBytes < WRITABLE_LIMIT_BYTES;
        }

        @Override
        public void close(int code, String reason) {
            if (serverEnd != null) {
                flushMessages();
                serverEnd = null;
                sendClose(code, reason);
            }
        }
    }
}
