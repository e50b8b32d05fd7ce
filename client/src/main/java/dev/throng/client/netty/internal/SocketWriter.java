package dev.throng.client.netty.internal;

import dev.throng.protocol.client.MessageFragments;
import dev.throng.protocol.node.Prefetchable;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOutboundHandlerAdapter;
import io.netty.channel.ChannelPromise;
import io.netty.channel.unix.Socket;
import io.netty.channel.unix.UnixChannel;
import io.netty.util.concurrent.FastThreadLocal;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Objects;
import java.util.function.BooleanSupplier;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLEngineResult;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;

/**
 * Encrypts and writes all bytes of one connection, in order. It writes straight to a native socket while nothing is
 * queued, since Netty's pipeline and queue are a dozen cache misses per write. See journal/tls-path.md.
 */
public final class SocketWriter extends ChannelOutboundHandlerAdapter implements Prefetchable {
    /** The most bytes that are encrypted before any is sent. */
    static final int MAX_PLAINTEXT_BYTES = 32 << 10;

    /** Holds their records, and the room for a largest record that the JDK's engine requires before each. */
    static final int MAX_CIPHERTEXT_BYTES = 64 << 10;

    /** A client can decrypt only whole records, so a larger one would hide the arrival of the fragments in it. */
    private static final int MAX_RECORD_PLAINTEXT_BYTES = MessageFragments.MAX_FRAGMENT_BYTES + 16;

    private static final FastThreadLocal<ByteBuffer> CIPHERTEXT = new FastThreadLocal<>() {
        @Override
        protected ByteBuffer initialValue() {
            return ByteBuffer.allocateDirect(MAX_CIPHERTEXT_BYTES);
        }
    };

    private final Channel channel;
    private final @Nullable Socket socket;
    private final @Nullable SSLEngine engine;
    private final int maxUnsentBytes;
    private final BooleanSupplier pipelineRequired;
    private @Nullable ChannelHandlerContext context;
    private int queuedWriteCount;
    private boolean closed;

    private SocketWriter(
            Channel channel, @Nullable SSLEngine engine, int maxUnsentBytes, BooleanSupplier pipelineRequired) {
        this.channel = channel;
        this.engine = engine;
        this.maxUnsentBytes = maxUnsentBytes;
        this.pipelineRequired = pipelineRequired;
        socket = channel instanceof UnixChannel unix && unix.fd() instanceof Socket descriptor ? descriptor : null;
    }

    /**
     * Appends a writer to the pipeline of {@code channel}.
     *
     * @param engine null for plaintext. Otherwise the channel must not be active yet; later handlers read plaintext, and
     *     get {@code channelActive} when the handshake is complete. The engine is released with the channel
     * @param maxUnsentBytes a write closes the channel if more than this is already queued
     * @param pipelineRequired whether an earlier handler has to see the next write
     */
    public static SocketWriter install(
            Channel channel, @Nullable SSLEngine engine, int maxUnsentBytes, BooleanSupplier pipelineRequired) {
        var writer = new SocketWriter(channel, engine, maxUnsentBytes, pipelineRequired);
        channel.pipeline().addLast(writer);
        if (engine != null) {
            channel.pipeline().addLast(new TlsReader(engine, writer));
        }
        return writer;
    }

    @Override
    public long prefetchState() {
        // The engine's two fields are in different cache lines.
        return (socket != null && socket.isOpen() ? 1 : 0)
                + (engine == null ? 0 : engine.getPeerPort() + (engine.getUseClientMode() ? 1 : 0));
    }

    public boolean isWritable() {
        return queuedWriteCount == 0 || channel.isWritable();
    }

    /** Writes and flushes {@code bytes}, which the caller may then reuse. A failure closes the channel. */
    public void writeBytes(ByteBuffer bytes) {
        while (bytes.hasRemaining() && !closed) {
            ByteBuffer ciphertext = CIPHERTEXT.get().clear();
            encryptBytes(bytes, bytes.position() + Math.min(bytes.remaining(), MAX_PLAINTEXT_BYTES), ciphertext);
            sendCiphertext(ciphertext.flip());
        }
    }

    /** Closes the channel when the queued writes are complete. */
    public void closeAfterWrites() {
        getContext().writeAndFlush(Unpooled.EMPTY_BUFFER).addListener(ChannelFutureListener.CLOSE);
    }

    @Override
    public void handlerAdded(ChannelHandlerContext addedContext) {
        context = addedContext;
    }

    /** Takes the HTTP upgrade. Its {@code promise} succeeds at once, even if the bytes are queued. */
    @Override
    public void write(ChannelHandlerContext ownContext, Object message, ChannelPromise promise) {
        ByteBuf buffer = (ByteBuf) message;
        writeBytes(buffer.nioBuffer());
        buffer.release();
        promise.trySuccess();
    }

    @Override
    public void close(ChannelHandlerContext ownContext, ChannelPromise promise) {
        boolean wasOpen = !closed && channel.isActive();
        closed = true;
        if (wasOpen && engine != null) {
            engine.closeOutbound();
            try {
                sendControlRecords(engine);
            } catch (SSLException _) {
                // The peer sees the end of the TCP stream without an alert.
            }
        }
        var _ = ownContext.close(promise);
    }

    /** Sends the handshake messages or the alert that {@code source} has pending. */
    SSLEngineResult sendControlRecords(SSLEngine source) throws SSLException {
        ByteBuffer ciphertext = CIPHERTEXT.get().clear();
        SSLEngineResult result = source.wrap(ByteBuffer.allocate(0), ciphertext);
        if (result.bytesProduced() > 0) {
            sendBytes(ciphertext.flip());
        }
        return result;
    }

    /**
     * Appends the records of {@code plaintext}, up to {@code endPosition}, to {@code ciphertext}; without TLS, the bytes themselves. They
     * must reach {@link #sendCiphertext} before any other write.
     */
    void encryptBytes(ByteBuffer plaintext, int endPosition, ByteBuffer ciphertext) {
        int limit = plaintext.limit();
        ByteBuffer[] inputs = {plaintext};
        try {
            while (plaintext.position() < endPosition && !closed) {
                plaintext.limit(Math.min(endPosition, plaintext.position() + MAX_RECORD_PLAINTEXT_BYTES));
                if (engine == null) {
                    ciphertext.put(plaintext);
                } else if (engine.wrap(inputs, 0, 1, ciphertext).bytesProduced() == 0) {
                    throw new SSLException("TLS engine accepts no data");
                }
            }
        } catch (SSLException _) {
            closed = true;
            var _ = channel.close();
        }
        plaintext.limit(limit).position(endPosition);
    }

    void sendCiphertext(ByteBuffer ciphertext) {
        if (!closed) {
            sendBytes(ciphertext);
        }
    }

    private void sendBytes(ByteBuffer bytes) {
        // A closed socket's descriptor number may already belong to another connection.
        if (socket != null && queuedWriteCount == 0 && socket.isOpen() && !pipelineRequired.getAsBoolean()) {
            try {
                bytes.position(bytes.position() + socket.send(bytes, bytes.position(), bytes.limit()));
            } catch (IOException _) {
                // The pipeline repeats the write and handles the failure.
            }
        }
        if (bytes.hasRemaining()) {
            queueBytes(bytes);
        }
    }

    private void queueBytes(ByteBuffer bytes) {
        if (channel.bytesBeforeWritable() > maxUnsentBytes) {
            closed = true;
            var _ = channel.close();
            return;
        }
        queuedWriteCount++;
        ByteBuf copy = channel.alloc().ioBuffer(bytes.remaining()).writeBytes(bytes);
        getContext().writeAndFlush(copy).addListener(result -> {
            if (result.isSuccess()) {
                queuedWriteCount--;
            } else {
                var _ = channel.close();
            }
        });
    }

    private ChannelHandlerContext getContext() {
        return Objects.requireNonNull(context);
    }
}
