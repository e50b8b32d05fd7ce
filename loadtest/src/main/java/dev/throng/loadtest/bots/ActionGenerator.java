package dev.throng.loadtest.bots;

import dev.throng.client.ThrongClient;
import dev.throng.loadtest.scenario.ActionRates;
import dev.throng.loadtest.scenario.WeightedSampler;
import dev.throng.protocol.game.Action;
import dev.throng.protocol.game.AvatarState;
import dev.throng.protocol.game.Identity;
import dev.throng.protocol.game.Limits;
import java.util.List;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** Draws one bot's spontaneous actions at its population's rates. An action that lacks a target or an item is skipped. */
final class ActionGenerator {
    private static final int EMOTE_COUNT = 16;
    private static final int MAX_PUSH_COMPONENT = 60;
    private static final List<String> CHAT_TEXTS = List.of(
            "hi", "what a show", "over here, left of the stage", "does anyone want to trade?", "最高! 🎉", "encore!");

    private final TargetSelector targets;
    private final long avatarId;
    private final boolean inGroup;
    private final RandomGenerator random;
    private ActionRates rates = ActionRates.NONE;
    private long nextActionTick = Ticks.NEVER;

    ActionGenerator(TargetSelector targets, Identity identity, RandomGenerator random) {
        this.targets = targets;
        this.avatarId = identity.avatarId();
        this.inGroup = identity.party().groupId() != 0;
        this.random = random;
    }

    /** Returns a random item of the client's avatar, or 0 if it has none. */
    static long drawItem(ThrongClient client, RandomGenerator random) {
        AvatarState state = client.getState();
        List<Long> itemIds = state == null ? List.of() : state.itemIds();
        return itemIds.isEmpty() ? 0 : itemIds.get(random.nextInt(itemIds.size()));
    }

    @Nullable
    Action pollAction(long tick, ActionRates currentRates, ThrongClient client) {
        if (!rates.equals(currentRates)) {
            rates = currentRates;
            nextActionTick = Ticks.drawNextEvent(tick, rates.getTotal() / 60, random);
        }
        if (tick < nextActionTick) {
            return null;
        }
        nextActionTick = Ticks.drawNextEvent(nextActionTick, rates.getTotal() / 60, random);
        var kinds = new WeightedSampler(
                rates.chat(), rates.emote(), rates.trade(), rates.push(), rates.pickup(), rates.drop());
        return switch (kinds.drawIndex(random)) {
            case 0 ->
                new Action.Chat(inGroup && random.nextBoolean(), CHAT_TEXTS.get(random.nextInt(CHAT_TEXTS.size())));
            case 1 -> new Action.Emote(random.nextInt(EMOTE_COUNT));
            case 2 -> drawOffer(client);
            case 3 -> drawPush(client);
            case 4 -> drawPickup(client);
            default -> drawDrop(client);
        };
    }

    private @Nullable Action drawOffer(ThrongClient client) {
        long targetId = targets.drawAvatar(client, avatarId, Limits.TRADE_REACH, random);
        long itemId = drawItem(client, random);
        return targetId == 0 || itemId == 0 ? null : new Action.OfferTrade(targetId, itemId, 0);
    }

    private @Nullable Action drawPush(ThrongClient client) {
        long targetId = targets.drawAvatar(client, avatarId, Limits.PUSH_REACH, random);
        return targetId == 0 ? null : new Action.Push(targetId, drawPushComponent(), drawPushComponent());
    }

    private int drawPushComponent() {
        return random.nextInt(-MAX_PUSH_COMPONENT, MAX_PUSH_COMPONENT + 1);
    }

    private @Nullable Action drawPickup(ThrongClient client) {
        long objectId = targets.findObject(client, avatarId);
        return objectId == 0 ? null : new Action.Pickup(objectId);
    }

    private @Nullable Action drawDrop(ThrongClient client) {
        long itemId = drawItem(client, random);
        return itemId == 0 ? null : new Action.Drop(itemId);
    }
}
