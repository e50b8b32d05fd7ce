package dev.throng.gateway.mirror;

import dev.throng.gateway.stream.StreamReply;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.function.Consumer;

/**
 * Lets a town's update overtake those of a crowd, which take most of the mirror's time and serve few of its sessions. Each region's
 * replies keep their order.
 */
final class ReplyQueue {
    /** A slice takes about 0.5 ms. It grows with a backlog, which is therefore bounded. */
    private static final int MIN_SLICE_COUNT = 4;

    private static final int SLICES_PER_BACKLOG = 12;

    record Received(int senderNodeId, StreamReply reply) {}

    private final Queue<Received> waiting = new ArrayDeque<>();
    private final Consumer<Received> handler;

    ReplyQueue(Consumer<Received> handler) {
        this.handler = handler;
    }

    void addReply(Received received) {
        if (received.reply instanceof StreamReply.Tick tick && tick.crowdOnly()) {
            waiting.add(received);
            return;
        }
        for (int remaining = waiting.size(); remaining > 0; remaining--) {
            Received earlier = waiting.remove();
            if (earlier.reply.regionId() == received.reply.regionId()) {
                handler.accept(earlier);
            } else {
                waiting.add(earlier);
            }
        }
        handler.accept(received);
    }

    /** Handles some waiting replies, and returns whether more remain. */
    boolean handleSlice() {
        int count = Math.max(MIN_SLICE_COUNT, waiting.size() / SLICES_PER_BACKLOG);
        for (; count > 0 && !waiting.isEmpty(); count--) {
            handler.accept(waiting.remove());
        }
        return !waiting.isEmpty();
    }
}
