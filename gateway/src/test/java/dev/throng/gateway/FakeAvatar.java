package dev.throng.gateway;

import dev.throng.protocol.game.Action;
import dev.throng.protocol.game.ActionStatus;
import dev.throng.protocol.game.AvatarState;
import dev.throng.protocol.game.EntityEvent;
import dev.throng.protocol.game.Identity;
import dev.throng.protocol.game.Input;
import dev.throng.protocol.game.Limits;
import dev.throng.protocol.game.Position;
import dev.throng.protocol.game.Roster;
import dev.throng.protocol.node.FrameReference;
import dev.throng.protocol.node.PublishedEntity;
import java.util.ArrayList;
import java.util.List;

/** An avatar of the {@link FakeWorld}. */
final class FakeAvatar implements PublishedEntity {
    final long id;
    final List<Long> itemIds = new ArrayList<>();
    final List<EntityEvent.ActionResult> results = new ArrayList<>();
    final List<EntityEvent> events = new ArrayList<>();

    /** The region that owns the avatar or is about to; 0 when offline. */
    int regionId;

    Roster roster;
    int x;
    int y;
    int heading;
    int ownerNodeId;
    int sessionEpoch;
    long sessionId;
    long version;
    long ownershipEpoch;
    long lastInputSequence;
    boolean loggingOut;
    FrameReference arrival;
    FrameReference departure;

    FakeAvatar(Identity identity) {
        id = identity.avatarId();
        roster = identity.party();
    }

    /** Applies the next input. Every action succeeds, and an emote also adds its identifier as an item. */
    void applyInput(Input input) {
        lastInputSequence++;
        x += input.dx();
        y += input.dy();
        heading = input.heading();
        switch (input.action()) {
            case null -> {
                return;
            }
            case Action.Emote emote -> {
                itemIds.add((long) emote.emoteId());
                events.add(new EntityEvent.ItemAdded(emote.emoteId()));
            }
            case Action.Teleport(Position destination, boolean _) -> {
                events.add(new EntityEvent.ActionResult(lastInputSequence, ActionStatus.PENDING));
                events.add(
                        new EntityEvent.Teleported(id, lastInputSequence, destination.x() - x, destination.y() - y, 0));
                x = destination.x();
                y = destination.y();
            }
            case Action.LeaveGroup _ -> {
                roster = Roster.NONE;
                events.add(new EntityEvent.GroupChanged(roster));
            }
            case Action.Logout _ -> loggingOut = true;
            default -> {}
        }
        results.add(new EntityEvent.ActionResult(lastInputSequence, ActionStatus.OK));
        events.add(results.getLast());
    }

    AvatarState getState() {
        return new AvatarState(
                id,
                version,
                lastInputSequence,
                new Position(x, y, 0),
                heading,
                roster,
                List.copyOf(itemIds),
                List.of(),
                List.copyOf(
                        results.subList(Math.max(0, results.size() - Limits.MAX_UNRESOLVED_ACTIONS), results.size())),
                customState());
    }

    @Override
    public long id() {
        return id;
    }

    @Override
    public long version() {
        return version;
    }

    @Override
    public long ownershipEpoch() {
        return ownershipEpoch;
    }

    @Override
    public int ownerNodeId() {
        return ownerNodeId;
    }

    @Override
    public int x() {
        return x;
    }

    @Override
    public int y() {
        return y;
    }

    @Override
    public int z() {
        return 0;
    }

    @Override
    public int heading() {
        return heading;
    }

    @Override
    public long lastInputSequence() {
        return lastInputSequence;
    }

    @Override
    public long groupId() {
        return roster.groupId();
    }

    @Override
    public boolean performer() {
        return false;
    }

    @Override
    public long itemId() {
        return 0;
    }

    @Override
    public byte[] customState() {
        return new byte[0];
    }

    @Override
    public List<EntityEvent> events() {
        return events;
    }

    @Override
    public FrameReference arrival() {
        return arrival;
    }

    @Override
    public FrameReference departure() {
        return departure;
    }
}
