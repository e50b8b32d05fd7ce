package dev.throng.simulation.network;

import dev.throng.gateway.ClientConnection;
import dev.throng.simulation.runtime.SimulatedThread;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** A node's client port and its open sockets. It outlives the node's processes. */
public final class GatewayPort {
    /** A thread that takes connections from the port. */
    public record Acceptor(SimulatedThread thread, Function<ClientConnection, ClientConnection.Handler> accept) {}

    private final Set<ClientSocket> sockets = new LinkedHashSet<>();
    private List<Acceptor> acceptors = List.of();
    private int acceptedCount;
    private int obstructionCount;
    private long sendDelayNs;

    GatewayPort() {}

    public void startListening(List<Acceptor> newAcceptors) {
        acceptors = List.copyOf(newAcceptors);
    }

    /** Resets every connection and refuses new ones, as the kernel does when the process ends. */
    public void stopListening() {
        acceptors = List.of();
        resetConnections();
    }

    public void resetConnections() {
        List.copyOf(sockets).forEach(ClientSocket::reset);
    }

    /** Holds all traffic, resets included, and returns the action that ends the obstruction. */
    public Runnable obstruct() {
        obstructionCount++;
        return () -> {
            obstructionCount--;
            sockets.forEach(ClientSocket::resumeDelivery);
        };
    }

    /** Adds delay to all that the clients receive, and returns the action that removes it. */
    public Runnable delaySends(long delayNs) {
        sendDelayNs += delayNs;
        return () -> sendDelayNs -= delayNs;
    }

    long getSendDelayNs() {
        return sendDelayNs;
    }

    boolean isObstructed() {
        return obstructionCount > 0;
    }

    /** Returns the acceptors in rotation, or null if no process listens. */
    @Nullable
    Acceptor selectAcceptor() {
        return acceptors.isEmpty() ? null : acceptors.get(acceptedCount++ % acceptors.size());
    }

    void addSocket(ClientSocket socket) {
        sockets.add(socket);
    }

    void removeSocket(ClientSocket socket) {
        sockets.remove(socket);
    }
}
