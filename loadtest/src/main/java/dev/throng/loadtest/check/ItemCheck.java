package dev.throng.loadtest.check;

import dev.throng.loadtest.check.GroundObjects.GroundObject;
import dev.throng.loadtest.history.HistoryRecord;
import dev.throng.loadtest.history.Promise;
import dev.throng.protocol.game.Action;
import dev.throng.protocol.game.ActionStatus;
import dev.throng.protocol.game.AvatarState;
import dev.throng.protocol.game.EntityEvent;
import dev.throng.protocol.game.Ids;
import dev.throng.protocol.game.Trade;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import org.agrona.collections.Long2LongCounterMap;
import org.agrona.collections.Long2ObjectHashMap;
import org.agrona.collections.LongHashSet;

/**
 * Checks that each item ends in exactly one inventory or on the ground (P2). It only counts, so the order of events in
 * different processes does not matter. An item in an action without a final result may be anywhere. An object that
 * outlives its lifetime returns to its dropper, whose client sees nothing of that while it is offline.
 */
final class ItemCheck implements Check {
    private record Drop(long avatarId, long sentUs) {}

    private final Run run;
    private final BooleanSupplier historyComplete;
    private final LongHashSet suppliedItemIds = new LongHashSet();
    private final LongHashSet uncertainItemIds = new LongHashSet();
    private final LongHashSet pickedUpObjectIds = new LongHashSet();
    private final Map<Long, List<Drop>> dropsByItemId = new HashMap<>();
    private final Map<ActionKey, Long> unansweredDropTimesUs = new HashMap<>();
    private final Long2LongCounterMap finalInventoryTimesUs = new Long2LongCounterMap(0);
    private final Long2LongCounterMap pickupCounts = new Long2LongCounterMap(0);
    private final Map<Long, List<Long>> finalInventories = new TreeMap<>();
    private final Map<ActionKey, Action> unansweredActions = new HashMap<>();

    /** For each offer, the items that its receiver tried to pay with. The offer's final result removes them. */
    private final Map<ActionKey, List<Long>> payments = new HashMap<>();

    /** For each trade that its receiver has not seen close, the offered item. */
    private final Map<ActionKey, Long> escrowedItemIds = new HashMap<>();

    private boolean worldWasEmpty = true;
    private int openSessionCount;

    ItemCheck(Run run, BooleanSupplier historyComplete) {
        this.run = run;
        this.historyComplete = historyComplete;
    }

    boolean isWorldReused() {
        return !worldWasEmpty;
    }

    @Override
    public void onEntry(Entry entry) {
        switch (entry.record()) {
            case HistoryRecord.LoggedIn loggedIn -> onLoggedIn(loggedIn.state());
            case HistoryRecord.SessionEnded ended -> {
                Avatar.Login login = run.avatars.getLogin(entry, ended.sessionId());
                if (login.loggedInUs != Avatar.NEVER) {
                    openSessionCount--;
                    if (login.avatar.logins.stream().noneMatch(login::precedes)) {
                        finalInventories.put(login.avatar.id, ended.itemIds());
                        finalInventoryTimesUs.put(login.avatar.id, entry.timeUs());
                    }
                }
            }
            case HistoryRecord.ActionSent sent ->
                onSent(new ActionKey(sent.avatarId(), sent.sequence()), sent.action(), entry.timeUs());
            case HistoryRecord.ActionAnswered answer
            when answer.status() != ActionStatus.PENDING -> onAnswered(answer, entry.timeUs());
            case HistoryRecord.StateReset(AvatarState state) ->
                state.openTrades().forEach(trade -> onTradeOpened(state.avatarId(), trade));
            case HistoryRecord.OwnEvent(long avatarId, long _, EntityEvent.TradeOpened(Trade trade)) ->
                onTradeOpened(avatarId, trade);
            case HistoryRecord.OwnEvent(long avatarId, long _, EntityEvent.TradeClosed closed)
            when avatarId != closed.offererId() ->
                escrowedItemIds.remove(new ActionKey(closed.offererId(), closed.offerSequence()));
            default -> {}
        }
    }

    @Override
    public void finish() {
        if (!historyComplete.getAsBoolean() || openSessionCount > 0) {
            return;
        }
        unansweredActions.values().forEach(this::markUncertain);
        unansweredActions.keySet().forEach(key -> uncertainItemIds.addAll(payments.getOrDefault(key, List.of())));
        var holderIds = new Long2ObjectHashMap<List<Long>>();
        finalInventories.forEach((avatarId, itemIds) -> itemIds.forEach(itemId -> holderIds
                .computeIfAbsent(itemId.longValue(), (long _) -> new ArrayList<>(1))
                .add(avatarId)));
        var objectCounts = new Long2LongCounterMap(0);
        run.objects.getAll().forEach(object -> objectCounts.incrementAndGet(object.sighting.itemId()));
        var itemIds = new LongHashSet();
        itemIds.addAll(suppliedItemIds);
        itemIds.addAll(holderIds.keySet());
        objectCounts.forEach((itemId, _) -> itemIds.add(itemId));
        itemIds.removeAll(uncertainItemIds);
        run.forEachConcurrently(
                List.copyOf(itemIds),
                itemId -> checkItem(
                        itemId, holderIds.getOrDefault(itemId.longValue(), List.of()), objectCounts.get(itemId)));
    }

    private void checkItem(long itemId, List<Long> holderIds, long objectCount) {
        long endUs = run.endSecond * Run.SECOND_US;
        if (!suppliedItemIds.contains(itemId) && itemId < Ids.MIN_GRANTED_ITEM_ID) {
            if (worldWasEmpty && !run.avatars.hasForeignAvatar()) {
                run.findings.reportSafety(
                        Promise.P2, endUs, "item %d, held by %s, was never issued", itemId, holderIds);
            }
            return;
        }
        run.countEvidence("itemsAudited", 1);
        List<Drop> drops = dropsByItemId.getOrDefault(itemId, List.of());
        long unclaimedCount = drops.size() - pickupCounts.get(itemId);
        long returnCount = holderIds.size() + unclaimedCount - 1;
        long maxReturnCount = Math.clamp(unclaimedCount, 0, countDrops(drops, 1));
        // A second lifetime allows for outages, in which a region's clock stops.
        long minReturnCount = Math.max(0, countDrops(drops, 2) - pickupCounts.get(itemId));
        boolean extraObject = worldWasEmpty && !run.avatars.hasForeignAvatar() && objectCount > drops.size();
        if (returnCount < minReturnCount || returnCount > maxReturnCount || holderIds.size() > 1 || extraObject) {
            run.findings.reportSafety(
                    Promise.P2,
                    endUs,
                    "item %d is not conserved: avatars %s hold it after %d drops, %d pickups and %d ground objects",
                    itemId,
                    holderIds,
                    drops.size(),
                    pickupCounts.get(itemId),
                    objectCount);
        }
    }

    /** Counts the drops that precede their avatar's final inventory by {@code lifetimeCount} lifetimes of an object. */
    private long countDrops(List<Drop> drops, int lifetimeCount) {
        return drops.stream()
                .filter(drop -> finalInventoryTimesUs.get(drop.avatarId) - drop.sentUs
                        >= lifetimeCount * GroundObjects.MIN_LIFETIME_US)
                .count();
    }

    private void onLoggedIn(AvatarState state) {
        openSessionCount++;
        // Others can make offers to an avatar before its client has the answer to the login.
        state.openTrades().forEach(trade -> onTradeOpened(state.avatarId(), trade));
        if (finalInventories.putIfAbsent(state.avatarId(), state.itemIds()) != null) {
            return;
        }
        if (state.lastInputSequence() == 0) {
            for (int index = 0; index < Ids.STARTER_ITEM_COUNT; index++) {
                suppliedItemIds.add(Ids.getStarterItemId(state.avatarId(), index));
            }
        } else {
            worldWasEmpty = false;
            suppliedItemIds.addAll(state.itemIds());
        }
    }

    private void onSent(ActionKey key, Action action, long timeUs) {
        if (action instanceof Action.Drop) {
            unansweredDropTimesUs.put(key, timeUs);
        }
        Action replaced = unansweredActions.put(key, action);
        if (replaced != null) {
            markUncertain(replaced); // A later session reuses the numbers of inputs that were never applied.
        }
        if (action instanceof Action.AcceptTrade accept) {
            // The history of a process that lagged is aligned too early, so this can precede its offer.
            payments.computeIfAbsent(new ActionKey(accept.offererId(), accept.offerSequence()), _ -> new ArrayList<>(1))
                    .add(accept.itemId());
        }
        long partnerId = switch (action) {
            case Action.OfferTrade offer -> offer.targetId();
            case Action.AcceptTrade accept -> accept.offererId();
            default -> key.avatarId();
        };
        if (run.avatars.find(partnerId) == null) {
            run.avatars.noteForeignAvatar();
            markUncertain(action);
        }
    }

    private void onAnswered(HistoryRecord.ActionAnswered answer, long timeUs) {
        var key = new ActionKey(answer.avatarId(), answer.sequence());
        Action action = answer.action();
        unansweredActions.remove(key);
        payments.remove(key);
        Long dropUs = unansweredDropTimesUs.remove(key);
        if (answer.status() != ActionStatus.OK) {
            return;
        }
        if (action instanceof Action.Drop drop) {
            dropsByItemId
                    .computeIfAbsent(drop.itemId(), _ -> new ArrayList<>(1))
                    .add(new Drop(answer.avatarId(), dropUs == null ? timeUs : dropUs));
        } else if (action instanceof Action.Pickup pickup) {
            GroundObject object = run.objects.find(pickup.targetId());
            if (!pickedUpObjectIds.add(pickup.targetId())) {
                run.findings.reportSafety(
                        Promise.P2, timeUs, "object %d was picked up a second time, by %s", pickup.targetId(), key);
            }
            if (object != null) {
                pickupCounts.incrementAndGet(object.sighting.itemId());
            }
        }
    }

    private void onTradeOpened(long avatarId, Trade trade) {
        if (avatarId == trade.receiverId()) {
            escrowedItemIds.put(new ActionKey(trade.offererId(), trade.offerSequence()), trade.itemId());
        }
    }

    private void markUncertain(Action action) {
        switch (action) {
            case Action.OfferTrade offer -> uncertainItemIds.add(offer.itemId());
            case Action.Drop drop -> uncertainItemIds.add(drop.itemId());
            case Action.AcceptTrade accept -> {
                uncertainItemIds.add(accept.itemId());
                uncertainItemIds.add(
                        escrowedItemIds.getOrDefault(new ActionKey(accept.offererId(), accept.offerSequence()), 0L));
            }
            case Action.Pickup pickup -> {
                GroundObject object = run.objects.find(pickup.targetId());
                uncertainItemIds.add(object == null ? 0 : object.sighting.itemId());
            }
            default -> {}
        }
    }
}
