package dev.throng.gateway;

/** The states of a {@link Session}, and their legal transitions. A punctual session is {@link #STREAMING}. */
enum SessionState {
    NEW,
    /** Awaits the owner's answer to a login. Its data is a {@link PendingLogin}. */
    LOGGING_IN,
    /** Awaits the owner's answer to a resume, and queues inputs. */
    RESUMING,
    /** Has a view, which has not sent its first frame. */
    OPENING_VIEW,
    STREAMING,
    /** Has lost its view, and relays inputs until the client resumes in a new session object. */
    RESET_REQUIRED,
    CLOSED;

    boolean canBecome(SessionState next) {
        return switch (this) {
            case NEW -> next == LOGGING_IN || next == RESUMING;
            case LOGGING_IN, RESUMING -> next == OPENING_VIEW || next == CLOSED;
            case OPENING_VIEW -> next == STREAMING || next == RESET_REQUIRED || next == CLOSED;
            case STREAMING -> next == RESET_REQUIRED || next == CLOSED;
            case RESET_REQUIRED -> next == CLOSED;
            case CLOSED -> false;
        };
    }

    boolean hasView() {
        return this == STREAMING || this == OPENING_VIEW;
    }

    /** Returns whether the avatar's owner has accepted the session, so that it relays inputs. */
    boolean isAttached() {
        return hasView() || this == RESET_REQUIRED;
    }
}
