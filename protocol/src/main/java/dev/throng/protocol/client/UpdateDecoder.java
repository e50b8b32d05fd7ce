package dev.throng.protocol.client;

import dev.throng.protocol.codec.ByteReader;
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

    private final ByteReader reader;
    private final ViewListener listener;
    private final Consumer<DecodedEntity> hiddenUpdateHandler;
    private final EntityRow cursor = new EntityRow(new EntityRows(0), EntityRow.NO_INDEX);
    private final UpdatedRows batch = new UpdatedRows();

    /** Bit {@code n} says that the latest block changed its entry {@code n}. */
    private long changedMask;

    UpdateDecoder(ByteReader reader, ViewListener listener, Consumer<DecodedEntity> hiddenUpdateHandler) {
        this.reader = reader;
        this.listener = listener;
        this.hiddenUpdateHandler = hiddenUpdateHandler;
    }

    void decodeList(EntityRows list, boolean isFirstTier) {
        list.prefetchRows();
        cursor.rows = list;
        batch.rows = list;
        for (int index = 0; index < list.size(); ) {
            // The own avatar's versions have an extra field.
            int endIndex = isFirstTier && index == 0 ? 0 : applyBlock(list, index, isFirstTier);
            if (endIndex > index) {
                reportBlock(index);
                index = endIndex;
            } else {
                cursor.index = index++;
                decodeEntry(reader.readUnsignedByte(), isFirstTier);
            }
        }
        cursor.index = EntityRow.NO_INDEX;
    }

    /** Returns the index of the first entry that it has not applied. */
    private int applyBlock(EntityRows list, int fromIndex, boolean isFirstTier) {
        long[] fields = list.fields;
        byte[] bytes = reader.array();
        int position = reader.position();
        int maxPosition = position + reader.remaining() - Long.BYTES;
        int endIndex = Math.min(list.size(), fromIndex + UpdateBatch.MAX_SIZE);
        int minHeader = isFirstTier ? ViewFormat.LONG_STEP : ViewFormat.SAMPLE;
        long mask = 0;
        int index = fromIndex;
        for (; index < endIndex && position <= maxPosition; index++) {
            long bits = ByteReader.getLong(bytes, position);
            int header = (int) bits & 0xFF;
            int offset = index * EntityRows.FIELD_COUNT;
            if (header >= minHeader && (fields[offset + EntityRows.STATUS] & UNREPORTED_FLAGS) == 0) {
                position += getEntryLength(header, isFirstTier);
                applyEntry(fields, offset, bits, isFirstTier);
                mask |= 1L << (index - fromIndex);
            } else if (header == ViewFormat.UNCHANGED) {
                position++;
            } else {
                break;
            }
        }
        reader.skip(position - reader.position());
        changedMask = mask;
        return index;
    }

    private void reportBlock(int fromIndex) {
        if (changedMask != 0) {
            batch.selectRows(fromIndex, changedMask);
            listener.onUpdates(batch);
            batch.selectRows(0, 0);
        }
    }

    private static int getEntryLength(int header, boolean isFirstTier) {
        return isFirstTier ? 4 - (header >> 7) : 5 + (header >> 6 & 1);
    }

    private static void applyEntry(long[] fields, int offset, long bits, boolean isFirstTier) {
        if (isFirstTier) {
            applyStep(fields, offset, (int) bits);
        } else {
            applySample(fields, offset, bits);
        }
    }

    private static void applyStep(long[] fields, int offset, int bits) {
        boolean isShort = (bits & ViewFormat.SHORT_STEP) != 0;
        // Shifted like this, both kinds have dx, dy and the heading in the same bytes.
        int aligned = isShort ? bits << 8 : bits;
        int dx = isShort ? bits << 25 >> 25 : (byte) (bits >> 8);
        int dz = isShort ? 0 : bits << 26 >> 26;
        EntityRows.applyChange(
                fields, offset, 1, EntityRows.packPosition(dx, (byte) (aligned >> 16), dz), aligned >>> 24);
    }

    private static void applySample(long[] fields, int offset, long bits) {
        long position = fields[offset + EntityRows.POSITION];
        int dx = ViewFormat.extendSign((int) (bits >> 8) - (int) position, ViewFormat.SAMPLE_POSITION_BITS);
        int dy = ViewFormat.extendSign((int) (bits >> 20) - (int) (position >> 24), ViewFormat.SAMPLE_POSITION_BITS);
        int zBits = ((int) bits & 0x30) << 4 | (int) (bits >> 40) & 0xFF;
        boolean hasZ = (bits & ViewFormat.SAMPLE_WITH_Z) == ViewFormat.SAMPLE_WITH_Z;
        int dz = hasZ ? ViewFormat.extendSign(zBits - (int) (position >> 48), ViewFormat.SAMPLE_Z_BITS) : 0;
        int versionMask = (1 << (hasZ ? ViewFormat.Z_SAMPLE_VERSION_BITS : ViewFormat.SAMPLE_VERSION_BITS)) - 1;
        long versionCount = 1 + ((bits - fields[offset + EntityRows.VERSION] - 1) & versionMask);
        EntityRows.applyChange(
                fields, offset, versionCount, EntityRows.packPosition(dx, dy, dz), (int) (bits >> 32) & 0xFF);
    }

    /** Decodes any entry, at the cursor. */
    private void decodeEntry(int header, boolean isFirstTier) {
        if (header == ViewFormat.UNCHANGED) {
            return;
        }
        if (!isFirstTier) {
            decodeSecondTierEntry(header);
        } else if (header != ViewFormat.RUN) {
            decodeVersion(header);
        } else {
            for (int remaining = reader.readLength(); remaining > 0; remaining--) {
                decodeVersion(reader.readUnsignedByte());
            }
        }
    }

    private void decodeSecondTierEntry(int header) {
        if (header >= ViewFormat.SAMPLE) {
            readEntry(header, false);
        } else if (header == ViewFormat.SNAPSHOT) {
            cursor.getEntity().readSnapshot(reader.readVarint(), reader);
        } else {
            throw new MalformedMessageException("unknown second-tier header=%d".formatted(header));
        }
        reportUpdate(List.of());
    }

    private void decodeVersion(int firstHeader) {
        List<EntityEvent> events = firstHeader == ViewFormat.EVENT ? new ArrayList<>(2) : List.of();
        int header = firstHeader;
        for (; header == ViewFormat.EVENT; header = reader.readUnsignedByte()) {
            EntityEvent event = EntityEvent.CODEC.read(reader);
            if (event instanceof EntityEvent.CustomStateChanged changed) {
                cursor.getEntity().customState = changed.state();
            }
            events.add(event);
        }
        if (header >= ViewFormat.LONG_STEP) {
            readEntry(header, true);
        } else if (header == ViewFormat.STATE) {
            cursor.readState(reader);
            cursor.setVersion(cursor.version() + 1);
        } else {
            throw new MalformedMessageException("unknown first-tier header=%d".formatted(header));
        }
        reportUpdate(events);
        if (cursor.index == 0) {
            listener.onAcknowledged(cursor, reader.readVarint());
        }
    }

    private void readEntry(int header, boolean isFirstTier) {
        long bits = header | reader.readPacked(getEntryLength(header, isFirstTier) - 1) << 8;
        applyEntry(cursor.rows.fields, cursor.index * EntityRows.FIELD_COUNT, bits, isFirstTier);
    }

    private void reportUpdate(List<EntityEvent> events) {
        if (!cursor.hasAnyFlag(UNREPORTED_FLAGS)) {
            listener.onUpdate(cursor, events);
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
