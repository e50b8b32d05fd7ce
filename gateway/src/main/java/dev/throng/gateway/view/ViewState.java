package dev.throng.gateway.view;

/** The state of a view. Only a punctual one takes the fast path. */
enum ViewState {
    /** It has sent no frame. Without a cursor, it waits until the mirror has the own avatar. */
    OPENING,

    /** It continues a cursor, and has not sent {@code END_RESUME}. */
    RESUMING,

    /** Its frames need the {@link ClientView}: a selection is due, or an entry is behind, marked or waiting, or the client migrates. */
    IRREGULAR,

    /** Its client has all that the mirror had at its latest frame, and its next frames need only the {@link ViewRecord}. */
    PUNCTUAL,

    CLOSED;

    boolean canBecome(ViewState next) {
        return switch (this) {
            case OPENING -> next == RESUMING || next == IRREGULAR || next == CLOSED;
            case RESUMING, PUNCTUAL -> next == IRREGULAR || next == CLOSED;
            case IRREGULAR -> next == PUNCTUAL || next == CLOSED;
            case CLOSED -> false;
        };
    }
}
