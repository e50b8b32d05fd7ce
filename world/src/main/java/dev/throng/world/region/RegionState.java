package dev.throng.world.region;

import dev.throng.protocol.codec.ByteReader;
import dev.throng.protocol.codec.ByteWriter;
import dev.throng.protocol.game.Action;
import dev.throng.protocol.game.ActionStatus;
import dev.throng.protocol.game.EntityEvent;
import dev.throng.protocol.game.Ids;
import dev.throng.protocol.game.Input;
import dev.throng.protocol.game.Roster;
import dev.throng.protocol.node.FrameReference;
import dev.throng.protocol.node.RegionStreams;
import dev.throng.protocol.node.ShardIds;
import dev.throng.protocol.settings.VersionedSettings;
import dev.throng.world.admin.AvatarCall;
import dev.throng.world.admin.AvatarReport;
import dev.throng.world.cluster.InitialLayout;
import dev.throng.world.entity.AccessControl;
import dev.throng.world.entity.Actions;
import dev.throng.world.entity.Avatar;
import dev.throng.world.entity.Entity;
import dev.throng.world.entity.EntityCursor;
import dev.throng.world.entity.EntityMessage;
import dev.throng.world.entity.EntityTable;
import dev.throng.world.entity.GroundObject;
import dev.throng.world.entity.Interactions;
import dev.throng.world.entity.Movements;
import dev.throng.world.entity.ObjectReplies;
import dev.throng.world.entity.OutcomeListener;
import dev.throng.world.entity.RulesCall;
import dev.throng.world.entity.RulesOutcome;
import dev.throng.world.entity.SharedObject;
import dev.throng.world.entity.SharedObjects;
import dev.throng.world.feed.FeedEvent;
import dev.throng.world.shard.ChannelMessage;
import dev.throng.world.shard.Command;
import dev.throng.world.shard.Entry;
import dev.throng.world.shard.Outbox;
import dev.throng.world.shard.PackedInputs;
import dev.throng.world.shard.PackedSteps;
import dev.throng.world.shard.ShardState;
import dev.throng.world.shard.StateHash;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.agrona.collections.Long2LongHashMap;
import org.jspecify.annotations.Nullable;

/**
 * The replicated state of a region. An entry applies, in this order: channel messages, session changes, inputs, timers,
 * and the remaining commands. So a source writes tick T with that tick's inputs, and the target writes T + 1 with the
 * next ones.
 */
public final class RegionState implements ShardState {

    private final int regionId;
    private final Outbox outbox;
    private final EntityTable entities = new EntityTable();
    private final ForwardingHints hints = new ForwardingHints();
    private final ObjectExpiries objectExpiries = new ObjectExpiries();
    private final ActionHost actionHost = new ActionHost();
    private final Territory territory;
    private final Teleports teleports;
    private final Interactions interactions;
    private final Actions actions;
    private final SharedObjects sharedObjects;
    private final RegionStreams.Stream stream;

    /** The reservations of the entities that the current entry releases. */
    private final Long2LongHashMap reservationKeys = new Long2LongHashMap(0);

    private RegionObserver observer = RegionObserver.NONE;
    private OutcomeListener outcomeListener = (_, _, _) -> {};
    private boolean entryDefersRulesCalls;
    private VersionedSettings settings = VersionedSettings.INITIAL;
    private long frameNumber;
    private long nowMs;
    private long allocatedIdCount;

    public RegionState(InitialLayout layout, Outbox outbox, RegionStreams streams) {
        this.regionId = outbox.getShardId();
        this.outbox = outbox;
        this.territory = new Territory(layout.listLeaves(regionId), outbox);
        this.interactions = new Interactions(outbox);
        this.teleports = new Teleports(
                entities,
                outbox,
                interactions.getAccess(),
                (destination, count) -> observer.onTeleportRefused(destination, count));
        interactions.getCommands().setReleaser(this::releaseToHome);
        this.actions = new Actions(actionHost, interactions);
        this.sharedObjects = new SharedObjects(entities, outbox, interactions.getObjectReplies());
        this.stream = streams.openStream(regionId, entities.getAll());
    }

    @Override
    public void applyMessage(int sourceShardId, ChannelMessage message) {
        switch (message) {
            case ChannelMessage.Handoff handoff -> install(sourceShardId, handoff);
            case ChannelMessage.ToEntity routed -> route(routed);
            case ChannelMessage.HandoffCredit credit -> applyHandoffCredit(credit);
            case ChannelMessage.ObjectRemoved removed -> hints.remove(removed.objectId());
            case ChannelMessage.InstallLeaves install -> {
                territory.installLeaves(install);
                observer.onLeavesInstalled(install);
            }
            case ChannelMessage.Installed _,
                    ChannelMessage.SharedObjectRemoved _,
                    ChannelMessage.ToGroup _,
                    ChannelMessage.GrantOutcome _,
                    ChannelMessage.ForChildHome _ ->
                throw new IllegalStateException("regionId=%d received message=%s".formatted(regionId, message));
        }
    }

    @Override
    public void finishEntry(Entry entry) {
        entities.prefetchRows();
        nowMs += entry.elapsedMs();
        entryDefersRulesCalls = entry.defersRulesCalls();
        for (Command command : entry.commands()) {
            if (command instanceof Command.ReplaceSession replace) {
                replaceSession(replace);
            }
        }
        for (Entry.InputBatch batch : entry.inputs()) {
            applySteps(new PackedSteps(batch.steps()));
            applyInputs(new PackedInputs(batch.records()));
        }
        advanceTimers(entry.elapsedMs());
        returnExpiredObjects();
        sharedObjects.advanceTime(nowMs);
        entry.commands().forEach(command -> applyCommand((Command.ForRegion) command));
        frameNumber++;
        entities.finishVersions(entry.ownerNodeId()).forEach(this::sendDepartedEntity);
        stream.publishFrame(frameNumber, entry.ownerNodeId(), entities.getChanged());
        entities.endTick();
    }

    @Override
    public VersionedSettings getSettings() {
        return settings;
    }

    @Override
    public void setSettings(VersionedSettings newSettings) {
        settings = newSettings;
        interactions.getAccess().setSettings(newSettings.values());
        forEachAvatar(AccessControl::invalidateRoleMask);
    }

    @Override
    public void setReportListener(BiConsumer<AvatarCall, AvatarReport> listener) {
        interactions.getCommands().setReportListener(listener);
    }

    @Override
    public ObjectReplies getObjectReplies() {
        return interactions.getObjectReplies();
    }

    @Override
    public void setOutcomeListener(OutcomeListener listener) {
        outcomeListener = listener;
    }

    @Override
    public long computeHash() {
        var hasher = new StateHash();
        return hasher.hashEncoding(writer -> writeWithoutEntities(writer, hints::writeForHash)) * 31
                + entities.computeHash(hasher::hashEncoding);
    }

    @Override
    public List<byte[]> write(ByteWriter writer) {
        writeWithoutEntities(writer, hints::write);
        entities.write(writer);
        return stream.exportFrames();
    }

    @Override
    public void read(ByteReader reader, List<byte[]> chunks) {
        readEntitiesAndTerritory(reader);
        stream.importFrames(frameNumber, chunks);
    }

    /** Takes the state that {@link dev.throng.world.migration} has converted. The other parts of a snapshot start empty. */
    public void importState(ByteReader reader) {
        readEntitiesAndTerritory(reader);
        stream.importFrames(frameNumber, List.of());
    }

    @Override
    public void close() {
        stream.close();
    }

    int getRegionId() {
        return regionId;
    }

    @Override
    public boolean hasAvatars() {
        return entities.getAvatarCount() > 0;
    }

    EntityTable getEntities() {
        return entities;
    }

    ForwardingHints getHints() {
        return hints;
    }

    /** Returns the gateways that receive the position from this leader. It is no replicated state. */
    int countSubscribers(int x, int y) {
        return stream.countSubscribers(x, y);
    }

    Territory getTerritory() {
        return territory;
    }

    SharedObjects getSharedObjects() {
        return sharedObjects;
    }

    Teleports getTeleports() {
        return teleports;
    }

    long getNowMs() {
        return nowMs;
    }

    FrameReference getLatestFrame() {
        return new FrameReference(regionId, frameNumber);
    }

    /** Sets the leader's observer, or null on a follower. */
    void setLeader(@Nullable RegionObserver leader) {
        observer = leader == null ? RegionObserver.NONE : leader;
        stream.setLeader(leader != null);
    }

    private void readEntitiesAndTerritory(ByteReader reader) {
        frameNumber = reader.readVarint();
        nowMs = reader.readVarint();
        allocatedIdCount = reader.readVarint();
        territory.read(reader);
        hints.read(reader);
        entities.read(reader);
        objectExpiries.rebuildIndex(entities.getAll());
        sharedObjects.rebuildIndexes(nowMs);
    }

    private void writeWithoutEntities(ByteWriter writer, Consumer<ByteWriter> hintsEncoder) {
        writer.writeVarint(frameNumber);
        writer.writeVarint(nowMs);
        writer.writeVarint(allocatedIdCount);
        territory.write(writer);
        hintsEncoder.accept(writer);
    }

    private void replaceSession(Command.ReplaceSession replace) {
        Avatar avatar = entities.findAvatar(replace.identity().avatarId());
        if (avatar != null && avatar.startSession(replace.sessionId())) {
            interactions.getMemberships().applyToken(avatar, replace.identity(), Roster.NONE);
        }
    }

    private void install(int sourceShardId, ChannelMessage.Handoff handoff) {
        Entity entity = Entity.read(new ByteReader(handoff.entity()));
        entities.add(entity);
        entity.markArrived(new FrameReference(sourceShardId, handoff.frameNumber()));
        entity.arrivalMs = nowMs;
        hints.remove(entity.id());
        if (entity instanceof GroundObject object) {
            objectExpiries.addObject(object, nowMs);
        } else if (entity instanceof Avatar avatar && ShardIds.isHome(sourceShardId)) {
            // A view of the previous session that is catching up must end before this version.
            avatar.emit(new EntityEvent.SessionStarted(avatar.getSessionEpoch()));
        } else if (!ShardIds.isHome(sourceShardId)) {
            outbox.send(
                    outbox.findHomeShardId(entity.id()),
                    new ChannelMessage.Installed(entity.id(), entity.ownershipEpoch()));
        }
        if (entity instanceof SharedObject object) {
            sharedObjects.addObject(object);
        }
        observer.onInstalled(entity, handoff.reservationKey());
    }

    private void applyHandoffCredit(ChannelMessage.HandoffCredit credit) {
        for (long avatarId : credit.avatarIds()) {
            Avatar avatar = entities.findAvatar(avatarId);
            if (avatar != null) {
                Movements.creditOutage(avatar, credit.delayMs());
            }
        }
    }

    private void route(ChannelMessage.ToEntity routed) {
        Entity entity = entities.find(routed.entityId());
        ForwardingHints.Hint hint = entity == null ? hints.find(routed.entityId()) : null;
        if (hint != null && hint.ownershipEpoch() > routed.followedEpoch()) {
            outbox.send(hint.shardId(), routed.follow(hint.ownershipEpoch()));
            observer.count("messagesForwardedByHint");
        } else if (entity == null && Ids.hasHomeShard(routed.entityId())) {
            outbox.send(outbox.findHomeShardId(routed.entityId()), routed);
            observer.count("messagesForwardedToHome");
        } else if (entity instanceof SharedObject object
                && routed.message() instanceof EntityMessage.ForObject message) {
            sharedObjects.receiveMessage(object, message, routed.replyHint());
        } else {
            interactions.receive(entity, routed.message(), routed.replyHint());
        }
    }

    /** The entry's messages have only appended rows, so each step's row is still that of the state before the entry. */
    private void applySteps(PackedSteps steps) {
        EntityCursor row = entities.createCursor();
        AccessControl access = interactions.getAccess();
        int rejectedRowIndex = -1;
        while (steps.hasNextStep()) {
            int step = steps.readStep();
            row.moveToRow(steps.getRowIndex());
            if (steps.getRowIndex() == rejectedRowIndex
                    || !row.continuesSession()
                    || isLoggingOut(row)
                    || !Movements.applyStep(
                            row,
                            PackedSteps.getDx(step),
                            PackedSteps.getDy(step),
                            PackedSteps.getDz(step),
                            PackedSteps.getHeading(step),
                            access)) {
                rejectedRowIndex = steps.getRowIndex();
            }
        }
    }

    private static boolean isLoggingOut(EntityCursor row) {
        return row.findAvatarWithTimers() instanceof Avatar avatar && avatar.isLoggingOut();
    }

    private void applyInputs(PackedInputs inputs) {
        EntityCursor row = entities.createCursor();
        while (inputs.hasNextInput()) {
            Input input = inputs.readInput();
            Action action = input.action();
            boolean present = Ids.isAvatar(inputs.getAvatarId()) && row.moveToEntity(inputs.getAvatarId());
            boolean applied = present
                    && inputs.getSessionEpoch() == row.getSessionEpoch()
                    && inputs.getSequence() == row.lastInputSequence() + 1
                    && !isLoggingOut(row)
                    && !(action instanceof Action.Custom
                            && ((Avatar) row.peekEntity())
                                    .getPendingRulesCalls()
                                    .isFull())
                    && Movements.applyInput(row, input, interactions.getAccess());
            if (applied && action != null) {
                actions.apply((Avatar) row.getEntity(), action, inputs.getHint());
                // A drop adds an entity, which invalidates the cursor.
                row = entities.createCursor();
            }
        }
    }

    private void advanceTimers(int elapsedMs) {
        hints.removeExpired(nowMs);
        for (EntityCursor row = entities.createCursor(); row.moveToNextAvatar(); ) {
            if (!row.hasDeparted()) {
                advanceAvatarTimers(row, elapsedMs);
            }
        }
    }

    private void advanceAvatarTimers(EntityCursor row, int elapsedMs) {
        Avatar timed = row.findAvatarWithTimers();
        if (timed != null) {
            interactions.getTrades().advanceTime(timed, elapsedMs);
            teleports.advanceTime(timed, elapsedMs);
        }
        AccessControl.advanceTime(row, elapsedMs);
        row.removeOldMembershipChanges();
        boolean timedOut = Movements.advanceTime(row, elapsedMs);
        if (timed != null && timed.isLoggingOut() && (timedOut || !timed.hasPendingActions())) {
            // Ending the session completes the logout, which is its last result.
            releaseToHome(timed);
            timed.logOut();
        } else if (timedOut) {
            var avatar = (Avatar) row.getEntity();
            avatar.expireSession();
            releaseToHome(avatar);
        }
    }

    private void returnExpiredObjects() {
        long lifetimeMs = TimeUnit.SECONDS.toMillis(getSettings().values().groundObjectLifetimeSeconds());
        for (GroundObject object : objectExpiries.listExpiredObjects(nowMs - lifetimeMs)) {
            object.markDeparted(new FrameReference(0, 0));
            outbox.recordEvent(new FeedEvent.Expiry(object.getDropperId(), object.id(), object.itemId()));
            actionHost.deliverMessage(object.getDropperId(), 0, new EntityMessage.ItemReturn(object.itemId()));
            observer.count("objectsReturned");
        }
    }

    private void applyCommand(Command.ForRegion command) {
        switch (command) {
            case Command.AdoptSettings _, Command.AdvanceFeedOrder _, Command.ReplaceSession _ -> {}
            case Command.Release release ->
                release.entityIds()
                        .forEach(id -> release(entities.find(id), release.target(), release.reservationKey()));
            case Command.LandTeleport land ->
                teleports
                        .finish(entities.findAvatar(land.avatarId()), ActionStatus.OK)
                        .forEach(traveller -> release(traveller, land.target(), land.reservationKey()));
            case Command.RefuseTeleport refuse -> teleports.refuseEntry(entities.findAvatar(refuse.avatarId()));
            case Command.CompleteCustomAction complete -> completeCustomAction(complete);
            case Command.CompleteObjectCall complete -> sharedObjects.completeCall(complete, outcomeListener);
            case Command.CreditOutage credit ->
                forEachAvatar(avatar -> Movements.creditOutage(avatar, credit.outageMs()));
            case Command.CreditHandoffs handoffs -> outbox.send(handoffs.targetRegionId(), handoffs.credit());
            case Command.TransferLeaves transfer -> {
                RectangleSet formerBounds = territory.getBounds();
                observer.onTransferApplied(transfer, territory.releaseLeaves(transfer), formerBounds);
            }
            case Command.CoalesceLeaves coalesce -> {
                territory.coalesceLeaves(coalesce.subtree());
                observer.onLeavesCoalesced();
            }
            case Command.Redirect redirect -> outbox.applyRedirect(redirect);
        }
    }

    private void completeCustomAction(Command.CompleteCustomAction command) {
        Avatar avatar = entities.findAvatar(command.avatarId());
        // In another epoch, another region may have committed a different outcome for an earlier call.
        if (avatar == null || avatar.ownershipEpoch() != command.ownershipEpoch()) {
            return;
        }
        List<RulesCall.ApplyAction> calls = avatar.getPendingRulesCalls().calls();
        if (!calls.isEmpty() && calls.getFirst().actor().sequence() == command.sequence()) {
            if (avatar.getVersionedState().isReadableBy(command.rules())) {
                outcomeListener.onOutcome(
                        command.rules(), calls.getFirst().withState(avatar.customState()), command.outcome());
            }
            avatar.completeRulesCall(command.outcome(), command.rules().stateVersion());
            if (command.outcome().kind() == RulesOutcome.Kind.ACCEPTED) {
                outbox.recordEvent(
                        new FeedEvent.CustomAction(avatar.id(), calls.getFirst().payload(), avatar.customState()));
            }
            observer.onRulesCallsChanged(avatar);
        }
    }

    private void forEachAvatar(Consumer<EntityCursor> action) {
        for (EntityCursor row = entities.createCursor(); row.moveToNextAvatar(); ) {
            action.accept(row);
        }
    }

    private void release(@Nullable Entity entity, FrameReference target, long reservationKey) {
        if (entity != null && target.shardId() != regionId) {
            entity.markDeparted(target);
            if (reservationKey != 0) {
                reservationKeys.put(entity.id(), reservationKey);
            }
        }
    }

    private void releaseToHome(Avatar avatar) {
        interactions.getTrades().expireAll(avatar);
        teleports.finish(avatar, ActionStatus.CANCELLED);

        release(avatar, new FrameReference(outbox.findHomeShardId(avatar.id()), 0), 0);
    }

    /** Call it last, when nothing else in the entry can change {@code entity}. */
    private void sendDepartedEntity(Entity entity) {
        int targetShardId = Objects.requireNonNull(entity.departure()).shardId();
        if (entity instanceof GroundObject object) {
            objectExpiries.removeObject(object, nowMs);
            trackObject(object, targetShardId);
        } else if (entity instanceof SharedObject object) {
            sharedObjects.removeObject(object);
            if (targetShardId == 0) {
                outbox.send(outbox.findHomeShardId(object.id()), new ChannelMessage.SharedObjectRemoved(object.id()));
            }
        }
        if (targetShardId != 0) {
            outbox.send(
                    targetShardId,
                    new ChannelMessage.Handoff(
                            frameNumber, reservationKeys.remove(entity.id()), entity.encodeForHandoff()));
            hints.add(entity.id(), targetShardId, entity.ownershipEpoch() + 1, nowMs);
            observer.onDeparted(entity);
            if (!ShardIds.isHome(targetShardId)) {
                observer.onReleased(entity);
            }
        }
    }

    /** Notes that this region will hold a hint for {@code object}, or has all its hints removed after a pickup or its expiry. */
    private void trackObject(GroundObject object, int targetShardId) {
        if (targetShardId != 0) {
            object.addFormerRegion(regionId);
            return;
        }
        for (long formerRegionId : object.listFormerRegionIds()) {
            outbox.send((int) formerRegionId, new ChannelMessage.ObjectRemoved(object.id()));
        }
    }

    private final class ActionHost implements Actions.Host {
        @Override
        public long allocateId() {
            return Ids.createAllocatedId(regionId, ++allocatedIdCount);
        }

        @Override
        public void addObject(GroundObject object) {
            entities.add(object);
            objectExpiries.addObject(object, nowMs);
        }

        @Override
        public ActionStatus teleport(Avatar actor, Action.Teleport action, boolean straggler) {
            int x = action.destination().x();
            int y = action.destination().y();
            boolean owned = territory.getBounds().contains(x, y);
            return teleports.start(actor, action, straggler || owned);
        }

        @Override
        public void deliverMessage(long targetId, int regionHint, EntityMessage message) {
            // In a channel, the message could arrive after a group teleport has moved both avatars.
            Avatar target = entities.findAvatar(targetId);
            if (target == null) {
                outbox.sendToEntity(targetId, regionHint, message);
            } else {
                interactions.receive(target, message, regionId);
            }
        }

        @Override
        public boolean tryDeferCall(Avatar actor, RulesCall.ApplyAction call) {
            if (entryDefersRulesCalls) {
                actor.addRulesCall(call);
                observer.onRulesCallsChanged(actor);
            }
            return entryDefersRulesCalls;
        }

        @Override
        public ActionStatus logOut(Avatar avatar) {

            teleports.finish(avatar, ActionStatus.CANCELLED);
            interactions.getTrades().cancelOffers(avatar);
            if (avatar.hasPendingActions()) {
                avatar.deferLogout();
                return ActionStatus.PENDING;
            }
            avatar.logOut();
            releaseToHome(avatar);
            return ActionStatus.OK;
        }
    }
}
