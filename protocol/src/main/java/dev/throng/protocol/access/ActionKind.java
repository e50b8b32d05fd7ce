package dev.throng.protocol.access;

import dev.throng.protocol.game.Action;
import org.jspecify.annotations.Nullable;

/** The actions that an access area can forbid. The ordinal is the wire value: append only. */
public enum ActionKind {
    /** Chat to those nearby. A group's chat is private, and no area forbids it. */
    CHAT,
    EMOTE,
    /** Pushing, and being pushed. */
    PUSH,
    /** Offering and accepting. */
    TRADE,
    DROP,
    PICKUP,
    INVITE,
    CUSTOM,
    /** Arriving by a teleport, or by a login anywhere but at the saved position. Leaving is always possible. */
    TELEPORT;

    /** Returns the kind that the area around the actor can forbid, if any. */
    public static @Nullable ActionKind findKind(Action action) {
        return switch (action) {
            case Action.Chat chat -> chat.groupOnly() ? null : CHAT;
            case Action.Emote _ -> EMOTE;
            case Action.Push _ -> PUSH;
            case Action.OfferTrade _, Action.AcceptTrade _ -> TRADE;
            case Action.Drop _ -> DROP;
            case Action.Pickup _ -> PICKUP;
            case Action.InviteToGroup _ -> INVITE;
            case Action.Custom _, Action.UseObject _ -> CUSTOM;
            case Action.Teleport _,
                    Action.DeclineTrade _,
                    Action.CancelTrade _,
                    Action.CreateGroup _,
                    Action.JoinGroup _,
                    Action.LeaveGroup _,
                    Action.Block _,
                    Action.Logout _ -> null;
        };
    }
}
