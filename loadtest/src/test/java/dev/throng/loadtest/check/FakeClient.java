package dev.throng.loadtest.check;

import dev.throng.loadtest.check.FakeEntity.Version;
import dev.throng.loadtest.history.BotRecorder;
import dev.throng.loadtest.history.ClientView;
import dev.throng.protocol.client.CrowdSummary;
import dev.throng.protocol.client.EntityView;
import dev.throng.protocol.client.Tier;
import dev.throng.protocol.game.AvatarState;
import dev.throng.protocol.game.EntityEvent;
import dev.throng.protocol.game.Ids;
import dev.throng.protocol.game.Position;
import dev.throng.protocol.game.Roster;
import dev.throng.protocol.game.Trade;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/** Turns versions into the callbacks that the client library makes. */
final class FakeClient implements ClientView {
    final BotRecorder recorder;
    final Map<Long, FakeEntity> entities = new HashMap<>();
    /** The trades that the state of a login or reset lists. */
    List<Trade> openTrades = List.of();

    private final long avatarId;
    private final int gatewayId;
    private final List<Long> itemIds = new ArrayList<>();
    private Version own;
    private Roster roster;

    FakeClient(long avatarId, int gatewayId, BotRecorder recorder) {
        this.gatewayId = gatewayId;
        this.avatarId = avatarId;
        this.recorder = recorder;
        recorder.setView(this);
        IntStream.range(0, Ids.STARTER_ITEM_COUNT).forEach(index -> itemIds.add(Ids.getStarterItemId(avatarId, index)));
    }

    @Override
    public EntityView findEntity(long entityId) {
        return entities.get(entityId);
    }

    @Override
    public void forEachEntity(Consumer<EntityView> visitor) {
        entities.values().forEach(visitor);
    }

    Version getOwnVersion() {
        return own;
    }

    /** Logs in at the origin as a member of {@code party}. */
    void logInAsMember(Roster party) {
        roster = party;
        logIn(new Version(avatarId, 1, 1, SyntheticRun.ORIGIN, SyntheticRun.ORIGIN, party.groupId(), 0, 0, List.of()));
    }

    void logIn(Version version) {
        own = version;
        recorder.onLoggedIn(getState());
        recorder.onGatewayChange(gatewayId);
        receive(version, Tier.FIRST);
    }

    void receive(Version version, Tier tier) {
        FakeEntity entity = entities.get(version.id());
        if (tier == null) {
            if (entity != null) {
                recorder.onLeave(entities.remove(version.id()));
            }
        } else if (entity == null) {
            entity = new FakeEntity(version, tier);
            entities.put(version.id(), entity);
            recorder.onEnter(entity);
        } else {
            entity.value = version;
            if (entity.tier == tier
                    && version.id() != avatarId
                    && version.events().isEmpty()) {
                recorder.onUpdates(entity);
            } else if (entity.tier == tier) {
                recorder.onUpdate(entity, version.events());
            } else {
                entity.tier = tier;
                recorder.onTierChange(entity);
            }
        }
        if (version.id() == avatarId) {
            own = version;
            recorder.onAcknowledged(entity, version.lastInputSequence());
            version.events().forEach(this::applyEvent);
        }
        recorder.onBytesReceived(10);
        recorder.onFrameEnd();
    }

    void receiveSummary(int total) {
        recorder.onCrowdSummary(new CrowdSummary(own.x() - 60_000, own.y() - 60_000, 120_000, 1, new int[] {total}));
        recorder.onFrameEnd();
    }

    void setStale(long entityId, boolean stale) {
        entities.get(entityId).stale = stale;
        recorder.onStaleChange(entities.get(entityId));
    }

    void reset() {
        entities.clear();
        recorder.onViewReset();
        recorder.onStateReset(getState());
        receive(own, Tier.FIRST);
    }

    void audit() {
        recorder.audit(getState());
    }

    private AvatarState getState() {
        return new AvatarState(
                avatarId,
                own.version(),
                own.lastInputSequence(),
                new Position(own.x(), own.y(), 0),
                0,
                roster == null ? SyntheticRun.getRoster(avatarId) : roster,
                List.copyOf(itemIds),
                openTrades,
                List.of(),
                new byte[0]);
    }

    private void applyEvent(EntityEvent event) {
        switch (event) {
            case EntityEvent.ItemAdded added -> itemIds.add(added.itemId());
            case EntityEvent.ItemRemoved removed -> itemIds.remove(removed.itemId());
            case EntityEvent.ActionResult result -> recorder.onActionResult(result.sequence(), result.status());
            default -> {}
        }
    }
}
