package dev.throng.world;

/** The final answer to a request for an item grant. */
public enum GrantResult {
    /** The avatar has got the item, by this request or an earlier one. */
    GRANTED,
    GRANTED_TO_ANOTHER_AVATAR,
    /** Nobody has got the item, and a later request can grant it. */
    INVENTORY_FULL
}
