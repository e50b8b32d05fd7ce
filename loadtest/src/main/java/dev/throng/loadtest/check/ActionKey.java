package dev.throng.loadtest.check;

/** Identifies an action, and a trade by its offer. */
record ActionKey(long avatarId, long sequence) {
    @Override
    public String toString() {
        return "input %d of avatar %d".formatted(sequence, avatarId);
    }
}
