package dev.throng.client.netty;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.unix.Socket;
import io.netty.channel.unix.UnixChannel;
import java.io.IOException;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/**
 * Sends one connection's frames in order. While nothing is queued, a plain native socket is written directly: with
 * thousands of connections per thread, the pipeline's objects are never in the CPU's cache.
 */
@SuppressWarnings("FutureReturnValueIgnored") // A failed write or close ends in channelInactive.
final class FrameSender {
    /** A gateway that has left this much unread is gone; the session resends its inputs on another connection. */
    private static final int MAX_UNSENT_BYTES = 1 << 20;

    private final Channel channel;
    private final @Nullable Socket socket;
    private int queuedWriteCount;

    FrameSender(Channel channel, boolean secure) {
        this.channel = channel;
        socket = !secure && channel instanceof UnixChannel unix && unix.fd() instanceof Socket plain ? plain : null;
    }

    /** Sends the remaining bytes of the direct buffer {@code frame}, which are valid during the call. */
    void sendFrame(ByteBuffer frame) {
        // A closed socket's descriptor number may already belong to another connection.
        if (socket != null && queuedWriteCount == 0 && socket.isOpen()) {
            try {
                frame.position(frame.position() + socket.send(frame, frame.position(), frame.limit()));
            } catch (IOException _) {
                // The pipeline repeats the write and handles the failure.
            }
        }
        if (frame.hasRemaining()) {
            ByteBuf rest = channel.alloc().ioBuffer(frame.remaining()).writeBytes(frame);
            queueWrite(rest);
        }
    }

    /** Sends {@code message} through the pipeline, and releases it. */
    private void queueWrite(ByteBuf message) {
        queuedWriteCount++;
        channel.writeAndFlush(message).addListener(result -> {
            if (result.isSuccess()) {
                queuedWriteCount--;
            } else {
                channel.close();
            }
        });
        if (channel.bytesBeforeWritable() > MAX_UNSENT_BYTES) {
            channel.close();
        }
    }
}
