package dev.throng.world.migration;

import dev.throng.protocol.codec.ByteReader;
import dev.throng.protocol.codec.ByteWriter;
import dev.throng.protocol.game.Action;
import dev.throng.protocol.game.ActionStatus;
import dev.throng.protocol.game.Ids;
import dev.throng.protocol.game.Input;
import dev.throng.protocol.game.Roster;
import dev.throng.protocol.node.FrameReference;
import dev.throng.protocol.node.ShardIds;
import dev.throng.world.entity.RulesCall;
import dev.throng.world.region.ForwardingHints;
import dev.throng.world.region.RegionState;
import dev.throng.world.shard.StateHash;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A region in formats 2 to 5. An entry applies its messages, session changes, inputs, timers and other commands, in that order. */
final class LegacyRegion implements LegacyState {
    private final int regionId;
    private final LegacyOutbox outbox;
    private final LegacyEntityTable entities = new LegacyEntityTable();
    private final ForwardingHints hints = new ForwardingHints();
    private final LegacyChatNotices chatNotices = new LegacyChatNotices();
    private final LegacyTerritory territory;
    private final LegacyArea area;
    private final LegacyTeleports teleports;
    private final LegacyInteractions interactions;
    private final LegacyActions actions;

    /** Both are empty between entries. */
    private final Map<Long, Long> reservationKeysById = new HashMap<>();

    private final Set<Long> loggedInIds = new HashSet<>();

    private long frameNumber;
    private long nowMs;
    private long allocatedIdCount;

    LegacyRegion(LegacyLayout layout, LegacyOutbox outbox, LegacyRules rules) {
        this.regionId = outbox.getShardId();
        this.outbox = outbox;
        this.territory = new LegacyTerritory(layout.listLeaves(regionId), outbox);
        this.area = new LegacyArea(layout.getArea(regionId), outbox);
        this.teleports = new LegacyTeleports(entities, outbox);
        this.interactions = new LegacyInteractions(outbox);
        this.actions = new LegacyActions(this, outbox, interactions, rules);
    }

    @Override
    public boolean tryApplyMessage(int sourceShardId, LegacyChannelMessage message) {
        switch (message) {
            case LegacyChannelMessage.Handoff handoff -> install(sourceShardId, handoff);
            case LegacyChannelMessage.ToEntity routed -> route(routed);
            case LegacyChannelMessage.HandoffCredit credit -> {
                for (long avatarId : credit.avatarIds()) {
                    if (entities.find(avatarId) instanceof LegacyAvatar avatar) {
                        avatar.movement.creditOutage(credit.delayMs());
                    }
                }
            }
            case LegacyChannelMessage.ObjectRemoved removed -> hints.remove(removed.objectId());
            case LegacyChannelMessage.InstallLeaves install -> territory.installLeaves(install);
            case LegacyChannelMessage.Format2Assign assign -> area.onAssign(sourceShardId, assign.bounds());
            case LegacyChannelMessage.Format2Recall recall -> area.onRecall(sourceShardId, recall.bounds());
            case LegacyChannelMessage.Format2Return returned -> area.onReturn(sourceShardId, returned.bounds());
            default -> throw new IllegalStateException("regionId=%d received message=%s".formatted(regionId, message));
        }
        return true;
    }

    @Override
    public void finishEntry(LegacyEntry entry) {
        nowMs += entry.elapsedMs();
        for (LegacyCommand command : entry.commands()) {
            if (command instanceof LegacyCommand.ReplaceSession replace
                    && entities.find(replace.identity().avatarId()) instanceof LegacyAvatar avatar
                    && avatar.startSession(replace.sessionId())) {
                interactions.getMemberships().applyToken(avatar, replace.identity(), Roster.NONE);
            } else if (command instanceof LegacyCommand.Format2ReplaceSession replace
                    && entities.find(replace.avatarId()) instanceof LegacyAvatar avatar) {
                avatar.startSession(replace.sessionId());
            }
        }
        chatNotices.sendDueNotices(nowMs, (memberId, message) -> deliverMessage(memberId, 0, message));
        entry.inputs().forEach(batch -> applyInputs(new ByteReader(batch.records())));
        hints.removeExpired(nowMs);
        entities.forEachAvatar(avatar -> advanceTimers(avatar, entry.elapsedMs()));
        entry.commands().forEach(command -> applyCommand((LegacyCommand.ForRegion) command));
        frameNumber++;
        entities.finishEntry(entry.ownerNodeId()).forEach(this::sendDepartedEntity);
        chatNotices.recordChats(new FrameReference(regionId, frameNumber), nowMs);
        loggedInIds.clear();
    }

    @Override
    public long computeHash(int formatVersion) {
        var hasher = new StateHash();
        long hash = 0;
        for (LegacyEntity entity : entities.getAll()) {
            if (formatVersion == 2) {
                hash = hash * 31 + entity.id;
                hash = hash * 31 + entity.version;
                hash = hash * 31 + (((long) entity.x() << 32) | entity.y());
                hash = hash * 31 + Arrays.hashCode(entity.customState());
            } else {
                hash = hash * 31 + entity.computeHash(hasher);
            }
        }
        if (formatVersion == 2) {
            return hash * 31 + frameNumber;
        }
        long headerHash = hasher.hashEncoding(
                writer -> writeHeader(writer, formatVersion == 3 ? hints::write : hints::writeForHash));
        long noticesHash = formatVersion == 3 || chatNotices.isEmpty() ? 0 : hasher.hashEncoding(chatNotices::write);
        return headerHash * 31 + hash + noticesHash;
    }

    @Override
    public List<byte[]> write(ByteWriter writer) {
        writeHeader(writer, hints::write);
        writer.writeVarint(entities.getAll().size());
        entities.getAll().forEach(entity -> entity.write(writer));
        chatNotices.write(writer);
        return List.of();
    }

    /** {@code chunks} are the retained frames, which no client of this release can resume from. */
    @Override
    public void read(ByteReader reader, int formatVersion, List<byte[]> chunks) {
        frameNumber = reader.readVarint();
        nowMs = reader.readVarint();
        allocatedIdCount = reader.readVarint();
        area.read(reader);
        if (formatVersion >= 3) {
            territory.read(reader);
        }
        hints.read(reader);
        for (int remaining = reader.readLength(); remaining > 0; remaining--) {
            entities.add(LegacyEntity.read(reader));
        }
        if (formatVersion >= 4) {
            chatNotices.read(reader);
        }
    }

    void convertTo(RegionState region) {
        var writer = new ByteWriter();
        writeCounters(writer);
        territory.write(writer);
        hints.write(writer);
        writer.writeVarint(entities.getAll().size());
        entities.getAll().forEach(entity -> entity.writeConverted(writer));
        var reader = new ByteReader(writer.toByteArray());
        region.importState(reader);
        reader.requireEnd();
    }

    long allocateId() {
        return Ids.createAllocatedId(regionId, ++allocatedIdCount);
    }

    void addObject(LegacyGroundObject object) {
        entities.add(object);
    }

    void addSpeaker(LegacyAvatar speaker, boolean groupChat) {
        if (outbox.getEntryFormatVersion() >= 4) {
            chatNotices.addSpeaker(speaker, groupChat);
        }
    }

    ActionStatus teleport(LegacyAvatar actor, Action.Teleport action, boolean straggler) {
        int x = action.destination().x();
        int y = action.destination().y();
        boolean owned = outbox.getEntryFormatVersion() == 2 ? area.contains(x, y) : territory.contains(x, y);
        return teleports.start(actor, action, straggler || owned);
    }

    void deliverMessage(long targetId, int regionHint, LegacyEntityMessage message) {
        if (outbox.getEntryFormatVersion() >= 4 && entities.find(targetId) instanceof LegacyAvatar target) {
            interactions.receive(target, message, regionId);
        } else {
            outbox.sendToEntity(targetId, regionHint, message);
        }
    }

    ActionStatus logOut(LegacyAvatar avatar) {
        if (outbox.getEntryFormatVersion() >= 4) {
            teleports.finish(avatar, ActionStatus.CANCELLED);
            interactions.getTrades().cancelOffers(avatar);
            if (avatar.hasPendingActions()) {
                avatar.deferLogout();
                return ActionStatus.PENDING;
            }
        }
        avatar.logOut(outbox.getEntryFormatVersion());
        releaseToHome(avatar);
        return ActionStatus.OK;
    }

    private void writeCounters(ByteWriter writer) {
        writer.writeVarint(frameNumber);
        writer.writeVarint(nowMs);
        writer.writeVarint(allocatedIdCount);
    }

    private void writeHeader(ByteWriter writer, Consumer<ByteWriter> hintsEncoder) {
        writeCounters(writer);
        area.write(writer);
        territory.write(writer);
        hintsEncoder.accept(writer);
    }

    private void install(int sourceShardId, LegacyChannelMessage.Handoff handoff) {
        LegacyEntity entity = LegacyEntity.read(new ByteReader(handoff.entity()));
        entities.add(entity);
        entity.markChanged();
        hints.remove(entity.id);
        if (ShardIds.isHome(sourceShardId)) {
            loggedInIds.add(entity.id);
        } else if (entity instanceof LegacyAvatar) {
            outbox.send(
                    outbox.findHomeShardId(entity.id),
                    new LegacyChannelMessage.Installed(entity.id, entity.ownershipEpoch));
        }
    }

    private void route(LegacyChannelMessage.ToEntity routed) {
        LegacyEntity entity = entities.find(routed.entityId());
        ForwardingHints.Hint hint = entity == null ? hints.find(routed.entityId()) : null;
        if (hint != null && hint.ownershipEpoch() > routed.followedEpoch()) {
            outbox.send(hint.shardId(), routed.follow(hint.ownershipEpoch()));
        } else if (entity == null && Ids.isAvatar(routed.entityId())) {
            outbox.send(outbox.findHomeShardId(routed.entityId()), routed);
        } else {
            interactions.receive(entity, routed.message(), routed.replyHint());
        }
    }

    private void applyInputs(ByteReader reader) {
        while (reader.hasRemaining()) {
            LegacyAvatar avatar = entities.findAvatar(reader.readVarint());
            long sessionEpoch = reader.readVarint();
            long sequence = reader.readVarint();
            Input input = Input.read(reader);
            Action action = input.action();
            int hint = action == null ? 0 : (int) reader.readVarint();
            if (avatar != null
                    && sessionEpoch == avatar.getSessionEpoch()
                    && sequence == avatar.lastInputSequence() + 1
                    && !mustWait(avatar, action)
                    && avatar.movement.tryApplyInput(avatar, input)
                    && action != null) {
                actions.applyAction(avatar, action, hint);
            }
        }
    }

    private boolean mustWait(LegacyAvatar avatar, @Nullable Action action) {
        return avatar.isLoggingOut()
                || (action instanceof Action.Custom && avatar.pendingRulesCalls.isFull())
                || (action instanceof Action.Chat chat
                        && chat.groupOnly()
                        && loggedInIds.contains(avatar.id)
                        && outbox.getEntryFormatVersion() >= 5);
    }

    private void advanceTimers(LegacyAvatar avatar, int elapsedMs) {
        if (avatar.hasDeparted()) {
            return;
        }
        interactions.getTrades().advanceTime(avatar, elapsedMs);
        teleports.advanceTime(avatar, elapsedMs);
        avatar.notes.removeExpired(avatar.version);
        boolean timedOut = avatar.movement.advanceTime(elapsedMs);
        if (avatar.isLoggingOut() && (timedOut || !avatar.hasPendingActions())) {
            releaseToHome(avatar);
            avatar.logOut(outbox.getEntryFormatVersion());
        } else if (timedOut) {
            if (outbox.getEntryFormatVersion() >= 4) {
                avatar.recordExpiredSession();
            }
            avatar.expireSession();
            releaseToHome(avatar);
        }
    }

    private void applyCommand(LegacyCommand.ForRegion command) {
        switch (command) {
            case LegacyCommand.ReplaceSession _, LegacyCommand.Format2ReplaceSession _ -> {}
            case LegacyCommand.Release release ->
                release.entityIds()
                        .forEach(id ->
                                release(entities.find(id), release.target().shardId(), release.reservationKey()));
            case LegacyCommand.LandTeleport land ->
                teleports
                        .finish(entities.findAvatar(land.avatarId()), ActionStatus.OK)
                        .forEach(traveller -> release(traveller, land.target().shardId(), land.reservationKey()));
            case LegacyCommand.RefuseTeleport refuse -> teleports.refuseEntry(entities.findAvatar(refuse.avatarId()));
            case LegacyCommand.CompleteCustomAction complete -> completeCustomAction(complete);
            case LegacyCommand.TrackChatNotices tracking -> {
                if (entities.find(tracking.avatarId()) instanceof LegacyAvatar avatar
                        && avatar.getSessionEpoch() == tracking.sessionEpoch()) {
                    tracking.notices().forEach(notice -> avatar.notes.trackNotice(avatar, notice));
                }
            }
            case LegacyCommand.RenewSessions _ ->
                entities.forEachAvatar(avatar -> {
                    if (outbox.getEntryFormatVersion() < 5 || !avatar.isLoggingOut()) {
                        avatar.movement.renewSession();
                    }
                });
            case LegacyCommand.CreditOutage credit ->
                entities.forEachAvatar(avatar -> avatar.movement.creditOutage(credit.outageMs()));
            case LegacyCommand.CreditHandoffs handoffs -> outbox.send(handoffs.targetRegionId(), handoffs.credit());
            case LegacyCommand.TransferLeaves transfer -> territory.releaseLeaves(transfer);
            case LegacyCommand.CoalesceLeaves coalesce -> territory.coalesceLeaves(coalesce.subtree());
            case LegacyCommand.Redirect redirect -> outbox.applyRedirect(redirect);
            case LegacyCommand.Format2Split split -> area.applySplit(split);
            case LegacyCommand.Format2Merge merge -> area.applyMerge(merge.child());
        }
    }

    private void completeCustomAction(LegacyCommand.CompleteCustomAction command) {
        if (entities.find(command.avatarId()) instanceof LegacyAvatar avatar
                && avatar.ownershipEpoch == command.ownershipEpoch()) {
            List<RulesCall.ApplyAction> calls = avatar.pendingRulesCalls.calls();
            if (!calls.isEmpty() && calls.getFirst().actor().sequence() == command.sequence()) {
                avatar.completeRulesCall(command.outcome());
            }
        }
    }

    private void release(@Nullable LegacyEntity entity, int targetShardId, long reservationKey) {
        if (entity != null && targetShardId != regionId) {
            entity.markDeparted(targetShardId);
            if (reservationKey != 0) {
                reservationKeysById.put(entity.id, reservationKey);
            }
        }
    }

    private void releaseToHome(LegacyAvatar avatar) {
        interactions.getTrades().expireAll(avatar);
        teleports.finish(avatar, ActionStatus.CANCELLED);
        release(avatar, outbox.findHomeShardId(avatar.id), 0);
    }

    private void sendDepartedEntity(LegacyEntity entity) {
        if (entity.targetShardId == 0) {
            for (long formerRegionId : ((LegacyGroundObject) entity).formerRegionIds) {
                outbox.send((int) formerRegionId, new LegacyChannelMessage.ObjectRemoved(entity.id));
            }
            return;
        }
        if (entity instanceof LegacyGroundObject object && !object.formerRegionIds.containsLong(regionId)) {
            object.formerRegionIds.addLong(regionId);
        }
        long reservationKey = Objects.requireNonNullElse(reservationKeysById.remove(entity.id), 0L);
        outbox.send(
                entity.targetShardId,
                new LegacyChannelMessage.Handoff(frameNumber, reservationKey, entity.encodeForHandoff()));
        hints.add(entity.id, entity.targetShardId, entity.ownershipEpoch + 1, nowMs);
    }
}
