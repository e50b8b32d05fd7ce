package dev.throng.protocol.client;

import dev.throng.protocol.codec.ByteReader;
import dev.throng.protocol.codec.ByteWriter;
import dev.throng.protocol.codec.MalformedMessageException;
import dev.throng.protocol.game.Action;
import dev.throng.protocol.game.Input;
import dev.throng.protocol.game.Limits;
import dev.throng.protocol.node.Prefetchable;
import org.jspecify.annotations.Nullable;

/**
 * An avatar's unacknowledged inputs, as the client and the gateway keep them, and the message that carries them: the
 * tag, the first sequence number as a varint, then consecutive {@link Input}s. Movement is stored without objects.
 */
public final class InputQueue implements Prefetchable {
    public static final int MESSAGE_TAG = 1;

    private static final int INITIAL_CAPACITY = 8;

    private int[] steps = new int[INITIAL_CAPACITY];
    private @Nullable Action[] actions = new Action[INITIAL_CAPACITY];
    private long acknowledgedSequence;
    private long lastSequence;
    private int actionCount;

    @Override
    public long prefetchState() {
        return steps.length;
    }

    public long getAcknowledgedSequence() {
        return acknowledgedSequence;
    }

    public long getLastSequence() {
        return lastSequence;
    }

    public int getActionCount() {
        return actionCount;
    }

    public int size() {
        return (int) (lastSequence - acknowledgedSequence);
    }

    public boolean isFull() {
        return size() >= SessionLimits.MAX_UNACKNOWLEDGED_INPUTS;
    }

    /** Appends {@code input} and returns its sequence number. It throws as {@link Action#requireSafeIntegers} does. */
    public long add(Input input) {
        if (input.action() != null) {
            input.action().requireSafeIntegers();
        }
        if (isFull()) {
            throw new IllegalStateException("unacknowledgedInputs=%d has reached its limit".formatted(size()));
        }
        if (size() == steps.length) {
            grow();
        }
        int index = getIndex(++lastSequence);
        steps[index] =
                (input.dx() & 0xFF) | (input.dy() & 0xFF) << 8 | (input.dz() & 0xFF) << 16 | input.heading() << 24;
        if (input.action() != null) {
            actions[index] = input.action();
            actionCount++;
        }
        return lastSequence;
    }

    /** Returns the unacknowledged input with {@code sequence}. */
    public Input get(long sequence) {
        Limits.requireRange("sequence", sequence, acknowledgedSequence + 1, lastSequence);
        int index = getIndex(sequence);
        int step = steps[index];
        return new Input(
                (byte) step,
                (byte) (step >> 8),
                (byte) (step >> 16),
                step >>> 24,
                actionCount == 0 ? null : actions[index]);
    }

    /** Drops the inputs up to {@code sequence}, which may exceed the last one, and returns whether that is progress. */
    public boolean acknowledge(long sequence) {
        if (sequence <= acknowledgedSequence) {
            return false;
        }
        long lastDropped = Math.min(sequence, lastSequence);
        for (long dropped = acknowledgedSequence + 1; actionCount > 0 && dropped <= lastDropped; dropped++) {
            int index = getIndex(dropped);
            if (actions[index] != null) {
                actions[index] = null;
                actionCount--;
            }
        }
        acknowledgedSequence = sequence;
        lastSequence = Math.max(lastSequence, sequence);
        return true;
    }

    /** Writes one message with the inputs from {@code firstSequence}, and returns the first one that did not fit. */
    public long writeMessage(ByteWriter writer, long firstSequence) {
        long endSequence = Math.min(lastSequence + 1, firstSequence + SessionLimits.MAX_INPUTS_PER_MESSAGE);
        writer.writeByte(MESSAGE_TAG);
        writer.writeVarint(firstSequence);
        for (long sequence = firstSequence; sequence < endSequence; sequence++) {
            get(sequence).write(writer);
        }
        return endSequence;
    }

    /** Appends the new inputs of the message after its tag. Throws {@link MalformedMessageException}. */
    public void readMessage(ByteReader reader) {
        long firstSequence = reader.readVarint();
        if (firstSequence < 1 || firstSequence > lastSequence + 1) {
            throw new MalformedMessageException(
                    "firstSequence=%d must be in 1..%d".formatted(firstSequence, lastSequence + 1));
        }
        for (int index = 0; reader.hasRemaining(); index++) {
            if (index == SessionLimits.MAX_INPUTS_PER_MESSAGE) {
                throw new MalformedMessageException("message has more than maxInputs=" + index);
            }
            Input input = Input.read(reader);
            if (firstSequence + index > lastSequence) {
                if (isFull()) {
                    throw new MalformedMessageException("client exceeds maxUnacknowledgedInputs=" + size());
                }
                try {
                    add(input);
                } catch (IllegalArgumentException e) {
                    throw new MalformedMessageException(String.valueOf(e.getMessage()));
                }
            }
        }
    }

    private int getIndex(long sequence) {
        return (int) sequence & (steps.length - 1);
    }

    private void grow() {
        var grownSteps = new int[steps.length * 2];
        var grownActions = new Action[grownSteps.length];
        for (long sequence = acknowledgedSequence + 1; sequence <= lastSequence; sequence++) {
            int grownIndex = (int) sequence & (grownSteps.length - 1);
            grownSteps[grownIndex] = steps[getIndex(sequence)];
            grownActions[grownIndex] = actions[getIndex(sequence)];
        }
        steps = grownSteps;
        actions = grownActions;
    }
}
