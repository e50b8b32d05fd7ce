package dev.throng.gateway.view;

import dev.throng.gateway.mirror.HistoryReader;
import dev.throng.gateway.mirror.ViewEntries;
import dev.throng.gateway.stream.EntityState;
import dev.throng.gateway.stream.PackedPosition;
import dev.throng.gateway.stream.VersionRecord;
import dev.throng.protocol.client.ViewFormat;
import dev.throng.protocol.codec.ByteReader;
import dev.throng.protocol.codec.ByteWriter;
import dev.throng.protocol.game.EntityEvent;
import dev.throng.protocol.game.Limits;
import org.agrona.collections.LongArrayList;
import org.jspecify.annotations.Nullable;

/** Turns the versions that a {@link HistoryReader} has found into first-tier versions for one client. */
final class VersionWriter {
    /** Exceeds a version without its events. */
    private static final int MAX_STATE_BYTES = 40;

    private VersionWriter() {}

    /** Returns how many of the found versions, oldest first, start before the frame has grown by {@code maxBytes}. */
    static int countFitting(HistoryReader history, int versionCount, int maxBytes) {
        int count = 1;
        for (int byteCount = 0; count < versionCount && byteCount <= maxBytes; count++) {
            byteCount += MAX_STATE_BYTES + measureEvents(history.findRecord(versionCount - count));
        }
        return count;
    }

    /** Returns how many of the oldest {@code maxCount} found versions precede a teleport out of the client's range. */
    static int countVisible(HistoryReader history, int versionCount, int maxCount, Interests interests) {
        for (int count = 0; count < maxCount; count++) {
            VersionRecord record = history.findRecord(versionCount - 1 - count);
            if (record != null
                    && record.state != null
                    && !interests.isVisible(record.state, PackedPosition.pack(record.state.x(), record.state.y(), 0))
                    && !record.readEvents(EntityEvent.Teleported.class).isEmpty()) {
                return count;
            }
        }
        return maxCount;
    }

    /** Writes a version with the events that the client may see. The own avatar's events also update {@code interests}. */
    static void writeVersion(
            ByteWriter writer, HistoryReader history, int age, long version, Interests interests, boolean own) {
        VersionRecord record = history.findRecord(age);
        if (record != null) {
            writeEvents(writer, record.reader, version, interests, own);
        }
        EntityState state = record == null ? null : record.state;
        if (state == null) {
            EntryEncoding.writeEntry(
                    writer, ViewEntries.encodeStep(record == null ? history.getStep(age) : record.step));
        } else {
            writer.writeByte(ViewFormat.STATE);
            EntryEncoding.writeState(
                    writer, state, PackedPosition.pack(state.x(), state.y(), state.z()), state.heading());
        }
        if (own) {
            writer.writeVarint(history.getLastInputSequence(age));
        }
    }

    /** Returns {@code position}, and where the entity would be without each of the teleports in the found versions. */
    static long[] listPositions(HistoryReader history, int versionCount, long position) {
        var positions = new LongArrayList();
        positions.addLong(position);
        int x = PackedPosition.getX(position);
        int y = PackedPosition.getY(position);
        for (int age = 0; age < versionCount; age++) {
            VersionRecord record = history.findRecord(age);
            if (record == null) {
                continue;
            }
            for (EntityEvent.Teleported teleported : record.readEvents(EntityEvent.Teleported.class)) {
                x = Math.clamp((long) x - teleported.dx(), 0, Limits.WORLD_SIZE);
                y = Math.clamp((long) y - teleported.dy(), 0, Limits.WORLD_SIZE);
                positions.addLong(PackedPosition.pack(x, y, 0));
            }
        }
        return positions.toLongArray();
    }

    private static void writeEvents(
            ByteWriter writer, ByteReader events, long version, Interests interests, boolean own) {
        for (int remaining = events.readLength(); remaining > 0; remaining--) {
            long audience = events.readSigned();
            int length = events.readLength();
            if (own
                    || audience == VersionRecord.AUDIENCE_ALL
                    || audience == interests.getRoster().groupId()) {
                writer.writeByte(ViewFormat.EVENT);
                writer.writeRaw(events.array(), events.position(), length);
            }
            if (own && audience == VersionRecord.AUDIENCE_OWN_CLIENT) {
                interests.onOwnEvent(
                        version, EntityEvent.CODEC.read(new ByteReader(events.array(), events.position(), length)));
            }
            events.skip(length);
        }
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
