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
    /** A client can decrypt only whole records, so a larger one would hide the arrival of the fragments in it. */
    private static final int MAX_RECORD_PLAINTEXT_BYTES = MessageFragments.MAX_FRAGMENT_BYTES + 16;

    // The levels and a description of TLS alerts.
    private static final byte WARNING = 1;
    private static final byte FATAL = 2;
    private static final byte CLOSE_NOTIFY = 0;

    private static final FastThreadLocal<ByteBuffer> CIPHERTEXT = new FastThreadLocal<>() {
        @Override
        protected ByteBuffer initialValue() {
            return ByteBuffer.allocateDirect(64 << 10);
        }
    };

    private final Channel channel;
    private final @Nullable Socket socket;
    private final int maxUnsentBytes;
    private final BooleanSupplier pipelineRequired;
    private @Nullable ChannelHandlerContext context;
    private @Nullable TlsReader reader;

    // With TLS exactly one of the two is null, and the key can replace the engine.
    private @Nullable SSLEngine engine;
    private @Nullable TlsTrafficKey trafficKey;

    private @Nullable TlsKeyCapture capture;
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
            writer.reader = new TlsReader(engine, writer);
            channel.pipeline().addLast(writer.reader);
        }
        return writer;
    }

    /** Prepares a server's {@link #tryReplaceEngine}. Call it before the handshake. */
    public void startKeyCapture() {
        capture = engine == null ? null : new TlsKeyCapture();
    }

    /**
     * Protects the further records without the engine, whose state is cold at each tick, if {@link TlsKeyCapture} allows it. Call it
     * outside a read, after both sides have sent application data.
     */
    public void tryReplaceEngine() {
        TlsTrafficKey readKey = capture == null || closed ? null : capture.incoming.findKey();
        TlsTrafficKey writeKey = capture == null || readKey == null ? null : capture.outgoing.findKey();
        capture = null;
        if (readKey != null && writeKey != null) {
            engine = null;
            trafficKey = writeKey;
            Objects.requireNonNull(reader).replaceEngine(readKey);
        }
    }

    public boolean usesEngine() {
        return engine != null;
    }

    /** As {@link #prefetchState}, for a read. */
    public long prefetchReadState() {
        return reader == null ? 0 : reader.prefetchState();
    }

    @Override
    public long prefetchState() {
        return (socket != null && socket.isOpen() ? 1 : 0) + (trafficKey == null ? 0 : trafficKey.prefetchState());
    }

    public boolean isWritable() {
        return queuedWriteCount == 0 || channel.isWritable();
    }

    /** Writes and flushes {@code bytes}, which the caller may then reuse. A failure closes the channel. */
    public void writeBytes(ByteBuffer bytes) {
        if (closed) {
            return;
        }
        if (trafficKey != null) {
            sealRecords(trafficKey, TlsTrafficKey.APPLICATION_DATA, bytes);
            return;
        }
        if (engine == null) {
            sendBytes(bytes);
            return;
        }
        try {
            sendRecords(engine, bytes);
        } catch (SSLException _) {
            var _ = channel.close();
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
        if (wasOpen && trafficKey != null) {
            sealRecords(trafficKey, TlsTrafficKey.ALERT, ByteBuffer.wrap(new byte[] {WARNING, CLOSE_NOTIFY}));
        }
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
            sendEngineOutput(ciphertext);
        }
        return result;
    }

    @Nullable
    TlsKeyCapture findCapture() {
        return capture;
    }

    /** Answers a client's request for a key update, after {@link #tryReplaceEngine}. */
    void sendKeyUpdate() {
        TlsTrafficKey key = Objects.requireNonNull(trafficKey);
        sealRecords(
                key,
                TlsTrafficKey.HANDSHAKE,
                ByteBuffer.allocate(Integer.BYTES + 1).putInt(0, TlsRecordReader.KEY_UPDATE_HEADER));
        key.updateKey();
    }

    /** Sends the connection's last record, after {@link #tryReplaceEngine}. */
    void sendFatalAlert(byte description) {
        sealRecords(
                Objects.requireNonNull(trafficKey), TlsTrafficKey.ALERT, ByteBuffer.wrap(new byte[] {FATAL, description
                }));
        closed = true;
    }

    private void sealRecords(TlsTrafficKey key, byte contentType, ByteBuffer content) {
        ByteBuffer ciphertext = CIPHERTEXT.get().clear();
        while (content.hasRemaining() && !closed) {
            key.sealRecord(contentType, content, Math.min(content.remaining(), MAX_RECORD_PLAINTEXT_BYTES), ciphertext);
            if (!content.hasRemaining()
                    || ciphertext.remaining() < MAX_RECORD_PLAINTEXT_BYTES + TlsTrafficKey.OVERHEAD_BYTES) {
                sendBytes(ciphertext.flip());
                ciphertext.clear();
            }
        }
    }

    private void sendEngineOutput(ByteBuffer ciphertext) {
        if (capture != null) {
            capture.outgoing.onRecords(ciphertext, 0);
        }
        sendBytes(ciphertext.flip());
    }

    private void sendRecords(SSLEngine source, ByteBuffer plaintext) throws SSLException {
        ByteBuffer ciphertext = CIPHERTEXT.get().clear();
        ByteBuffer[] inputs = {plaintext};
        int endPosition = plaintext.limit();
        while (plaintext.position() < endPosition && !closed) {
            plaintext.limit(Math.min(endPosition, plaintext.position() + MAX_RECORD_PLAINTEXT_BYTES));
            SSLEngineResult result = source.wrap(inputs, 0, 1, ciphertext);
            if (ciphertext.position() == 0) {
                throw new SSLException("TLS engine accepts no data: " + result);
            }
            if (result.bytesProduced() == 0 || plaintext.position() == endPosition) {
                sendEngineOutput(ciphertext);
                ciphertext.clear();
            }
        }
    }

    private void sendBytes(ByteBuffer bytes) {
        // A closed socket's descriptor number may already belong to another connection.
        if (socket != null
                && queuedWriteCount == 0
                && bytes.isDirect()
                && socket.isOpen()
                && !pipelineRequired.getAsBoolean()) {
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
