package dev.throng.gateway.view;

import dev.throng.gateway.mirror.EntitySnapshot;
import dev.throng.gateway.mirror.EventCodes;
import dev.throng.gateway.mirror.HistoryReader;
import dev.throng.gateway.mirror.StepCodes;
import dev.throng.gateway.stream.EntityState;
import dev.throng.gateway.stream.PackedPosition;
import dev.throng.gateway.stream.VersionRecord;
import dev.throng.protocol.client.ViewFormat;
import dev.throng.protocol.codec.BitWriter;
import dev.throng.protocol.codec.ByteReader;
import dev.throng.protocol.game.EntityEvent;
import org.jspecify.annotations.Nullable;

/** Turns the versions that a {@link HistoryReader} has found into first-tier versions for one client. */
final class VersionWriter {
    private VersionWriter() {}

    /** Returns how many of the found versions, oldest first, start before the frame has grown by {@code maxBytes}. */
    static int countFitting(HistoryReader history, int versionCount, int maxBytes) {
        int count = 1;
        for (int byteCount = 0; count < versionCount && byteCount <= maxBytes; count++) {
            byteCount += StateEncoder.MAX_VERSION_BYTES + measureEvents(history.findRecord(versionCount - count));
        }
        return count;
    }

    /** Returns how many of the oldest {@code maxCount} found versions precede a teleport out of the client's range. */
    static int countVisible(HistoryReader history, int versionCount, int maxCount, Interests interests) {
        for (int count = 0; count < maxCount; count++) {
            VersionRecord record = history.findRecord(versionCount - 1 - count);
            if (record != null
                    && record.state != null
                    && !interests.isVisible(
                            history.getAttributes(record.state),
                            PackedPosition.pack(record.state.x(), record.state.y(), 0))
                    && !record.readEvents(EntityEvent.Teleported.class).isEmpty()) {
                return count;
            }
        }
        return maxCount;
    }

    /**
     * Writes the oldest {@code count} found versions of the context's snapshot, with the events that the client may see.
     *
     * @return whether the last of them is a step
     */
    static boolean writeVersions(ViewContext context, int versionCount, int count, EventCodes.Audience audience) {
        boolean own = audience == EventCodes.Audience.OWN_CLIENT;
        BitWriter bits = context.frame.bits;
        HistoryReader history = context.history;
        EntitySnapshot latest = context.snapshot;
        context.frame.writeVersionCount(count);
        // A prediction needs the previous turn, and so two consecutive steps.
        int stepCount = 0;
        int previousStep = 0;
        int previousTurn = 0;
        for (int age = versionCount - 1; age >= versionCount - count; age--) {
            VersionRecord record = history.findRecord(age);
            if (record != null) {
                EventCodes.writeEvents(record.reader, audience, bits);
            }
            EntityState state = record == null ? null : record.state;
            if (state == null) {
                int step = record == null ? history.getStep(age) : record.step;
                long code = stepCount++ < 2
                        ? StepCodes.encodeUnpredicted(step)
                        : StepCodes.encodePredicted(step, previousStep, previousTurn);
                context.frame.writeStep(code);
                previousTurn = StepCodes.getTurn(step, previousStep);
                previousStep = step;
            } else {
                context.frame.writeHeader(ViewFormat.STATE);
                long position = PackedPosition.pack(state.x(), state.y(), state.z());
                context.frame.states.writeState(
                        history.getAttributes(state),
                        position,
                        state.heading(),
                        own || !latest.hasSameAttributes(age + 1));
                stepCount = 0;
            }
            if (own) {
                bits.writeNumber(history.getLastInputSequence(age));
            }
        }
        return stepCount > 0;
    }

    /** Writes the context's snapshot of another entity as a version without events, which a handoff usually is. */
    static void writeLatestState(ViewContext context) {
        EntitySnapshot latest = context.snapshot;
        context.frame.writeHeader(ViewFormat.STATE);
        context.frame.states.writeState(latest.base, latest.position, latest.heading, !latest.hasSameAttributes(1));
    }

    private static int measureEvents(@Nullable VersionRecord record) {
        if (record == null) {
            return 0;
        }
        ByteReader events = record.reader;
        int startPosition = events.position();
        for (int remaining = events.readLength(); remaining > 0; remaining--) {
            events.readSigned();
            events.skip(events.readLength());
        }
        return events.position() - startPosition;
    }
}
