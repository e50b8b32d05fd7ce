package dev.throng.client;

import dev.throng.protocol.client.ClientMessage;
import dev.throng.protocol.client.Endpoint;
import dev.throng.protocol.client.GatewayMessage;
import dev.throng.protocol.client.InputQueue;
import dev.throng.protocol.codec.ByteWriter;
import dev.throng.protocol.game.AvatarState;
import dev.throng.protocol.game.Position;
import dev.throng.protocol.game.Roster;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/** Gateways with the addresses "1", "2" and so on, in virtual time. They stream empty frames, and acknowledge no input. */
final class ScriptedGateways implements ClientLoop {
    static final Position SPAWN = new Position(1, 2, 3);
    static final String BALANCER_ADDRESS = "balancer";

    private record Timer(long timeNs, int index, Runnable task) {}

    final class Socket implements Connector.Connection {
        final Connector.Listener listener;
        final List<byte[]> inputMessages = new ArrayList<>();
        int nodeId;
        boolean uplinkBlocked;
        boolean downlinkBlocked;
        boolean disconnected;
        long downlinkDelayMs;

        /** The upload time of a resume, which also delays the messages behind it. */
        long resumeUploadMs;

        /** Unless it is 0, the answer to the hello. */
        int closeCode;

        private long uploadEndMs;
        private long lastDeliveryMs;
        private long sessionStartMs;
        private boolean streaming;

        Socket(String address, Connector.Listener listener) {
            this.listener = listener;
            nodeId = address.equals(BALANCER_ADDRESS) ? 1 : Integer.parseInt(address);
            sockets.add(this);
            onConnect.accept(this);
            scheduleAfter(1, listener::onOpen);
        }

        @Override
        public void send(byte[] bytes, int offset, int length) {
            byte[] message = Arrays.copyOfRange(bytes, offset, offset + length);
            if (message[0] == InputQueue.MESSAGE_TAG) {
                inputMessages.add(message);
            } else if (!uplinkBlocked) {
                ClientMessage decoded = ClientMessage.CODEC.decode(message);
                uploadEndMs = Math.max(uploadEndMs, getTimeMs())
                        + (decoded instanceof ClientMessage.Resume ? resumeUploadMs : 0);
                scheduleAfter(uploadEndMs - getTimeMs() + 1, () -> answerMessage(decoded));
            }
        }

        @Override
        public void setReading(boolean reading) {}

        @Override
        public void close() {
            streaming = false;
        }

        void blockTraffic() {
            uplinkBlocked = true;
            downlinkBlocked = true;
        }

        void deliverMessage(GatewayMessage message) {
            deliverBytes(GatewayMessage.CODEC.encode(message));
        }

        private void answerMessage(ClientMessage message) {
            switch (message) {
                case ClientMessage.Hello _ when closeCode != 0 -> listener.onClosed(closeCode, "refused");
                case ClientMessage.Hello _, ClientMessage.Release _ -> {
                    streaming = false;
                    deliverMessage(new GatewayMessage.Welcome(7, createEndpoint(nodeId)));
                }
                case ClientMessage.Ping _ -> deliverMessage(new GatewayMessage.Health(!disconnected, new byte[0]));
                case ClientMessage.Login _ when disconnected -> repeatNegativeHealth();
                case ClientMessage.Login _ ->
                    startSession(new GatewayMessage.Attached(
                            1,
                            new AvatarState(
                                    7, 1, 0, SPAWN, 0, Roster.NONE, List.of(), List.of(), List.of(), new byte[0])));
                case ClientMessage.Resume _ -> startSession(new GatewayMessage.Resumed());
                case ClientMessage.ClockRequest request ->
                    deliverMessage(new GatewayMessage.ClockReply(request.clientTimeMs(), getTimeMs() - sessionStartMs));
                default -> {}
            }
        }

        private void repeatNegativeHealth() {
            deliverMessage(new GatewayMessage.Health(false, new byte[0]));
            scheduleAfter(70, this::repeatNegativeHealth);
        }

        private void startSession(GatewayMessage answer) {
            sessionSockets.add(this);
            sessionStartMs = getTimeMs();
            streaming = true;
            deliverMessage(answer);
            streamFrames(new byte[] {1, 2, 0});
            deliverMessage(new GatewayMessage.StandbyCandidates(
                    IntStream.rangeClosed(1, gatewayCount)
                            .filter(id -> id != nodeId)
                            .mapToObj(ScriptedGateways::createEndpoint)
                            .toList(),
                    standbyDelayMs));
        }

        private void streamFrames(byte[] commands) {
            if (streaming) {
                var frame = new ByteWriter();
                frame.writeByte(GatewayMessage.VIEW_FRAME_TAG);
                frame.writeByte(0);
                frame.writeVarint(getTimeMs() - sessionStartMs);
                for (byte command : commands) {
                    frame.writeByte(command);
                }
                deliverBytes(frame.toByteArray());
                scheduleAfter(50, () -> streamFrames(new byte[0]));
            }
        }

        private void deliverBytes(byte[] bytes) {
            if (!downlinkBlocked) {
                long flushDelayMs =
                        Math.floorMod(nodeId * flushIntervalMs / gatewayCount - getTimeMs(), flushIntervalMs);
                lastDeliveryMs = Math.max(lastDeliveryMs, getTimeMs() + flushDelayMs + downlinkDelayMs);
                lastDeliveryMs = Math.max(lastDeliveryMs, stallEndMs[nodeId]);
                scheduleAfter(lastDeliveryMs - getTimeMs(), () -> listener.onMessage(bytes, 0, bytes.length));
            }
        }
    }

    final List<Socket> sockets = new ArrayList<>();

    /** The sockets on which a login or resume was served, in order. */
    final List<Socket> sessionSockets = new ArrayList<>();

    Consumer<Socket> onConnect = _ -> {};

    /** The gateways write only this often, in turn, as overloaded ones do. */
    long flushIntervalMs = 1;

    /** For how long a client must open no standby, as in a burst of logins. */
    int standbyDelayMs;

    private final PriorityQueue<Timer> timers =
            new PriorityQueue<>(Comparator.comparingLong(Timer::timeNs).thenComparingInt(Timer::index));
    private final int gatewayCount;
    private final long[] stallEndMs;
    private long nowNs;
    private int timerCount;

    ScriptedGateways(int gatewayCount) {
        this.gatewayCount = gatewayCount;
        stallEndMs = new long[gatewayCount + 1];
    }

    @Override
    public ThrongClient login(LoginOptions options, ClientListener listener) {
        return ThrongClients.login(this, Socket::new, new SplittableRandom(1), options, listener);
    }

    @Override
    public void schedule(long timeNs, Runnable task) {
        timers.add(new Timer(Math.max(nowNs, timeNs), timerCount++, task));
    }

    @Override
    public long nanoTime() {
        return nowNs;
    }

    /** Defers everything that gateway {@code nodeId} sends in the next {@code durationMs} to the end of that time. */
    void stallGateway(int nodeId, long durationMs) {
        stallEndMs[nodeId] = getTimeMs() + durationMs;
    }

    void runFor(long durationMs) {
        long endNs = nowNs + TimeUnit.MILLISECONDS.toNanos(durationMs);
        while (!timers.isEmpty() && timers.peek().timeNs() <= endNs) {
            Timer timer = timers.remove();
            nowNs = timer.timeNs();
            timer.task().run();
        }
        nowNs = endNs;
    }

    private long getTimeMs() {
        return TimeUnit.NANOSECONDS.toMillis(nowNs);
    }

    private void scheduleAfter(long delayMs, Runnable task) {
        schedule(nowNs + TimeUnit.MILLISECONDS.toNanos(delayMs), task);
    }

    static Endpoint createEndpoint(int nodeId) {
        return new Endpoint(nodeId, "rack-" + nodeId, Integer.toString(nodeId));
    }
}
