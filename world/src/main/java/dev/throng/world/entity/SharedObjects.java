package dev.throng.world.entity;

import dev.throng.protocol.game.ActionStatus;
import dev.throng.protocol.game.Limits;
import dev.throng.protocol.game.Position;
import dev.throng.protocol.node.FrameReference;
import dev.throng.rules.GameRules;
import dev.throng.world.admin.ObjectCommand;
import dev.throng.world.admin.ObjectReport;
import dev.throng.world.feed.FeedEvent;
import dev.throng.world.shard.Command;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Stream;

/** Applies the queues and timers of a region's shared objects. Its indexes are derived from the entities, and are not stored. */
public final class SharedObjects {
    /** A further use gets {@link ActionStatus#BUSY}. It bounds a handoff, at about 2 MiB. */
    private static final int MAX_QUEUED_COUNT = 2_048;

    private final EntityTable entities;
    private final MessageSender sender;
    private final ObjectReplies replies;
    private final TreeSet<SharedObject> timedObjects =
            new TreeSet<>(Comparator.<SharedObject>comparingLong(object -> object.timerDeadlineMs)
                    .thenComparingLong(SharedObject::id));

    /** The objects with a queue. Its first message waits for the rules. */
    private final SortedMap<Long, SharedObject> waitingObjectsById = new TreeMap<>();

    private long nowMs;

    public SharedObjects(EntityTable entities, MessageSender sender, ObjectReplies replies) {
        this.entities = entities;
        this.sender = sender;
        this.replies = replies;
    }

    public SortedMap<Long, SharedObject> getWaitingObjects() {
        return Collections.unmodifiableSortedMap(waitingObjectsById);
    }

    /** Call it after the entities have been read, with the region's time. */
    public void rebuildIndexes(long regionTimeMs) {
        nowMs = regionTimeMs;
        timedObjects.clear();
        waitingObjectsById.clear();
        for (Entity entity : entities.getAll()) {
            if (entity instanceof SharedObject object) {
                indexObject(object, 0);
            }
        }
    }

    public void addObject(SharedObject arrived) {
        indexObject(arrived, nowMs);
    }

    /** Call it before the departed object is encoded. */
    public void removeObject(SharedObject departed) {
        waitingObjectsById.remove(departed.id);
        if (timedObjects.remove(departed)) {
            departed.timerDeadlineMs = Math.max(1, departed.timerDeadlineMs - nowMs);
        }
    }

    public void advanceTime(long regionTimeMs) {
        nowMs = regionTimeMs;
        while (!timedObjects.isEmpty() && timedObjects.first().timerDeadlineMs <= nowMs) {
            if (entities.find(timedObjects.removeFirst().id) instanceof SharedObject object) {
                object.timerDeadlineMs = 0;
                receiveMessage(object, new EntityMessage.TimerExpired(), 0);
            }
        }
    }

    public void receiveMessage(SharedObject object, EntityMessage.ForObject message, int replyHint) {
        switch (message) {
            case EntityMessage.UseObject(GameRules.Use use, int _)
            when !object.isWithin(use.x(), use.y(), Limits.USE_REACH) ->
                replies.rejectUse(use, replyHint, ActionStatus.OUT_OF_REACH);
            case EntityMessage.UseObject(GameRules.Use use, int _)
            when object.queue.size() >= MAX_QUEUED_COUNT -> replies.rejectUse(use, replyHint, ActionStatus.BUSY);
            case EntityMessage.ObjectCall call
            when !(call.command() instanceof ObjectCommand.Remove) -> applyCall(object, call);
            default -> {
                object.queue.add(new SharedObject.Queued(message, replyHint));
                applyQueue(object);
            }
        }
    }

    /** Applies the outcome of the first queued message if it is still that of {@code command}, and passes both to {@code listener}. */
    public void completeCall(Command.CompleteObjectCall command, OutcomeListener listener) {
        if (!(entities.find(command.objectId()) instanceof SharedObject object)
                || object.ownershipEpoch != command.ownershipEpoch()
                || object.dequeuedCount != command.messageNumber()) {
            return;
        }
        SharedObject.Queued queued = dequeueMessage(object);
        RulesCall.CallObject call = Objects.requireNonNull(queued.createCall(object.getRulesView()));
        if (new VersionedState(object.customState(), object.stateVersion).isReadableBy(command.rules())
                && queued.findAvatarState().stream().allMatch(state -> state.isReadableBy(command.rules()))) {
            listener.onOutcome(command.rules(), call, command.outcome());
        }
        GameRules.Outcome outcome = ObjectOutcomes.decodeOutcome(command.outcome());
        if (outcome == null) {
            call.uses().forEach(use -> replies.rejectUse(use, queued.replyHint(), ActionStatus.REJECTED_BY_RULES));
        } else {
            applyOutcome(object, call, outcome, queued.replyHint());
            object.stateVersion = command.rules().stateVersion();
        }
        applyQueue(object);
    }

    private void applyOutcome(
            SharedObject object, RulesCall.CallObject call, GameRules.Outcome outcome, int replyHint) {
        GameRules.Use use = call.uses().isEmpty() ? null : call.uses().getFirst();
        if (use != null) {
            sender.recordEvent(new FeedEvent.ObjectUse(
                    object.id, use.avatarId(), use.itemId(), use.payload(), outcome.state(), outcome.transfers()));
        } else if (!outcome.transfers().isEmpty() || !Arrays.equals(outcome.state(), object.customState())) {
            sender.recordEvent(new FeedEvent.ObjectTimer(object.id, outcome.state(), outcome.transfers()));
        }
        object.itemIds = ObjectOutcomes.applyOutcome(call, outcome).itemIds();
        object.setState(outcome.state());
        if (outcome.timerMs() != GameRules.Outcome.KEEP_TIMER) {
            timedObjects.remove(object);
            object.timerDeadlineMs = outcome.timerMs();
            indexObject(object, nowMs);
        }
        List<Long> userItemIds = new ArrayList<>();
        for (GameRules.Transfer transfer : outcome.transfers()) {
            if (use != null && transfer.avatarId() == use.avatarId()) {
                userItemIds.add(transfer.itemId());
            } else if (transfer.avatarId() != 0) {
                sender.sendToEntity(transfer.avatarId(), 0, new EntityMessage.ItemReturn(transfer.itemId()));
            }
        }
        if (use != null) {
            sender.sendToEntity(
                    use.avatarId(),
                    replyHint,
                    new EntityMessage.UseResult(use.sequence(), ActionStatus.OK, userItemIds));
        }
    }

    /** Applies the leading messages that need no call of the rules. */
    private void applyQueue(SharedObject object) {
        while (!object.queue.isEmpty()
                && (object.hasDeparted() || !object.queue.element().needsRules())) {
            SharedObject.Queued queued = dequeueMessage(object);
            if (object.hasDeparted()) {
                replies.rejectMessage(queued.message(), queued.replyHint(), true);
            } else if (queued.message() instanceof EntityMessage.GrantOffer offer) {
                applyGrant(object, offer.itemId());
            } else {
                applyCall(object, (EntityMessage.ObjectCall) queued.message());
            }
        }
        if (object.queue.isEmpty()) {
            waitingObjectsById.remove(object.id);
        } else {
            waitingObjectsById.put(object.id, object);
        }
    }

    private void applyGrant(SharedObject object, long itemId) {
        boolean accepted = object.itemIds.size() < SharedObject.MAX_ITEM_COUNT;
        if (accepted) {
            object.itemIds =
                    Stream.concat(object.itemIds.stream(), Stream.of(itemId)).toList();
            sender.recordEvent(new FeedEvent.Grant(object.id, itemId));
        }
        sender.sendGrantOutcome(itemId, accepted);
    }

    private void applyCall(SharedObject object, EntityMessage.ObjectCall call) {
        ObjectReport.Status status = switch (call.command()) {
            case ObjectCommand.Describe _ -> ObjectReport.Status.OK;
            case ObjectCommand.Create create ->
                object.hasDefinition(create.definition())
                        ? ObjectReport.Status.OK
                        : ObjectReport.Status.OTHER_DEFINITION;
            case ObjectCommand.Remove remove ->
                tryRemoveObject(object, call.callId(), remove.recipientId())
                        ? ObjectReport.Status.REMOVED
                        : ObjectReport.Status.NOT_EMPTY;
        };
        var description = new ObjectReport.Description(
                object.id,
                new Position(object.x(), object.y(), object.z()),
                object.customState(),
                object.itemIds,
                (int) Math.max(0, object.timerDeadlineMs - nowMs),
                sender.getFeedOrder());
        replies.sendReport(call, new ObjectReport(status, object.hasDeparted() ? List.of() : List.of(description)));
    }

    private boolean tryRemoveObject(SharedObject object, long callId, long recipientId) {
        if (recipientId == 0 && (!object.itemIds.isEmpty() || object.hasRefusedRemoval(callId))) {
            object.recordRefusedRemoval(callId);
            return false;
        }
        sender.recordEvent(new FeedEvent.ObjectRemoved(object.id, recipientId, object.itemIds));
        object.itemIds.forEach(itemId -> sender.sendToEntity(recipientId, 0, new EntityMessage.ItemReturn(itemId)));
        object.markDeparted(new FrameReference(0, 0));
        return true;
    }

    private static SharedObject.Queued dequeueMessage(SharedObject object) {
        object.dequeuedCount++;
        return object.queue.remove();
    }

    /** Adds {@code clockOffsetMs} to the deadline of the object's timer, if it has one. */
    private void indexObject(SharedObject object, long clockOffsetMs) {
        if (object.timerDeadlineMs != 0) {
            object.timerDeadlineMs += clockOffsetMs;
            timedObjects.add(object);
        }
        if (!object.queue.isEmpty()) {
            waitingObjectsById.put(object.id, object);
        }
    }
}
