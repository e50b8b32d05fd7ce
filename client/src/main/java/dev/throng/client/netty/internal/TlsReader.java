package dev.throng.client.netty.internal;

import dev.throng.protocol.node.Prefetchable;
import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.handler.ssl.ReferenceCountedOpenSslEngine;
import io.netty.util.ReferenceCountUtil;
import java.nio.ByteBuffer;
import java.util.Objects;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLEngineResult;
import javax.net.ssl.SSLEngineResult.HandshakeStatus;
import javax.net.ssl.SSLEngineResult.Status;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;

/**
 * Passes one connection's input through its {@link SSLEngine}, and runs the handshake. Unlike Netty's handler it has no
 * buffer, queue or promise per connection. The owner of the channel limits the duration of the handshake, and closes
 * the channel after an exception. See journal/tls-path.md.
 */
final class TlsReader extends ChannelInboundHandlerAdapter implements Prefetchable {
    /** The largest encrypted record of TLS 1.2 (RFC 5246, section 6.2.3). That of TLS 1.3 is smaller. */
    private static final int MAX_RECORD_BYTES = (1 << 14) + 2048;

    private static final RecycledBuffer PLAINTEXT = new RecycledBuffer(MAX_RECORD_BYTES);

    private final SSLEngine engine;
    private final SocketWriter writer;
    private @Nullable ByteBuf incompleteRecord;
    private @Nullable ChannelHandlerContext ownContext;
    private boolean established;
    private boolean closed;

    TlsReader(SSLEngine engine, SocketWriter writer) {
        this.engine = engine;
        this.writer = writer;
    }

    @Override
    public void handlerAdded(ChannelHandlerContext context) {
        ownContext = context;
    }

    @Override
    public long prefetchState() {
        return established ? 1 : 0;
    }

    @Override
    public void channelActive(ChannelHandlerContext context) throws SSLException {
        engine.beginHandshake();
        advanceHandshake(context, engine.getHandshakeStatus());
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object message) throws SSLException {
        decryptBytes((ByteBuf) message, null);
    }

    /** Releases {@code message}. The plaintext goes to {@code decoder}, or to the next handler if that is null. */
    void decryptBytes(ByteBuf message, @Nullable FrameDecoder decoder) throws SSLException {
        ChannelHandlerContext context = Objects.requireNonNull(ownContext);
        ByteBuf input = message;
        if (incompleteRecord != null) {
            input = incompleteRecord.writeBytes(input);
            incompleteRecord = null;
            ReferenceCountUtil.release(message);
        }
        try {
            ByteBuffer records = input.internalNioBuffer(input.readerIndex(), input.readableBytes());
            decryptRecords(context, records, decoder);
            if (records.hasRemaining() && !closed) {
                incompleteRecord =
                        context.alloc().directBuffer(records.remaining()).writeBytes(records);
            }
        } catch (SSLException e) {
            closed = true;
            throw e;
        } finally {
            input.release();
        }
    }

    @Override
    public void handlerRemoved(ChannelHandlerContext context) {
        closed = true;
        ReferenceCountUtil.release(incompleteRecord);
        incompleteRecord = null;
        ReferenceCountUtil.release(engine);
    }

    private void decryptRecords(ChannelHandlerContext context, ByteBuffer records, @Nullable FrameDecoder decoder)
            throws SSLException {
        boolean pending = true;
        while (pending && !closed) {
            ByteBuf plaintext = PLAINTEXT.acquireBuffer();
            try {
                SSLEngineResult result = unwrapRecord(records, plaintext.internalNioBuffer(0, MAX_RECORD_BYTES));
                if (result.getStatus() == Status.BUFFER_OVERFLOW) {
                    throw new SSLException("TLS record exceeds maxBytes=" + MAX_RECORD_BYTES);
                }
                // After a handshake step, the engine may continue with input that it has already consumed.
                pending =
                        (result.getStatus() != Status.CLOSED && advanceHandshake(context, result.getHandshakeStatus()))
                                || (result.bytesConsumed() > 0 && (records.hasRemaining() || !established));
                plaintext.writerIndex(result.bytesProduced());
                if (plaintext.isReadable() && decoder != null) {
                    decoder.decodePlaintext(plaintext.retain());
                } else if (plaintext.isReadable()) {
                    context.fireChannelRead(plaintext.retain());
                }
                closeIfEnded(context, result);
            } finally {
                plaintext.release();
            }
        }
    }

    /** BoringSSL's engine would otherwise pass the buffers in two arrays of its own, which are cache misses. */
    private SSLEngineResult unwrapRecord(ByteBuffer records, ByteBuffer plaintext) throws SSLException {
        return engine instanceof ReferenceCountedOpenSslEngine nativeEngine
                ? nativeEngine.unwrap(new ByteBuffer[] {records}, new ByteBuffer[] {plaintext})
                : engine.unwrap(records, plaintext);
    }

    /** Runs the handshake, or a key update, until it needs input. Returns whether there was a step to run. */
    private boolean advanceHandshake(ChannelHandlerContext context, HandshakeStatus initialStatus) throws SSLException {
        HandshakeStatus status = initialStatus;
        boolean advanced = false;
        while (!closed && (status == HandshakeStatus.NEED_TASK || status == HandshakeStatus.NEED_WRAP)) {
            advanced = true;
            if (status == HandshakeStatus.NEED_TASK) {
                for (Runnable task = engine.getDelegatedTask(); task != null; task = engine.getDelegatedTask()) {
                    task.run();
                }
                status = engine.getHandshakeStatus();
            } else {
                SSLEngineResult result = writer.sendControlRecords(engine);
                // BoringSSL's engine throws the cause of an alert in the call after the one that produced it.
                status = result.bytesProduced() > 0 ? HandshakeStatus.NEED_WRAP : result.getHandshakeStatus();
                closeIfEnded(context, result);
            }
        }
        if (!established
                && !closed
                && (status == HandshakeStatus.FINISHED || status == HandshakeStatus.NOT_HANDSHAKING)) {
            established = true;
            context.fireChannelActive();
            return true;
        }
        return advanced;
    }

    private void closeIfEnded(ChannelHandlerContext context, SSLEngineResult result) {
        if (result.getStatus() == Status.CLOSED) {
            closed = true;
            var _ = context.close();
        }
    }
}
