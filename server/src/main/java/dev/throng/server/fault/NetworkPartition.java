package dev.throng.server.fault;

import io.netty.channel.ChannelDuplexHandler;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelPromise;
import io.netty.util.ReferenceCountUtil;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Partitions a node without root privileges. Like a real partition under TCP, it delays the bytes of each connection
 * until it is healed, and the remote end is not notified.
 */
public final class NetworkPartition {
    private final Set<Gate> gates = ConcurrentHashMap.newKeySet();
    private volatile boolean inboundBlocked;
    private volatile boolean outboundBlocked;

    /** Returns the handler that goes first in a channel's pipeline. */
    public ChannelHandler createHandler() {
        return new Gate();
    }

    public void setBlocked(boolean inbound, boolean outbound) {
        inboundBlocked = inbound;
        outboundBlocked = outbound;
        gates.forEach(Gate::requestRelease);
    }

    private final class Gate extends ChannelDuplexHandler {
        private final ArrayDeque<Object> delayedReads = new ArrayDeque<>();
        private final List<ChannelPromise> delayedCloses = new ArrayList<>();
        private @Nullable ChannelHandlerContext handlerContext;

        @Override
        public void handlerAdded(ChannelHandlerContext context) {
            handlerContext = context;
            gates.add(this);
        }

        @Override
        public void handlerRemoved(ChannelHandlerContext context) {
            gates.remove(this);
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

        void requestRelease() {
            ChannelHandlerContext context = Objects.requireNonNull(handlerContext);
            context.executor().execute(() -> release(context));
        }

        private void release(ChannelHandlerContext context) {
            if (context.isRemoved()) {
                return;
            }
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
