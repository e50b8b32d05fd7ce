package dev.throng.server.net;

import dev.throng.protocol.codec.MalformedMessageException;
import dev.throng.protocol.game.Limits;
import dev.throng.protocol.link.ComponentIds;
import dev.throng.protocol.link.Packet;
import dev.throng.protocol.node.Service;
import dev.throng.protocol.node.Transport;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.util.concurrent.Future;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One socket between two components, opened by either. It reads the peer's handshake and packets for its {@link PeerLink}. A payload
 * is copied once, straight into its message, so a large one costs no more per cycle than the socket delivers.
 */
final class PeerConnection extends SimpleChannelInboundHandler<ByteBuf> {
    private static final Logger LOG = LoggerFactory.getLogger(PeerConnection.class);

    private static final long HANDSHAKE_TIMEOUT_SECONDS = 10;

    private final PeerNetwork.Context network;
    private final PeerThread thread;
    private final ByteBuffer header =
            ByteBuffer.allocate(PacketFrames.HEADER_BYTES).limit(PeerHandshake.HEADER_BYTES);
    private @Nullable PeerLink link;
    private @Nullable Channel channel;
    private @Nullable Future<?> handshakeTimeout;
    private @Nullable PeerHandshake handshake;
    private byte @Nullable [] payload;
    private int payloadOffset;
    private boolean closed;

    /** {@code link} is null for an accepted socket, whose handshake names it. */
    PeerConnection(PeerNetwork.Context network, PeerThread thread, @Nullable PeerLink link) {
        this.network = network;
        this.thread = thread;
        this.link = link;
    }

    Channel getChannel() {
        return Objects.requireNonNull(channel);
    }

    PeerHandshake getHandshake() {
        return Objects.requireNonNull(handshake);
    }

    /** Stops reading and tells the link at once, since an injected fault can delay the socket's close. */
    void close() {
        if (closed) {
            return;
        }
        closed = true;
        payload = null;
        if (channel != null) {
            Objects.requireNonNull(handshakeTimeout).cancel(false);
            var _ = channel.close();
        }
        if (link != null) {
            link.onClosed(this);
        }
    }

    @Override
    public void handlerAdded(ChannelHandlerContext context) {
        channel = context.channel();
        handshakeTimeout = Sockets.closeAfter(context.channel(), HANDSHAKE_TIMEOUT_SECONDS);
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
        close();
    }

    @Override
    protected void channelRead0(ChannelHandlerContext context, ByteBuf input) {
        while (!closed && input.isReadable()) {
            if (payload == null) {
                int headerByteCount = Math.min(header.remaining(), input.readableBytes());
                input.readBytes(header.array(), header.position(), headerByteCount);
                header.position(header.position() + headerByteCount);
                if (header.hasRemaining()) {
                    return;
                }
                payload = startFrame();
            }
            byte[] message = payload;
            int byteCount = Math.min(input.readableBytes(), message.length - payloadOffset);
            input.readBytes(message, payloadOffset, byteCount);
            payloadOffset += byteCount;
            if (payloadOffset == message.length) {
                payload = null;
                if (handshake == null) {
                    acceptHandshake(PeerHandshake.CODEC.decode(message));
                } else {
                    receivePacket(PacketFrames.readPacket(header, message));
                }
                header.clear();
            }
        }
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        if (!closed && !(cause instanceof IOException)) {
            network.counters().peerConnectionsRefused.increment();
            // Logs the 1st, 2nd, 4th... refusal, since a misconfigured peer retries five times a second.
            long refusedCount = network.counters().peerConnectionsRefused.sum();
            if (Long.bitCount(refusedCount) == 1) {
                LOG.warn(
                        "Refused peer={} (refusedCount={}): {}",
                        context.channel().remoteAddress(),
                        refusedCount,
                        cause.getMessage());
            }
        }
        close();
    }

    private byte[] startFrame() {
        if (handshake == null) {
            Limits.requireRange(
                    "peer protocol version", header.get(Integer.BYTES), PeerHandshake.VERSION, PeerHandshake.VERSION);
        }
        int length = header.getInt(0);
        Limits.requireRange(
                "frame length", length, 0, handshake == null ? PeerHandshake.MAX_BYTES : Transport.MAX_MESSAGE_BYTES);
        payloadOffset = 0;
        return new byte[length];
    }

    private void receivePacket(Packet packet) {
        Service service = packet.service();
        if (service != null && service.isGatewayService() != ComponentIds.isGateway(packet.targetId())) {
            throw new MalformedMessageException(
                    "service=%s is not received by targetId=%d".formatted(service, packet.targetId()));
        }
        Objects.requireNonNull(link).receivePacket(this, packet);
    }

    private void acceptHandshake(PeerHandshake received) {
        received.verifyReceiver(network.node(), network.identity().get());
        PeerLink named = thread.getLink(received.targetId(), received.getSenderId());
        if (link != null && link != named) {
            throw new MalformedMessageException(
                    "senderId=%d answered a connection to another component".formatted(received.getSenderId()));
        }
        link = named;
        handshake = received;
        Objects.requireNonNull(handshakeTimeout).cancel(false);
        named.onHandshake(this);
    }
}
