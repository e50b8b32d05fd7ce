package dev.throng.server.fault;

import io.netty.channel.Channel;
import io.netty.channel.ChannelDuplexHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelPromise;
import io.netty.util.ReferenceCountUtil;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Partitions a node without root privileges. Like a real partition under TCP, it delays the bytes of each connection
 * until it is healed, and the remote end is not notified. It also cuts single links, and delays what the node sends.
 */
public final class NetworkPartition {
    private final Set<Channel> channels = ConcurrentHashMap.newKeySet();
    private volatile boolean inboundBlocked;
    private volatile boolean outboundBlocked;
    private volatile Set<Integer> unreachableNodeIds = Set.of();
    private volatile int sendDelayMs;

    /** Call it on the channel's thread. The channel gets a handler only once there is a partition. */
    public void addChannel(Channel channel) {
        channels.add(channel);
        channel.closeFuture().addListener(_ -> channels.remove(channel));
        updateGate(channel);
    }

    /** A caller that bypasses the pipeline must not read while this is true. */
    public boolean isInboundBlocked() {
        return inboundBlocked;
    }

    /** A caller that bypasses the pipeline must not write while this is true. */
    public boolean isOutboundBlocked() {
        return outboundBlocked || sendDelayMs > 0;
    }

    /** Returns whether the packets for {@code nodeId} must be dropped, which no connection notices. */
    public boolean isUnreachable(int nodeId) {
        return unreachableNodeIds.contains(nodeId);
    }

    /** Replaces the nodes to which nothing is sent, and the delay of all that is sent to other nodes and to clients. */
    public void setLinkFaults(List<Integer> unreachableNodeIds, int sendDelayMs) {
        this.unreachableNodeIds = Set.copyOf(unreachableNodeIds);
        this.sendDelayMs = sendDelayMs;
        updateGates();
    }

    public void setBlocked(boolean inbound, boolean outbound) {
        inboundBlocked = inbound;
        outboundBlocked = outbound;
        updateGates();
    }

    private void updateGates() {
        channels.forEach(this::updateGate);
    }

    private void updateGate(Channel channel) {
        // A client's channel can move to another thread while the task is queued.
        if (!channel.eventLoop().inEventLoop()) {
            channel.eventLoop().execute(() -> updateGate(channel));
            return;
        }
        ChannelHandlerContext context = channel.pipeline().context(Gate.class);
        if (context != null) {
            ((Gate) context.handler()).release(context);
        } else if ((inboundBlocked || isOutboundBlocked()) && channel.isOpen()) {
            channel.pipeline().addFirst(new Gate(), new SendDelay(() -> sendDelayMs));
        }
    }

    private final class Gate extends ChannelDuplexHandler {
        private final ArrayDeque<Object> delayedReads = new ArrayDeque<>();
        private final List<ChannelPromise> delayedCloses = new ArrayList<>();

        /** Tells a reader that bypasses the pipeline to use it from now on. */
        @Override
        public void handlerAdded(ChannelHandlerContext context) {
            context.fireUserEventTriggered(this);
        }

        @Override
        public void handlerRemoved(ChannelHandlerContext context) {

            delayedReads.forEach(ReferenceCountUtil::release);
            delayedReads.clear();
            delayedCloses.forEach(ChannelPromise::trySuccess);
        }

        @Override
        public void channelRead(ChannelHandlerContext context, Object message) {
            if (inboundBlocked || !delayedReads.isEmpty()) {
                delayedReads.add(message);
                context.channel().config().setAutoRead(false);
            } else {
                context.fireChannelRead(message);
            }
        }

        @Override
        public void channelReadComplete(ChannelHandlerContext context) {
            if (delayedReads.isEmpty()) {
                context.fireChannelReadComplete();
            }
        }

        @Override
        public void flush(ChannelHandlerContext context) {
            if (!outboundBlocked) {
                context.flush();
            }
        }

        @Override
        public void close(ChannelHandlerContext context, ChannelPromise promise) {
            if (outboundBlocked) {
                delayedCloses.add(promise.unvoid());
            } else {
                var _ = context.close(promise);
            }
        }

        void release(ChannelHandlerContext context) {
            if (!inboundBlocked && !delayedReads.isEmpty()) {
                while (!delayedReads.isEmpty()) {
                    context.fireChannelRead(delayedReads.remove());
                }
                context.fireChannelReadComplete();
                context.channel().config().setAutoRead(true);
            }
            if (!outboundBlocked) {
                context.flush();
                while (!delayedCloses.isEmpty()) {
                    var _ = context.close(delayedCloses.removeLast());
                }
            }
        }
    }
}
