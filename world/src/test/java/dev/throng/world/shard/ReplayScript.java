package dev.throng.world.shard;

import static dev.throng.world.shard.TestWorld.REGION_A;
import static dev.throng.world.shard.TestWorld.REGION_IDS;
import static dev.throng.world.shard.TestWorld.SPAWN;

import dev.throng.protocol.codec.ByteWriter;
import dev.throng.protocol.codec.RecordCodec;
import dev.throng.protocol.game.Action;
import dev.throng.protocol.game.ActionStatus;
import dev.throng.protocol.game.AvatarState;
import dev.throng.protocol.game.EntityEvent;
import dev.throng.protocol.game.Ids;
import dev.throng.protocol.game.Input;
import dev.throng.protocol.game.Limits;
import dev.throng.protocol.game.Position;
import dev.throng.protocol.game.Roster;
import dev.throng.protocol.node.FrameReference;
import dev.throng.protocol.node.InputRecords;
import dev.throng.protocol.node.PublishedEntity;
import dev.throng.world.entity.Avatar;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.zip.CRC32C;
import java.util.zip.Checksum;
import org.jspecify.annotations.Nullable;

/** A fixed pseudorandom sequence of inputs and commands.  */
final class ReplayScript {
    /** {@code frameDigest} covers what clients can see, independently of the snapshot layout. */
    record Result(String frameDigest, String snapshotDigest, String hashDigest, Set<Class<?>> successfulActionTypes) {}

    private record SentAction(long avatarId, long sequence, Action action) {}

    private static final int AVATAR_COUNT = 12;
    private static final int STEP_COUNT = 6_000;
    private static final int SNAPSHOT_INTERVAL_STEPS = 20;

    /** The length of the strip in which avatars stand: 70 m, over twice the group radius. */
    private static final int STRIP_LENGTH = 7_000;

    private static final Roster PARTY = new Roster(100, 1, List.of(1L, 2L, 3L, 4L, 5L, 6L));
    private static final RecordCodec<AvatarState> STATE_CODEC = RecordCodec.of(AvatarState.class);
    private static final RecordCodec<EntityEvent> EVENT_CODEC = RecordCodec.of(EntityEvent.class);

    private final TestWorld world = new TestWorld();
    private final List<SentAction> sentActions = new ArrayList<>();
    private final Checksum frameChecksum = new CRC32C();
    private final Checksum snapshotChecksum = new CRC32C();

    /** The specification of {@link Random} fixes its algorithm on every JDK. */
    private final Random random = new Random(1);

    private long sessionCount;
    private long hashDigest;

    private ReplayScript() {}

    /** Runs the script on a new world. */
    static Result run() {
        return new ReplayScript().runSteps();
    }

    /** Runs a fixed sequence of accepted, repeated and refused grants on a new world. */
    static Result runGrants() {
        var script = new ReplayScript();
        script.world.setVersionListener(script::digestVersion);
        new GrantScript(script.world, script::digestState).commitGrants();
        return script.finishRun();
    }

    private Result runSteps() {
        world.setVersionListener(this::digestVersion);
        world.commitCommand(world.findHomeShardId(PARTY.groupId()), new Command.AdmitGroup(PARTY));
        LongStream.rangeClosed(1, AVATAR_COUNT)
                .forEach(id -> world.startLogin(id, REGION_A, PARTY.memberIds().contains(id) ? PARTY : Roster.NONE));
        world.settle();
        for (int step = 0; step < STEP_COUNT; step++) {
            takeStep(drawAvatarId());
            if (step % SNAPSHOT_INTERVAL_STEPS == 0) {
                digestState();
            }
            // Without settling, the next step races with this one's messages.
            if (random.nextInt(3) == 0) {
                world.settle();
            }
        }
        return finishRun();
    }

    private Result finishRun() {
        world.settle();
        digestState();
        return new Result(
                Long.toHexString(frameChecksum.getValue()),
                Long.toHexString(snapshotChecksum.getValue()),
                Long.toHexString(hashDigest),
                sentActions.stream()
                        .filter(sent -> world.getResult(sent.avatarId, sent.sequence) == ActionStatus.OK)
                        .map(sent -> sent.action.getClass())
                        .collect(Collectors.toSet()));
    }

    private void takeStep(long avatarId) {
        int regionId = world.findRegionId(avatarId);
        int choice = random.nextInt(100);
        if (regionId == 0) {
            world.startLogin(avatarId, drawRegionId(), Roster.NONE);
        } else if (world.getAvatar(avatarId).pendingTeleport != null && choice < 60) {
            world.commitCommand(
                    regionId,
                    choice < 10
                            ? new Command.RefuseTeleport(avatarId)
                            : new Command.LandTeleport(avatarId, new FrameReference(drawRegionId(), 0), 0));
        } else if (choice < 8) {
            world.startHandoff(drawElement(world.listEntities()).id(), drawRegionId());
        } else if (choice < 10) {
            world.attachSession(avatarId, ++sessionCount);
        } else if (choice < 14) {
            world.advanceShard(regionId, random.nextInt(random.nextInt(8) == 0 ? 70_000 : 5_000));
        } else if (choice < 20) {
            sendInput(world.getAvatar(avatarId), null);
        } else {
            sendInput(world.getAvatar(avatarId), drawAction(world.getState(avatarId)));
        }
    }

    private void sendInput(Avatar avatar, @Nullable Action action) {
        long sequence = avatar.lastInputSequence() + 1;
        var input = new Input(drawOffset(70), drawOffset(70), drawOffset(70), random.nextInt(256), action);
        int hint;
        if (action instanceof Action.Teleport) {
            hint = random.nextInt(8) == 0 ? InputRecords.STRAGGLER_HINT : 0;
        } else {
            hint = random.nextInt(4) == 0 ? 0 : drawRegionId();
        }
        world.sendInput(avatar.id(), avatar.getSessionEpoch(), sequence, input, hint);
        if (action != null) {
            sentActions.add(new SentAction(avatar.id(), sequence, action));
        }
    }

    private Action drawAction(AvatarState state) {
        long itemId = state.itemIds().isEmpty() ? 0 : drawElement(state.itemIds());
        if (!state.openTrades().isEmpty() && random.nextBoolean()) {
            return TradeReplies.drawReply(state, itemId, random);
        }
        List<EntityEvent.Invited> invitations = world.listEvents(state.avatarId(), EntityEvent.Invited.class);
        return switch (random.nextInt(24)) {
            case 0 -> random.nextBoolean() ? new Action.Logout() : new Action.LeaveGroup();
            case 1 ->
                random.nextBoolean()
                        ? (state.lastInputSequence() % 2 == 0
                                ? new Action.Emote(1)
                                : new Action.Block(Ids.MAX_STUDIO_ID, true))
                        : new Action.Chat(random.nextBoolean(), "text");
            case 2 -> new Action.Drop(itemId);
            case 3, 4, 5, 6 -> new Action.Pickup(drawNearEntityId(state.position(), false));
            case 7, 8 -> new Action.InviteToGroup(drawAvatarId());
            case 9, 10 ->
                invitations.isEmpty() || random.nextInt(8) == 0
                        ? new Action.CreateGroup()
                        : new Action.JoinGroup(invitations.getLast().groupId());
            case 11, 12, 13 ->
                new Action.Push(
                        drawNearEntityId(state.position(), true),
                        drawOffset(Limits.MAX_PUSH),
                        drawOffset(Limits.MAX_PUSH));
            case 14, 15, 16 -> new Action.OfferTrade(drawAvatarId(), itemId, 0);
            case 17, 18, 19 -> new Action.Teleport(drawDestination(), true);
            default -> new Action.Teleport(drawDestination(), false);
        };
    }

    /** Returns an avatar or a ground object within 15 m, so that some are out of reach; without one, any entity. */
    private long drawNearEntityId(Position position, boolean avatar) {
        List<? extends PublishedEntity> candidates = world.listEntities().stream()
                .filter(entity -> Ids.isAvatar(entity.id()) == avatar && Math.abs(entity.x() - position.x()) < 1_500)
                .toList();
        return candidates.isEmpty()
                ? drawElement(world.listEntities()).id()
                : drawElement(candidates).id();
    }

    /** Returns a point of the strip, or sometimes one up to 400 m away, where a teleport can need reservations. */
    private Position drawDestination() {
        int offsetX = random.nextInt(random.nextInt(10) == 0 ? 40_000 : STRIP_LENGTH);
        return new Position(SPAWN.x() + offsetX, SPAWN.y() + drawOffset(300), 0);
    }

    /** Prefers one region, since only the members in one region teleport together. */
    private int drawRegionId() {
        return random.nextInt(3) == 0 ? drawElement(REGION_IDS) : REGION_A;
    }

    private long drawAvatarId() {
        return 1L + random.nextInt(AVATAR_COUNT);
    }

    private int drawOffset(int maxOffset) {
        return random.nextInt(2 * maxOffset + 1) - maxOffset;
    }

    private <T> T drawElement(List<T> elements) {
        return elements.get(random.nextInt(elements.size()));
    }

    private void digestVersion(TestShard.Version version) {
        var writer = new ByteWriter();
        writer.writeVarint(version.entityId());
        writer.writeVarint(version.version());
        version.events().forEach(event -> EVENT_CODEC.write(writer, event));
        AvatarState state = version.state();
        if (state != null) {
            STATE_CODEC.write(writer, state);
        }
        frameChecksum.update(writer.toByteArray());
    }

    private void digestState() {
        var writer = new ByteWriter();
        for (PublishedEntity entity : world.listEntities()) {
            LongStream.of(
                            world.findRegionId(entity.id()),
                            entity.id(),
                            entity.x(),
                            entity.y(),
                            entity.z(),
                            entity.itemId())
                    .forEach(writer::writeSigned);
        }
        frameChecksum.update(writer.toByteArray());
        for (int shardId : world.listShardIds()) {
            world.getShard(shardId).takeSnapshot().forEach(snapshotChecksum::update);
            hashDigest = hashDigest * 31 + world.getShard(shardId).computeHash();
        }
    }
}
