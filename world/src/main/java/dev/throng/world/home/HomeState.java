package dev.throng.world.home;

import dev.throng.protocol.codec.ByteReader;
import dev.throng.protocol.codec.ByteWriter;
import dev.throng.protocol.codec.RecordCodec;
import dev.throng.protocol.game.Position;
import dev.throng.protocol.game.Roster;
import dev.throng.protocol.node.ShardIds;
import dev.throng.replication.ShardDefinition;
import dev.throng.rules.GameRules;
import dev.throng.world.entity.Actions;
import dev.throng.world.entity.Avatar;
import dev.throng.world.entity.Entity;
import dev.throng.world.entity.EntityMessage;
import dev.throng.world.entity.Interactions;
import dev.throng.world.shard.ChannelMessage;
import dev.throng.world.shard.Command;
import dev.throng.world.shard.Entry;
import dev.throng.world.shard.Outbox;
import dev.throng.world.shard.ShardState;
import dev.throng.world.shard.WorldMetrics;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.agrona.collections.Long2LongHashMap;
import org.agrona.collections.Long2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/**
 * The replicated state of a home shard: its offline avatars, the latest known owner of its online ones, its groups, and
 * its granted items. Login is a handoff from here and logout a handoff back, so two logins cannot make two avatars.
 */
public final class HomeState implements ShardState {
    /** {@code parked} messages have followed a newer epoch than this one, and wait until it is reported. */
    record Location(long avatarId, int regionId, long ownershipEpoch, List<ChannelMessage.ToEntity> parked) {}

    private static final RecordCodec<Location> LOCATION_CODEC = RecordCodec.of(Location.class);
    private static final RecordCodec<ShardDefinition> DEFINITION_CODEC = RecordCodec.of(ShardDefinition.class);

    private final Outbox outbox;
    private final GameRules rules;
    private final WorldMetrics metrics;
    private final Interactions interactions;
    private final Groups groups;
    private final GroupVerdicts verdicts = new GroupVerdicts();
    private final Long2ObjectHashMap<Avatar> offlineAvatars = new Long2ObjectHashMap<>();
    private final Long2ObjectHashMap<Location> locations = new Long2ObjectHashMap<>();
    private final Long2LongHashMap granteeByItemId = new Long2LongHashMap(0);

    /** The newest shard defined for each node. Only the first home shard has any. */
    private final Map<Integer, ShardDefinition> definitionByNodeId = new TreeMap<>();

    public HomeState(Outbox outbox, GameRules rules, WorldMetrics metrics) {
        this.outbox = outbox;
        this.rules = rules;
        this.metrics = metrics;
        this.interactions = new Interactions(outbox);
        this.groups = new Groups(outbox);
    }

    @Override
    public void applyMessage(int sourceShardId, ChannelMessage message) {
        switch (message) {
            case ChannelMessage.Handoff handoff -> logOut((Avatar) Entity.read(new ByteReader(handoff.entity())));
            case ChannelMessage.Installed installed -> {
                Location location = locations.get(installed.avatarId());
                if (location != null && installed.ownershipEpoch() > location.ownershipEpoch) {
                    locations.put(
                            installed.avatarId(),
                            new Location(installed.avatarId(), sourceShardId, installed.ownershipEpoch(), List.of()));
                    location.parked.forEach(this::route);
                }
            }
            case ChannelMessage.ToEntity routed -> route(routed);
            case ChannelMessage.ToGroup toGroup -> groups.apply(toGroup.message());
            case ChannelMessage.ObjectRemoved _,
                    ChannelMessage.AssignArea _,
                    ChannelMessage.RecallArea _,
                    ChannelMessage.ReturnArea _ ->
                throw new IllegalStateException("homeShardId=%d received message=%s".formatted(getShardId(), message));
        }
    }

    @Override
    public void finishEntry(Entry entry) {
        for (Command command : entry.commands()) {
            switch ((Command.ForHome) command) {
                case Command.LogIn login -> logIn(login);
                case Command.AdmitGroup admit -> {
                    groups.createParty(admit.roster());
                    verdicts.admit(admit.roster().groupId());
                }
                case Command.RefuseGroup refuse -> verdicts.refuse(refuse);
                case Command.ForgetVerdict forget -> verdicts.forget(forget.groupId());
                case Command.GrantItem grant -> grantItem(grant);
                case Command.DefineShard define ->
                    definitionByNodeId.merge(
                            ShardIds.getPreferredNodeId(define.definition().shardId()),
                            define.definition(),
                            (known, defined) -> defined.shardId() > known.shardId() ? defined : known);
            }
        }
    }

    @Override
    public long computeHash() {
        return Objects.hash(offlineAvatars.size(), locations.size(), groups.size(), granteeByItemId.size());
    }

    @Override
    public List<byte[]> write(ByteWriter writer) {
        writer.writeVarint(offlineAvatars.size());
        offlineAvatars.values().forEach(avatar -> avatar.write(writer));
        writer.writeVarint(locations.size());
        locations.values().forEach(location -> LOCATION_CODEC.write(writer, location));
        writer.writeVarint(granteeByItemId.size());
        granteeByItemId.forEachLong((itemId, avatarId) -> {
            writer.writeVarint(itemId);
            writer.writeVarint(avatarId);
        });
        writer.writeVarint(definitionByNodeId.size());
        definitionByNodeId.values().forEach(definition -> DEFINITION_CODEC.write(writer, definition));
        groups.write(writer);
        verdicts.write(writer);
        return List.of();
    }

    @Override
    public void read(ByteReader reader, List<byte[]> chunks) {
        offlineAvatars.clear();
        for (int remaining = reader.readLength(); remaining > 0; remaining--) {
            var avatar = (Avatar) Entity.read(reader);
            offlineAvatars.put(avatar.id(), avatar);
        }
        locations.clear();
        for (int remaining = reader.readLength(); remaining > 0; remaining--) {
            Location location = LOCATION_CODEC.read(reader);
            locations.put(location.avatarId, location);
        }
        granteeByItemId.clear();
        for (int remaining = reader.readLength(); remaining > 0; remaining--) {
            granteeByItemId.put(reader.readVarint(), reader.readVarint());
        }
        definitionByNodeId.clear();
        for (int remaining = reader.readLength(); remaining > 0; remaining--) {
            ShardDefinition definition = DEFINITION_CODEC.read(reader);
            definitionByNodeId.put(ShardIds.getPreferredNodeId(definition.shardId()), definition);
        }
        groups.read(reader);
        verdicts.read(reader);
    }

    int getShardId() {
        return outbox.getShardId();
    }

    GroupVerdicts getVerdicts() {
        return verdicts;
    }

    Groups getGroups() {
        return groups;
    }

    @Nullable
    Location findLocation(long avatarId) {
        return locations.get(avatarId);
    }

    /** Returns the group of an offline avatar, or {@link Roster#NONE}. */
    Roster getStoredRoster(long avatarId) {
        Avatar avatar = offlineAvatars.get(avatarId);
        return avatar == null ? Roster.NONE : avatar.getRoster();
    }

    /** Returns where an offline avatar logged out, or null if it has never been online. */
    @Nullable
    Position findSavedPosition(long avatarId) {
        Avatar avatar = offlineAvatars.get(avatarId);
        return avatar == null || avatar.ownershipEpoch() == 0 ? null : new Position(avatar.x(), avatar.y(), avatar.z());
    }

    /** Returns whether the avatar is offline and {@code sessionId} is one of its ended sessions. */
    boolean isEndedSession(long avatarId, long sessionId) {
        Avatar avatar = offlineAvatars.get(avatarId);
        return avatar != null && avatar.isEndedSession(sessionId);
    }

    /** Returns the avatar that was granted the item, or 0. */
    long findGrantee(long itemId) {
        return granteeByItemId.get(itemId);
    }

    @Nullable
    ShardDefinition findNewestDefinition(int nodeId) {
        return definitionByNodeId.get(nodeId);
    }

    private void logIn(Command.LogIn login) {
        if (locations.containsKey(login.avatarId())) {
            return;
        }
        Avatar avatar = getOrCreateAvatar(login.avatarId());
        offlineAvatars.remove(login.avatarId());
        avatar.spawn(login.spawn(), login.performer());
        interactions.getMemberships().adoptAtLogin(avatar, login.roster());
        interactions.getMemberships().reportPresence(avatar, true);
        outbox.send(login.regionId(), new ChannelMessage.Handoff(0, login.seatKey(), avatar.encodeForHandoff()));
        locations.put(avatar.id(), new Location(avatar.id(), login.regionId(), avatar.ownershipEpoch() + 1, List.of()));
    }

    private void logOut(Avatar avatar) {
        Location location = locations.remove(avatar.id());
        if (location == null || location.ownershipEpoch >= avatar.ownershipEpoch()) {
            throw new IllegalStateException("avatarId=%d returned with ownershipEpoch=%d to location=%s"
                    .formatted(avatar.id(), avatar.ownershipEpoch(), location));
        }
        offlineAvatars.put(avatar.id(), avatar);
        interactions.getMemberships().reportPresence(avatar, false);
        location.parked.forEach(this::route);
    }

    private void route(ChannelMessage.ToEntity routed) {
        Location location = locations.get(routed.entityId());
        if (location == null) {
            boolean creates = routed.message() instanceof EntityMessage.ItemGrant;
            Avatar avatar = creates ? getOrCreateAvatar(routed.entityId()) : offlineAvatars.get(routed.entityId());
            interactions.receive(avatar, routed.message(), routed.replyHint());
        } else if (location.ownershipEpoch > routed.followedEpoch()) {
            outbox.send(location.regionId, routed.follow(location.ownershipEpoch));
        } else {
            List<ChannelMessage.ToEntity> parked = new ArrayList<>(location.parked);
            parked.add(routed);
            locations.put(
                    location.avatarId,
                    new Location(location.avatarId, location.regionId, location.ownershipEpoch, parked));
            metrics.increment("messagesParked");
        }
    }

    private void grantItem(Command.GrantItem grant) {
        if (!granteeByItemId.containsKey(grant.itemId())) {
            granteeByItemId.put(grant.itemId(), grant.avatarId());
            outbox.sendToEntity(grant.avatarId(), 0, new EntityMessage.ItemGrant(grant.itemId()));
        }
    }

    private Avatar getOrCreateAvatar(long avatarId) {
        return offlineAvatars.computeIfAbsent(
                avatarId, (long id) -> Avatar.create(id, Actions.createCustomState(rules, id)));
    }
}
