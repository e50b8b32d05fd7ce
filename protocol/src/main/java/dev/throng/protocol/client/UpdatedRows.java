package dev.throng.protocol.client;

/** The rows that one block of an update has changed. */
final class UpdatedRows extends EntityRow implements UpdateBatch {
    private int firstIndex;

    /** Bit {@code n} says that the row at {@code firstIndex + n} was updated. */
    private long updatedMask;

    private long remainingMask;

    UpdatedRows() {
        super(new EntityRows(0), NO_INDEX);
    }

    @Override
    public boolean moveToNext() {
        if (remainingMask == 0) {
            remainingMask = updatedMask;
            index = NO_INDEX;
            return false;
        }
        index = firstIndex + Long.numberOfTrailingZeros(remainingMask);
        remainingMask &= remainingMask - 1;
        return true;
    }

    @Override
    public void discardUpdates() {
        updatedMask = 0;
        remainingMask = 0;
    }

    @Override
    @SuppressWarnings("ReferenceEquality")
    public void skipEntitiesWith(Object attachment) {
        var attachments = rows.attachments;
        long mask = 0;
        for (int bit = Long.SIZE - 1 - Long.numberOfLeadingZeros(remainingMask); bit >= 0; bit--) {
            mask = 2 * mask + (attachments[firstIndex + bit] == attachment ? 0 : 1);
        }
        remainingMask &= mask;
    }

    void selectRows(int fromIndex, long mask) {
        index = NO_INDEX;
        firstIndex = fromIndex;
        updatedMask = mask;
        remainingMask = mask;
    }
}
