package dev.throng.world.admin;

/** The outcome of an {@link AvatarCommand}. Avatars store the ordinal: append only. */
public enum CommandStatus {
    OK,
    ITEM_NOT_OWNED,
    /** The request identifier belongs to another command. Nothing has changed. */
    REQUEST_ID_REUSED,
    /** The avatar has no record of the request. */
    UNKNOWN
}
