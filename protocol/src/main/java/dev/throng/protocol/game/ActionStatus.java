package dev.throng.protocol.game;

/** The outcome of an action. All but {@link #PENDING} are final. The ordinal is the wire value: append only. */
public enum ActionStatus {
    OK,
    PENDING,
    /** No server has capacity for the destination. */
    REFUSED,
    /** The target is offline, removed, unknown or the actor itself; or the trade is not open. */
    NOT_FOUND,
    OUT_OF_REACH,
    ITEM_NOT_OWNED,
    WRONG_ITEM,
    INVENTORY_FULL,
    /** The target holds too many offers, the avatar has blocked too many, or an earlier teleport or group change is unresolved. */
    BUSY,
    DECLINED,
    CANCELLED,
    EXPIRED,
    GROUP_FULL,
    NOT_IN_GROUP,
    ALREADY_IN_GROUP,
    NOT_INVITED,
    REJECTED_BY_RULES,
    /** An access area, the target's role or block, or a mute forbids the action. */
    FORBIDDEN,
    /** The avatar has exceeded the rate of chat. */
    RATE_LIMITED
}
