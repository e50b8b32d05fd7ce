package dev.throng.server.net;

import dev.throng.server.fault.NetworkPartition;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.unix.Socket;
import io.netty.channel.unix.UnixChannel;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/**
 * Writes all bytes of one client, in order. Without TLS it writes straight to the socket while nothing is queued, since
 * Netty's pipeline and queue are a dozen cache misses per frame. See journal/node-threads.md.
 */
final class SocketWriter {
    private final Channel channel;
    private final @Nullable Socket plaintextSocket;
    private final @Nullable NetworkPartition partition;

    /** The incomplete writes to {@code channel}. They are counted only for a plaintext socket. */
    private int queuedWriteCount;

    SocketWriter(Channel channel, Sockets sockets) {
        this.channel = channel;
        plaintextSocket =
                sockets.tls() == null && channel instanceof UnixChannel unix && unix.fd() instanceof Socket socket
                        ? socket
                        : null;
        partition = sockets.partition();
    }

    /** Returns true if it is known that no write is queued. */
    boolean isIdle() {
        return plaintextSocket != null && queuedWriteCount == 0;
    }

    boolean isWritable() {
        return isIdle() || channel.isWritable();
    }

    /** Writes, flushes and releases a direct buffer. A failure closes the channel. */
    void write(ByteBuf buffer) {
        if (plaintextSocket == null) {
            var _ = channel.writeAndFlush(buffer, channel.voidPromise());
            return;
        }
        if (queuedWriteCount == 0
                && plaintextSocket.isOpen()
                && (partition == null || !partition.isOutboundBlocked())) {
            writeToSocket(plaintextSocket, buffer);
        }
        if (buffer.isReadable()) {
            queuedWriteCount++;
            channel.writeAndFlush(buffer).addListener(_ -> queuedWriteCount--);
        } else {
            buffer.release();
        }
    }

    /** Closes the channel when the queued writes are complete. */
    void closeAfterWrites() {
        channel.writeAndFlush(Unpooled.EMPTY_BUFFER).addListener(ChannelFutureListener.CLOSE);
    }

    private void writeToSocket(Socket socket, ByteBuf buffer) {
        try {
            var bytes = buffer.internalNioBuffer(buffer.readerIndex(), buffer.readableBytes());
            buffer.skipBytes(socket.send(bytes, bytes.position(), bytes.limit()));
        } catch (IOException _) {
            var _ = channel.close();
        }
    }
}
