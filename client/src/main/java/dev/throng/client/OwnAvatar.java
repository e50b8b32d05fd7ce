package dev.throng.client;

import dev.throng.protocol.client.EntityView;
import dev.throng.protocol.game.ActionStatus;
import dev.throng.protocol.game.AvatarState;
import dev.throng.protocol.game.EntityEvent;
import dev.throng.protocol.game.Limits;
import dev.throng.protocol.game.Position;
import dev.throng.protocol.game.Roster;
import dev.throng.protocol.game.Trade;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The own avatar's state, kept current from its versions and their private events. */
final class OwnAvatar {
    private final long avatarId;
    private final List<Long> itemIds;
    private final List<Trade> openTrades;
    private final ArrayDeque<EntityEvent.ActionResult> recentResults;
    private long version;
    private long lastInputSequence;
    private int regionId;
    private int x;
    private int y;
    private int z;
    private int heading;
    private Roster roster;
    private byte[] customState;
    private List<String> roles;
    private List<Long> blockedIds;
    private boolean muted;
    private @Nullable AvatarState snapshot;

    OwnAvatar(AvatarState state) {
        avatarId = state.avatarId();
        itemIds = new ArrayList<>(state.itemIds());
        openTrades = new ArrayList<>(state.openTrades());
        recentResults = new ArrayDeque<>(state.recentResults());
        version = state.version();
        lastInputSequence = state.lastInputSequence();
        x = state.position().x();
        y = state.position().y();
        z = state.position().z();
        heading = state.heading();
        roster = state.roster();
        customState = state.customState();
        roles = state.roles();
        blockedIds = state.blockedIds();
        muted = state.muted();
        snapshot = state;
    }

    long getVersion() {
        return version;
    }

    /** Returns the region of the latest version, or 0 before the first frame. */
    int getRegionId() {
        return regionId;
    }

    AvatarState getState() {
        if (snapshot == null) {
            snapshot = new AvatarState(
                    avatarId,
                    version,
                    lastInputSequence,
                    new Position(x, y, z),
                    heading,
                    roster,
                    List.copyOf(itemIds),
                    List.copyOf(openTrades),
                    List.copyOf(recentResults),
                    customState,
                    roles,
                    blockedIds,
                    muted);
        }
        return snapshot;
    }

    void applyVersion(EntityView entity, List<EntityEvent> events) {
        regionId = entity.regionId();
        if (entity.version() > version) {
            snapshot = null;
            version = entity.version();
            x = entity.x();
            y = entity.y();
            z = entity.z();
            heading = entity.heading();
            for (int index = 0; index < events.size(); index++) {
                applyEvent(events.get(index));
            }
        }
    }

    void setLastInputSequence(long sequence) {
        if (sequence > lastInputSequence) {
            snapshot = null;
            lastInputSequence = sequence;
        }
    }

    private void applyEvent(EntityEvent event) {
        switch (event) {
            case EntityEvent.ItemAdded added -> itemIds.add(added.itemId());
            case EntityEvent.ItemRemoved removed -> itemIds.remove(Long.valueOf(removed.itemId()));
            case EntityEvent.TradeOpened opened -> openTrades.add(opened.trade());
            case EntityEvent.TradeClosed closed ->
                openTrades.removeIf(trade ->
                        trade.offererId() == closed.offererId() && trade.offerSequence() == closed.offerSequence());
            case EntityEvent.GroupChanged changed -> roster = changed.roster();
            case EntityEvent.MuteChanged changed -> muted = changed.muted();
            case EntityEvent.BlockChanged(long otherId, boolean blocked) ->
                blockedIds = Stream.concat(
                                blockedIds.stream().filter(id -> id != otherId),
                                blocked ? Stream.of(otherId) : Stream.empty())
                        .toList();
            case EntityEvent.RolesChanged changed -> roles = changed.roles();
            case EntityEvent.CustomStateChanged changed -> customState = changed.state();
            case EntityEvent.ActionResult result
            when result.status() != ActionStatus.PENDING -> {
                recentResults.add(result);
                if (recentResults.size() > Limits.MAX_UNRESOLVED_ACTIONS) {
                    recentResults.remove();
                }
            }
            default -> {}
        }
    }
}
