package dev.throng.protocol.game;

import dev.throng.protocol.codec.RecordCodec;
import dev.throng.protocol.codec.Tag;
import java.nio.charset.StandardCharsets;

/** What an input does besides moving. Each action gets exactly one final {@link EntityEvent.ActionResult}. */
public sealed interface Action {
    RecordCodec<Action> CODEC = RecordCodec.of(Action.class);

    /**
     * Throws {@link IllegalArgumentException} unless every identifier and sequence is a {@link Limits#isSafeInteger safe integer}. The
     * constructors do not check that, since log entries of world formats 2 and 3 can hold any value.
     */
    default void requireSafeIntegers() {
        if (this instanceof Targeted targeted) {
            Limits.requireSafeInteger("targetId", targeted.targetId());
        }
        switch (this) {
            case OfferTrade offer -> {
                Limits.requireSafeInteger("itemId", offer.itemId());
                Limits.requireSafeInteger("requestedItemId", offer.requestedItemId());
            }
            case AcceptTrade accept -> {
                Limits.requireSafeInteger("offererId", accept.offererId());
                Limits.requireSafeInteger("offerSequence", accept.offerSequence());
                Limits.requireSafeInteger("itemId", accept.itemId());
            }
            case DeclineTrade decline -> {
                Limits.requireSafeInteger("offererId", decline.offererId());
                Limits.requireSafeInteger("offerSequence", decline.offerSequence());
            }
            case CancelTrade cancel -> Limits.requireSafeInteger("offerSequence", cancel.offerSequence());
            case Drop drop -> Limits.requireSafeInteger("itemId", drop.itemId());
            case UseObject use -> Limits.requireSafeInteger("itemId", use.itemId());
            case Block block -> Limits.requireSafeInteger("avatarId", block.avatarId());
            case JoinGroup join -> Limits.requireSafeInteger("groupId", join.groupId());
            default -> {}
        }
    }

    /** An action on another entity, whose owner validates and applies it. */
    sealed interface Targeted extends Action {
        long targetId();
    }

    @Tag(1)
    record Emote(int emoteId) implements Action {}

    /** Says {@code text} to the group, or to everyone who has the speaker in the first tier. */
    @Tag(2)
    record Chat(boolean groupOnly, String text) implements Action {
        public Chat {
            Limits.requireRange("chatBytes", text.getBytes(StandardCharsets.UTF_8).length, 1, Limits.MAX_CHAT_BYTES);
        }
    }

    /**
     * Moves the avatar to {@code destination}. With {@code withGroup}, the members standing with it move by the same
     * displacement in the same tick, or nobody moves. The result may first be {@link ActionStatus#PENDING}.
     */
    @Tag(3)
    record Teleport(Position destination, boolean withGroup) implements Action {}

    @Tag(4)
    record Push(long targetId, int dx, int dy) implements Targeted {
        public Push {
            Limits.requireRange("dx", dx, -Limits.MAX_PUSH, Limits.MAX_PUSH);
            Limits.requireRange("dy", dy, -Limits.MAX_PUSH, Limits.MAX_PUSH);
        }
    }

    /**
     * Moves {@code itemId} into escrow at the target. {@code requestedItemId} is the price, or 0 to let the target
     * choose. The result comes when the trade closes; the input's sequence number identifies the trade.
     */
    @Tag(5)
    record OfferTrade(long targetId, long itemId, long requestedItemId) implements Targeted {}

    /** Takes the offered item and gives {@code itemId}, which is 0 for nothing. */
    @Tag(6)
    record AcceptTrade(long offererId, long offerSequence, long itemId) implements Action {}

    @Tag(7)
    record DeclineTrade(long offererId, long offerSequence) implements Action {}

    @Tag(8)
    record CancelTrade(long targetId, long offerSequence) implements Targeted {}

    /** Turns the item into a ground object with a new entity identifier. */
    @Tag(9)
    record Drop(long itemId) implements Action {}

    @Tag(10)
    record Pickup(long targetId) implements Targeted {}

    @Tag(11)
    record CreateGroup() implements Action {}

    @Tag(12)
    record InviteToGroup(long targetId) implements Targeted {}

    /** Joins a group that invited this avatar. */
    @Tag(13)
    record JoinGroup(long groupId) implements Action {}

    @Tag(14)
    record LeaveGroup() implements Action {}

    /** Ends the session. Later inputs of the session are never applied. */
    @Tag(15)
    record Logout() implements Action {}

    /** An action of the studio's game rules. */
    @Tag(16)
    record Custom(byte[] payload) implements Action {
        public Custom {
            Limits.requireRange("payloadBytes", payload.length, 0, Limits.MAX_CUSTOM_BYTES);
            // A client encodes the action again for each resend, when the caller may have reused the array.
            payload = payload.clone();
        }
    }

    /** Asks the rules of a shared object, and hands over {@code itemId} unless that is 0. The item returns unless they accept. */
    @Tag(17)
    record UseObject(long targetId, long itemId, byte[] payload) implements Targeted {
        public UseObject {
            Limits.requireRange("payloadBytes", payload.length, 0, Limits.MAX_CUSTOM_BYTES);
            payload = payload.clone();
        }
    }

    /** Blocks an avatar, online or not, or lifts the block. */
    @Tag(18)
    record Block(long avatarId, boolean blocked) implements Action {}
}
