package dev.throng.simulation.runtime;

import java.util.ArrayDeque;
import java.util.function.BooleanSupplier;

/** One direction of a connection: a FIFO queue with delay, which holds its contents while it is blocked. */
public final class Pipe {
    private record Segment(long arrivalNs, Runnable delivery) {}

    private final EventLoop loop;
    private final BooleanSupplier blocked;
    private final ArrayDeque<Segment> segments = new ArrayDeque<>();
    private final Runnable deliverTask = this::deliverArrived;
    private long lastArrivalNs;

    public Pipe(EventLoop loop, BooleanSupplier blocked) {
        this.loop = loop;
        this.blocked = blocked;
    }

    /** Runs {@code delivery} after at least {@code delayNs}, and after every earlier one. */
    public void send(long delayNs, Runnable delivery) {
        long arrivalNs = Math.max(lastArrivalNs, loop.nanoTime() + delayNs);
        if (arrivalNs > lastArrivalNs || segments.isEmpty()) {
            loop.schedule(arrivalNs, deliverTask);
        }
        lastArrivalNs = arrivalNs;
        segments.add(new Segment(arrivalNs, delivery));
    }

    /** Delivers what was held. Call it when the pipe may no longer be blocked. */
    public void resume() {
        if (!segments.isEmpty()) {
            loop.scheduleAfter(0, deliverTask);
        }
    }

    /** Loses everything that is in flight or held. */
    public void clear() {
        segments.clear();
    }

    private void deliverArrived() {
        while (!segments.isEmpty() && segments.getFirst().arrivalNs <= loop.nanoTime() && !blocked.getAsBoolean()) {
            segments.removeFirst().delivery.run();
        }
    }
}
