package dev.throng.protocol.client;

import dev.throng.protocol.codec.BitReader;
import dev.throng.protocol.codec.MalformedMessageException;
import dev.throng.protocol.game.EntityEvent;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/**
 * Decodes the entries of an {@code UPDATE} command, which are nearly all of a view's bytes. Steps and samples are applied
 * a block at a time by a loop without calls, and then reported.
 */
final class UpdateDecoder {
    private static final int UNREPORTED_FLAGS = EntityRow.HIDDEN | EntityRow.SHADOW;

    private final BitReader bits;
    private final StateDecoder states;
    private final ViewListener listener;
    private final boolean reportingOthers;
    private final Consumer<DecodedEntity> hiddenUpdateHandler;
    private final EntityRow cursor = new EntityRow(new EntityRows(0), EntityRow.NO_INDEX);
    private final UpdatedRows batch = new UpdatedRows();

    /** Bit {@code n} says that the latest block changed its entry {@code n}. */
    private long changedMask;

    UpdateDecoder(
            BitReader bits, StateDecoder states, ViewListener listener, Consumer<DecodedEntity> hiddenUpdateHandler) {
        this.bits = bits;
        this.states = states;
        this.listener = listener;
        reportingOthers = listener.observesOtherEntities();
        this.hiddenUpdateHandler = hiddenUpdateHandler;
    }

    long prefetchState() {
        return cursor.index + batch.index;
    }

    void decodeList(EntityRows list, boolean isFirstTier) {
        int index = 0;
        list.prefetchRows(reportingOthers);
        cursor.rows = list;
        batch.rows = list;
        while (index < list.size()) {
            int endIndex = isFirstTier ? applySteps(list, index) : applySamples(list, index);
            if (endIndex > index) {
                reportBlock(index);
                index = endIndex;
                continue;
            }
            cursor.index = index++;
            if (isFirstTier && skipHeader(ViewFormat.SKIP)) {
                index += getSkipCount(bits.peekBits());
                bits.skipBits(ViewFormat.SKIP_BITS);
            } else if (isFirstTier) {
                decodeFirstTierEntry();
            } else {
                decodeSecondTierEntry();
            }
        }
        cursor.index = EntityRow.NO_INDEX;
        if (index > list.size()) {
            throw new MalformedMessageException("skip ends at index=%d, beyond size=%d".formatted(index, list.size()));
        }
    }

    /** Applies a block of first-tier entries, and returns the index of the first one that it has not applied. */
    private int applySteps(EntityRows list, int fromIndex) {
        long[] fields = list.fields;
        long[] motions = list.getMotions();
        // The own avatar's versions have an extra field.
        int endIndex = fromIndex == 0 ? 0 : Math.min(list.size(), fromIndex + UpdateBatch.MAX_SIZE);
        byte[] bytes = bits.getArray();
        int position = bits.getBitPosition();
        int maxPosition = bits.getMaxLoadPosition();
        long mask = 0;
        int index = fromIndex;
        for (; index < endIndex && position <= maxPosition; index++) {
            long code = BitReader.getBits(bytes, position);
            int header = PoseCode.getHeader(code);
            if (header >= ViewFormat.MIN_STEP_HEADER && isReported(fields, index)) {
                position += PoseCode.STEP.getLength(code);
                applyStep(fields, motions, index, code);
                mask |= 1L << (index - fromIndex);
            } else if (header == ViewFormat.UNCHANGED) {
                position += PoseCode.HEADER_BITS;
            } else if (header == ViewFormat.SKIP) {
                position += PoseCode.HEADER_BITS + ViewFormat.SKIP_BITS;
                index += getSkipCount(code >>> PoseCode.HEADER_BITS);
            } else {
                break;
            }
        }
        bits.skipBits(position - bits.getBitPosition());
        changedMask = mask;
        return index;
    }

    /** As {@link #applySteps}, for the second tier. */
    private int applySamples(EntityRows list, int fromIndex) {
        long[] fields = list.fields;
        int endIndex = Math.min(list.size(), fromIndex + UpdateBatch.MAX_SIZE);
        byte[] bytes = bits.getArray();
        int position = bits.getBitPosition();
        int maxPosition = bits.getMaxLoadPosition();
        long mask = 0;
        int index = fromIndex;
        for (; index < endIndex && position <= maxPosition; index++) {
            long entry = BitReader.getBits(bytes, position);
            int gap = getGap(entry);
            if (gap == 0) {
                position += getGapLength(entry);
            } else if (gap != ViewFormat.SNAPSHOT && isReported(fields, index)) {
                position += getSampleLength(entry);
                applySample(fields, index, entry);
                mask |= 1L << (index - fromIndex);
            } else {
                break;
            }
        }
        bits.skipBits(position - bits.getBitPosition());
        changedMask = mask;
        return index;
    }

    private void reportBlock(int fromIndex) {
        if (reportingOthers && changedMask != 0) {
            batch.selectRows(fromIndex, changedMask);
            listener.onUpdates(batch);
            batch.selectRows(0, 0);
        }
    }

    private static boolean isReported(long[] fields, int index) {
        return (fields[index * EntityRows.FIELD_COUNT + EntityRows.STATUS] & UNREPORTED_FLAGS) == 0;
    }

    private static int getSkipCount(long field) {
        return (int) field & ((1 << ViewFormat.SKIP_BITS) - 1);
    }

    private static int getGap(long entry) {
        return (entry & 1) == 1 ? ViewFormat.DEFAULT_GAP : (int) entry >> 1 & ((1 << ViewFormat.GAP_BITS) - 1);
    }

    private static int getGapLength(long entry) {
        return (entry & 1) == 1 ? 1 : 1 + ViewFormat.GAP_BITS;
    }

    private static int getSampleLength(long entry) {
        return getGapLength(entry) + PoseCode.SAMPLE.getLength(entry >>> getGapLength(entry));
    }

    private static void applyStep(long[] fields, long[] motions, int index, long code) {
        int offset = index * EntityRows.FIELD_COUNT;
        long heading = Pose.pack(0, 0, 0, (int) fields[offset + EntityRows.STATUS]);
        long error = PoseCode.STEP.decodeDifference(code, motions[index] + heading);
        long motion = (motions[index] + (error & PoseCode.STEP_MASK)) & PoseCode.STEP_MASK;
        motions[index] = motion;
        long displacement = EntityRows.packPosition(
                (byte) Pose.getX(motion), (byte) Pose.getY(motion), (byte) (Pose.getZ(motion) << 2) >> 2);
        EntityRows.applyChange(fields, offset, 1, displacement, Pose.getHeading(motion + heading));
    }

    private static void applySample(long[] fields, int index, long entry) {
        long code = entry >>> getGapLength(entry);
        int offset = index * EntityRows.FIELD_COUNT;
        long pose = EntityRows.getPose(fields, offset);
        long change = PoseCode.SAMPLE.decodeDifference(code, pose);
        long displacement = EntityRows.packPosition(Pose.getX(change), Pose.getY(change), Pose.getZ(change));
        int heading = (Pose.getHeading(pose) + Pose.getHeading(change)) & 0xFF;
        EntityRows.applyChange(fields, offset, getGap(entry), displacement, heading);
    }

    private void decodeFirstTierEntry() {
        if (skipHeader(ViewFormat.RUN)) {
            for (long remaining = bits.readNumber(); remaining > 0; remaining--) {
                decodeVersion();
            }
        } else if (!skipHeader(ViewFormat.UNCHANGED)) {
            decodeVersion();
        }
    }

    private void decodeSecondTierEntry() {
        long entry = bits.peekBits();
        if (getGap(entry) == 0) {
            bits.skipBits(getGapLength(entry));
            return;
        }
        if (getGap(entry) == ViewFormat.SNAPSHOT) {
            bits.skipBits(getGapLength(entry));
            states.readSnapshot(cursor, states.readVersion(cursor.version()));
        } else {
            bits.skipBits(getSampleLength(entry));
            applySample(cursor.rows.fields, cursor.index, entry);
        }
        reportUpdate(List.of());
    }

    private void decodeVersion() {
        List<EntityEvent> events = skipHeader(ViewFormat.EVENT) ? readEvents() : List.of();
        long code = bits.peekBits();
        if (PoseCode.getHeader(code) >= ViewFormat.MIN_STEP_HEADER) {
            bits.skipBits(PoseCode.STEP.getLength(code));
            applyStep(cursor.rows.fields, cursor.rows.getMotions(), cursor.index, code);
        } else if (skipHeader(ViewFormat.STATE)) {
            states.readState(cursor);
            cursor.setVersion(cursor.version() + 1);
        } else {
            throw new MalformedMessageException("unknown first-tier header=%d".formatted(PoseCode.getHeader(code)));
        }
        reportUpdate(events);
        if (cursor.index == 0) {
            listener.onAcknowledged(cursor, bits.readNumber());
        }
    }

    private List<EntityEvent> readEvents() {
        EntityEvent first = readEvent();
        if (!skipHeader(ViewFormat.EVENT)) {
            return List.of(first);
        }
        List<EntityEvent> events = new ArrayList<>(List.of(first));
        do {
            events.add(readEvent());
        } while (skipHeader(ViewFormat.EVENT));
        return events;
    }

    private EntityEvent readEvent() {
        EntityEvent event = EntityEvent.CODEC.read(bits.alignToByte());
        if (event instanceof EntityEvent.CustomStateChanged changed) {
            cursor.getEntity().customState = changed.state();
        }
        return event;
    }

    /** Consumes the next header if it is {@code header}, and returns whether it was. */
    private boolean skipHeader(int header) {
        boolean matches = PoseCode.getHeader(bits.peekBits()) == header;
        if (matches) {
            bits.skipBits(PoseCode.HEADER_BITS);
        }
        return matches;
    }

    private void reportUpdate(List<EntityEvent> events) {
        if (!cursor.hasAnyFlag(UNREPORTED_FLAGS)) {
            if (reportingOthers || cursor.index == 0) {
                listener.onUpdate(cursor, events);
            }
            return;
        }
        DecodedEntity entry = cursor.getEntity();
        DecodedEntity shadowed = entry.shadowed;
        if (shadowed == null) {
            hiddenUpdateHandler.accept(entry);
        } else if (entry.version() >= shadowed.version()) {
            boolean newer = entry.version() > shadowed.version();
            if (newer) {
                shadowed.copyVersionFrom(entry);
            }
            cursor.rows.setEntity(cursor.index, shadowed);
            if (newer) {
                listener.onUpdate(cursor, events);
            }
        }
    }
}
