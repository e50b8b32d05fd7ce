package dev.throng.client.netty;

import dev.throng.client.ClientLoop;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Threads that run clients over real sockets. */
public final class NettyClientGroup implements AutoCloseable {
    /** Starts the threads. {@code trustCertificate} is a PEM file for wss, or null for the JDK's trust store. */
    public NettyClientGroup(int threadCount, @Nullable Path trustCertificate) {}

    public List<ClientLoop> getLoops() {
        throw new UnsupportedOperationException();
    }

    @Override
    public void close() {}
}
