package dev.throng.client;

import dev.throng.protocol.client.ClientMessage;
import dev.throng.protocol.client.Endpoint;
import dev.throng.protocol.client.MessageFragments;
import dev.throng.protocol.datagram.TicketMessage;
import dev.throng.protocol.node.Clock;
import org.jspecify.annotations.Nullable;

/** One connection to a gateway, and what the client awaits on it. */
final class GatewayLink implements Connector.Listener {
    /** Receives the events of open links. */
    interface Owner {
        void onOpen(GatewayLink link);

        void onMessage(GatewayLink link, byte[] bytes, int offset, int length);

        void onProgress(GatewayLink link);

        void onClosed(GatewayLink link, int code, String reason);
    }

    static final long NEVER = Long.MAX_VALUE;

    private final Owner owner;
    private final Clock clock;
    private final String address;
    private final MessageFragments fragments = new MessageFragments();
    private Connector.@Nullable Connection connection;
    private @Nullable Endpoint endpoint;
    private long welcomeAwaitedSinceNs;
    private long healthAwaitedSinceNs = NEVER;
    private long lastPingNs = Long.MIN_VALUE;
    private boolean disconnected;
    private boolean ticketBased;
    private long lastSendNs;
    private long lastReceiveNs = Long.MIN_VALUE;

    /** {@code endpoint} is null for a seed address, until the gateway's welcome names it. */
    GatewayLink(Owner owner, Clock clock, String address, @Nullable Endpoint endpoint) {
        this.owner = owner;
        this.clock = clock;
        this.address = address;
        this.endpoint = endpoint;
        welcomeAwaitedSinceNs = clock.nanoTime();
    }

    void connect(Connector connector) {
        connection = connector.connect(address, this);
    }

    /** The link counts as welcomed once it has opened. */
    void connectWithTicket(Connector connector, TicketMessage.Target target, TicketMessage.Grant grant) {
        ticketBased = true;
        connection = connector.connectWithTicket(target, grant, this);
    }

    boolean isTicketBased() {
        return ticketBased;
    }

    String getAddress() {
        return address;
    }

    /** A seed address may be a load balancer's, which leads to other gateways too. */
    boolean hasGatewayAddress(String gatewayAddress) {
        return endpoint != null && endpoint.address().equals(gatewayAddress);
    }

    @Nullable
    Endpoint getEndpoint() {
        return endpoint;
    }

    boolean isOpen() {
        return connection != null;
    }

    boolean isUdpActive() {
        return connection != null && connection.isUdpActive();
    }

    void probeWebSocket() {
        if (connection != null) {
            connection.probeWebSocket();
        }
    }

    void onGatewayLate() {
        if (connection != null) {
            connection.onGatewayLate();
        }
    }

    /** Returns null once the link is closed. */
    Connector.@Nullable Connection getConnection() {
        return connection;
    }

    boolean isPongAwaited() {
        return connection != null && connection.isPongAwaited();
    }

    /** Returns whether the gateway has answered the hello and every release. */
    boolean isWelcomed() {
        return welcomeAwaitedSinceNs == NEVER;
    }

    /** Returns since when the gateway owes a welcome or a health report, or {@link #NEVER}. */
    long getAwaitedSinceNs() {
        return Math.min(welcomeAwaitedSinceNs, healthAwaitedSinceNs);
    }

    /** Returns whether the gateway has reported that it is disconnected from the cluster. */
    boolean isDisconnected() {
        return disconnected;
    }

    /** Returns whether the gateway has answered every request, and is connected to the cluster. */
    boolean isHealthy() {
        return !disconnected && getAwaitedSinceNs() == NEVER;
    }

    /** Returns whether the link has delivered messages, but has owed an answer since {@code timeNs} or earlier. */
    boolean isStalledSince(long timeNs) {
        return lastReceiveNs != Long.MIN_VALUE && getAwaitedSinceNs() <= timeNs;
    }

    long getLastPingNs() {
        return lastPingNs;
    }

    long getLastSendNs() {
        return lastSendNs;
    }

    long getLastReceiveNs() {
        return lastReceiveNs;
    }

    MessageFragments getFragments() {
        return fragments;
    }

    void onWelcome(Endpoint gateway) {
        endpoint = gateway;
        welcomeAwaitedSinceNs = NEVER;
    }

    void onHealth(boolean connected) {
        healthAwaitedSinceNs = NEVER;
        disconnected = !connected;
    }

    void sendPing() {
        lastPingNs = clock.nanoTime();
        healthAwaitedSinceNs = Math.min(healthAwaitedSinceNs, lastPingNs);
        sendMessage(new ClientMessage.Ping());
    }

    void setActive(boolean active) {
        if (connection != null) {
            connection.setActive(active);
        }
    }

    void sendRelease() {
        setActive(false);
        welcomeAwaitedSinceNs = clock.nanoTime();
        sendMessage(new ClientMessage.Release());
    }

    void sendMessage(ClientMessage message) {
        byte[] bytes = ClientMessage.CODEC.encode(message);
        sendBytes(bytes, bytes.length);
    }

    void sendBytes(byte[] bytes, int length) {
        if (connection != null) {
            lastSendNs = clock.nanoTime();
            connection.send(bytes, 0, length);
        }
    }

    void setReading(boolean reading) {
        if (connection != null) {
            connection.setReading(reading);
        }
        // An answer that was not read is not overdue.
        welcomeAwaitedSinceNs = isWelcomed() ? NEVER : clock.nanoTime();
        healthAwaitedSinceNs = NEVER;
    }

    void close() {
        Connector.Connection closing = connection;
        connection = null;
        if (closing != null) {
            closing.close();
        }
    }

    @Override
    public void onOpen() {
        if (isOpen()) {
            owner.onOpen(this);
        }
    }

    @Override
    public void onMessage(byte[] bytes, int offset, int length) {
        if (connection != null) {
            lastReceiveNs = Math.max(lastReceiveNs, clock.nanoTime() - connection.getReadDelayNs());
            owner.onMessage(this, bytes, offset, length);
        }
    }

    @Override
    public void onProgress() {
        owner.onProgress(this);
    }

    @Override
    public void onClosed(int code, String reason) {
        if (isOpen()) {
            close();
            owner.onClosed(this, code, reason);
        }
    }
}
