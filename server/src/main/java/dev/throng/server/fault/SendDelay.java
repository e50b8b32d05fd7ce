package dev.throng.server.fault;

import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOutboundHandlerAdapter;
import io.netty.channel.ChannelPromise;
import java.util.ArrayDeque;
import java.util.concurrent.TimeUnit;
import java.util.function.IntSupplier;

/** Delays the writes, flushes and close of one channel. They keep their order when the delay changes. */
final class SendDelay extends ChannelOutboundHandlerAdapter {
    private final IntSupplier delayMs;
    private final ArrayDeque<Runnable> operations = new ArrayDeque<>();
    private long lastDueNs = System.nanoTime();

    SendDelay(IntSupplier delayMs) {
        this.delayMs = delayMs;
    }

    @Override
    public void write(ChannelHandlerContext context, Object message, ChannelPromise promise) {
        runDelayed(context, () -> {
            var _ = context.write(message, promise);
        });
    }

    @Override
    public void flush(ChannelHandlerContext context) {
        runDelayed(context, context::flush);
    }

    @Override
    public void close(ChannelHandlerContext context, ChannelPromise promise) {
        runDelayed(context, () -> {
            var _ = context.close(promise);
        });
    }

    private void runDelayed(ChannelHandlerContext context, Runnable operation) {
        int currentDelayMs = delayMs.getAsInt();
        if (currentDelayMs == 0 && operations.isEmpty()) {
            operation.run();
        } else {
            operations.add(operation);
            long nowNs = System.nanoTime();
            long delayNs = Math.max(lastDueNs - nowNs, TimeUnit.MILLISECONDS.toNanos(currentDelayMs));
            lastDueNs = nowNs + delayNs;
            var _ = context.executor().schedule(() -> operations.remove().run(), delayNs, TimeUnit.NANOSECONDS);
        }
    }
}
