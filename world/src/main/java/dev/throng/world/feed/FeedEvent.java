package dev.throng.world.feed;

import dev.throng.protocol.codec.RecordCodec;
import dev.throng.protocol.codec.Tag;
import dev.throng.protocol.game.Ids;
import dev.throng.protocol.game.Position;
import dev.throng.rules.GameRules;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/** Something that a shard has committed. The simple name is the {@code type} of the JSON form, and the components are its fields. */
public sealed interface FeedEvent {
    RecordCodec<FeedEvent> CODEC = RecordCodec.of(FeedEvent.class);

    /** A change of an item's holder, which is an avatar or an object. The identifier 0 stands for outside the world. */
    record ItemMove(long itemId, long fromId, long toId) {}

    /** Returns the changes of ownership that this event decides. An item on offer belongs to its offerer. */
    default List<ItemMove> listMoves() {
        return List.of();
    }

    @Tag(1)
    record AvatarCreated(long avatarId) implements FeedEvent {
        @Override
        public List<ItemMove> listMoves() {
            return IntStream.range(0, Ids.STARTER_ITEM_COUNT)
                    .mapToObj(index -> new ItemMove(Ids.getStarterItemId(avatarId, index), 0, avatarId))
                    .toList();
        }
    }

    /** An offline avatar has entered the world. A login that takes over an online avatar has no event. */
    @Tag(2)
    record Login(long avatarId) implements FeedEvent {}

    @Tag(3)
    record Logout(long avatarId) implements FeedEvent {}

    /** {@code groupId} is 0 for nearby chat. */
    @Tag(4)
    record Chat(long avatarId, long groupId, String text) implements FeedEvent {}

    /** An action that the game rules have accepted, and the avatar's state after it. */
    @Tag(5)
    record CustomAction(long avatarId, byte[] payload, byte[] state) implements FeedEvent {}

    @Tag(6)
    record Grant(long holderId, long itemId) implements FeedEvent {
        @Override
        public List<ItemMove> listMoves() {
            return List.of(new ItemMove(itemId, 0, holderId));
        }
    }

    @Tag(7)
    record Revocation(long holderId, long itemId) implements FeedEvent {
        @Override
        public List<ItemMove> listMoves() {
            return List.of(new ItemMove(itemId, holderId, 0));
        }
    }

    /** An accepted offer. {@code priceItemId} is 0 for a gift. */
    @Tag(8)
    record Trade(long offererId, long receiverId, long itemId, long priceItemId) implements FeedEvent {
        @Override
        public List<ItemMove> listMoves() {
            var offered = new ItemMove(itemId, offererId, receiverId);
            return priceItemId == 0
                    ? List.of(offered)
                    : List.of(offered, new ItemMove(priceItemId, receiverId, offererId));
        }
    }

    @Tag(9)
    record Drop(long avatarId, long objectId, long itemId) implements FeedEvent {
        @Override
        public List<ItemMove> listMoves() {
            return List.of(new ItemMove(itemId, avatarId, objectId));
        }
    }

    @Tag(10)
    record Pickup(long avatarId, long objectId, long itemId) implements FeedEvent {
        @Override
        public List<ItemMove> listMoves() {
            return List.of(new ItemMove(itemId, objectId, avatarId));
        }
    }

    /** A ground object has reached its lifetime, and its item returns to the avatar that dropped it. */
    @Tag(11)
    record Expiry(long avatarId, long objectId, long itemId) implements FeedEvent {
        @Override
        public List<ItemMove> listMoves() {
            return List.of(new ItemMove(itemId, objectId, avatarId));
        }
    }

    @Tag(12)
    record ObjectCreated(long objectId, Position position, byte[] state) implements FeedEvent {}

    /** A use that the rules have accepted. {@code itemId} is the item that the avatar handed over, or 0. */
    @Tag(13)
    record ObjectUse(
            long objectId, long avatarId, long itemId, byte[] payload, byte[] state, List<GameRules.Transfer> transfers)
            implements FeedEvent {
        /** An item that passes through the object has one move, since two would have the same order. */
        @Override
        public List<ItemMove> listMoves() {
            List<ItemMove> moves = new ArrayList<>();
            if (itemId != 0 && transfers.stream().noneMatch(transfer -> transfer.itemId() == itemId)) {
                moves.add(new ItemMove(itemId, avatarId, objectId));
            }
            transfers.forEach(transfer -> moves.add(new ItemMove(
                    transfer.itemId(), transfer.itemId() == itemId ? avatarId : objectId, transfer.avatarId())));
            return moves;
        }
    }

    /** A timer that has changed the object's state or transferred items. */
    @Tag(14)
    record ObjectTimer(long objectId, byte[] state, List<GameRules.Transfer> transfers) implements FeedEvent {
        @Override
        public List<ItemMove> listMoves() {
            return transfers.stream()
                    .map(transfer -> new ItemMove(transfer.itemId(), objectId, transfer.avatarId()))
                    .toList();
        }
    }

    @Tag(15)
    record ObjectRemoved(long objectId, long recipientId, List<Long> itemIds) implements FeedEvent {
        @Override
        public List<ItemMove> listMoves() {
            return itemIds.stream()
                    .map(itemId -> new ItemMove(itemId, objectId, recipientId))
                    .toList();
        }
    }

    /** Items of an erased avatar. A later event has those that return to it afterwards. */
    @Tag(16)
    record Erasure(long avatarId, List<Long> itemIds) implements FeedEvent {
        @Override
        public List<ItemMove> listMoves() {
            return itemIds.stream()
                    .map(itemId -> new ItemMove(itemId, avatarId, 0))
                    .toList();
        }
    }
}
