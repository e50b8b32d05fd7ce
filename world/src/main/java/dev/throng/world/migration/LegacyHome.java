package dev.throng.world.migration;

import dev.throng.protocol.codec.ByteReader;
import dev.throng.protocol.codec.ByteWriter;
import dev.throng.protocol.game.Position;
import dev.throng.protocol.game.Roster;
import dev.throng.protocol.node.ClusterDefinition;
import dev.throng.protocol.node.ShardIds;
import dev.throng.replication.ShardDefinition;
import dev.throng.replication.storage.BlobStore;
import dev.throng.world.entity.RulesCall;
import dev.throng.world.home.HashedTable;
import dev.throng.world.home.HomeState;
import dev.throng.world.home.HomeTables;
import dev.throng.world.shard.Snapshots;
import dev.throng.world.shard.StateHash;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** A home shard in formats 2 to 5. */
final class LegacyHome implements LegacyState {
    record Location(long avatarId, int regionId, long ownershipEpoch, List<LegacyChannelMessage.ToEntity> parked) {}

    private final LegacyOutbox outbox;
    private final LegacyRules rules;
    private final LegacyInteractions interactions;
    private final LegacyGroups groups;
    private final LegacyGroupVerdicts verdicts = new LegacyGroupVerdicts();
    private final LegacyGrants grants;
    private final HashedTable<LegacyAvatar> offlineAvatars;
    private final HashedTable<Location> locations = HashedTable.of(Location.class, Location::avatarId);
    private final HashedTable<ShardDefinition> definitionByNodeId =
            HashedTable.of(ShardDefinition.class, definition -> ShardIds.getOriginNodeId(definition.shardId()));
    private final LegacyHomeSplit split;
    private final HomeTables tables;

    /** The offline avatars that the current entry has offered grants. They are not in their table until {@link #storeGrantees}. */
    private final Map<Long, LegacyAvatar> grantees = new LinkedHashMap<>();

    LegacyHome(ClusterDefinition cluster, LegacyOutbox outbox, LegacyRules rules, BlobStore avatarStore) {
        this.outbox = outbox;
        this.rules = rules;
        this.interactions = new LegacyInteractions(outbox);
        this.groups = new LegacyGroups(outbox);
        this.grants = new LegacyGrants(outbox);
        this.offlineAvatars = new HashedTable<>(
                LegacyAvatar.class, avatarStore, LegacyAvatar::id, (writer, avatar) -> avatar.write(writer), reader ->
                        (LegacyAvatar) LegacyEntity.read(reader));
        List<HashedTable<?>> partitionedTables = List.of(
                offlineAvatars,
                locations,
                grants.getTable(),
                groups.getGroupTable(),
                groups.getPartyTable(),
                verdicts.getTable());
        this.split = new LegacyHomeSplit(cluster, outbox, partitionedTables);
        this.tables = new HomeTables(partitionedTables, definitionByNodeId, split.getChangedRowTable());
    }

    @Override
    public boolean tryApplyMessage(int sourceShardId, LegacyChannelMessage message) {
        if (message instanceof LegacyChannelMessage.Addressed addressed && !ownsId(addressed.getSubjectId())) {
            return false;
        }
        switch (message) {
            case LegacyChannelMessage.Handoff handoff ->
                logOut((LegacyAvatar) LegacyEntity.read(new ByteReader(handoff.entity())));
            case LegacyChannelMessage.Installed installed -> {
                Location location = locations.get(installed.avatarId());
                if (location != null && installed.ownershipEpoch() > location.ownershipEpoch) {
                    locations.put(
                            new Location(installed.avatarId(), sourceShardId, installed.ownershipEpoch(), List.of()));
                    location.parked.forEach(this::route);
                }
            }
            case LegacyChannelMessage.ToEntity routed -> route(routed);
            case LegacyChannelMessage.ToGroup toGroup -> applyGroupMessage(sourceShardId, toGroup.message());
            case LegacyChannelMessage.GrantOutcome outcome -> grants.applyOutcome(outcome);
            case LegacyChannelMessage.ForChildHome fromParent -> {
                storeGrantees();
                split.applyMessage(fromParent);
            }
            default ->
                throw new IllegalStateException(
                        "homeShardId=%d received message=%s".formatted(outbox.getShardId(), message));
        }
        return true;
    }

    @Override
    public void finishEntry(LegacyEntry entry) {
        storeGrantees();
        groups.publishRosters();
        for (LegacyCommand command : entry.commands()) {
            if (!isFenced(command)) {
                applyCommand((LegacyCommand.ForHome) command);
            }
        }
        split.finishEntry();
        tables.listAll().forEach(HashedTable::flushChanges);
    }

    @Override
    public long computeHash(int formatVersion) {
        if (formatVersion == 2) {
            return Objects.hash(
                    offlineAvatars.size(),
                    locations.size(),
                    groups.size(),
                    grants.getTable().size());
        }
        long hash = new StateHash().hashEncoding(split::write);
        for (HashedTable<?> table : tables.listAll()) {
            hash = hash * 31 + table.getHash();
        }
        return hash;
    }

    @Override
    public List<byte[]> write(ByteWriter writer) {
        List<BlobStore.Blob> chunks = new ArrayList<>();
        split.write(writer);
        tables.listAll().forEach(table -> table.write(writer, chunks));
        return Snapshots.createLazyList(chunks);
    }

    @Override
    public void read(ByteReader reader, int formatVersion, List<byte[]> chunks) {
        if (formatVersion == 2) {
            List.of(
                            offlineAvatars,
                            locations,
                            grants.getTable(),
                            definitionByNodeId,
                            groups.getGroupTable(),
                            verdicts.getTable())
                    .forEach(table -> readFormat2Table(reader, table));
        } else {
            split.read(reader);
            Iterator<byte[]> remainingChunks = chunks.iterator();
            tables.listAll().forEach(table -> table.read(reader, remainingChunks));
        }
        tables.listAll().forEach(HashedTable::flushChanges);
    }

    HomeTables getTables() {
        return tables;
    }

    /** Formats 4 and 5 upgraded a party of an earlier format when it was first used. This upgrades the remaining ones. */
    void upgradeParties() {
        groups.getGroupTable().listKeys().stream().filter(this::ownsId).forEach(groups::upgradeParty);
    }

    /** Call it once the tables of {@code home} have their rows. */
    void convertSplit(HomeState home) {
        var writer = new ByteWriter();
        split.write(writer);
        home.importSplit(new ByteReader(writer.toByteArray()));
    }

    private static <V> void readFormat2Table(ByteReader reader, HashedTable<V> table) {
        int valueCount = reader.readLength();
        table.ensureCapacity(valueCount);
        for (int index = 0; index < valueCount; index++) {
            table.put(table.readValue(reader));
        }
    }

    private boolean ownsId(long id) {
        return split.getRange().contains(id);
    }

    private boolean isFenced(LegacyCommand command) {
        return switch (command) {
            case LegacyCommand.InitializeCustomState initialize -> !ownsId(initialize.avatarId());
            case LegacyCommand.LogIn login -> !ownsId(login.identity().avatarId());
            case LegacyCommand.RestoreSession restore -> !ownsId(restore.avatarId());
            case LegacyCommand.UpdateParty update -> !ownsId(update.claim().groupId());
            case LegacyCommand.UpgradeParty upgrade -> !ownsId(upgrade.groupId());
            case LegacyCommand.AdmitGroup admit -> !ownsId(admit.roster().groupId());
            case LegacyCommand.RefuseGroup refuse -> !ownsId(refuse.groupId());
            case LegacyCommand.ForgetVerdict forget -> !ownsId(forget.groupId());
            case LegacyCommand.GrantItem grant -> !ownsId(grant.itemId());
            case LegacyCommand.StartGrant start -> !ownsId(start.itemId());
            default -> false;
        };
    }

    private void applyCommand(LegacyCommand.ForHome command) {
        LegacyMemberships memberships = interactions.getMemberships();
        switch (command) {
            case LegacyCommand.InitializeCustomState initialize -> initializeCustomState(initialize);
            case LegacyCommand.LogIn login ->
                logIn(
                        login.identity().avatarId(),
                        login.spawn(),
                        login.regionId(),
                        login.reservationKey(),
                        avatar -> memberships.applyToken(avatar, login.identity(), login.roster()));
            case LegacyCommand.Format2LogIn login ->
                logIn(
                        login.avatarId(),
                        login.spawn(),
                        login.regionId(),
                        login.reservationKey(),
                        avatar -> memberships.applyFormat2Token(avatar, login.performer(), login.roster()));
            case LegacyCommand.RestoreSession restore -> restoreSession(restore);
            case LegacyCommand.UpdateParty update ->
                changeGroup(update.claim().groupId(), () -> groups.updateParty(update.claim()));
            case LegacyCommand.UpgradeParty upgrade -> groups.upgradeParty(upgrade.groupId());
            case LegacyCommand.AdmitGroup admit -> admitGroup(admit.roster());
            case LegacyCommand.RefuseGroup refuse ->
                verdicts.refuse(
                        refuse, groups.listUnadmittedIds(refuse.groupId()).contains(refuse.avatarId()));
            case LegacyCommand.ForgetVerdict forget -> verdicts.forget(forget.groupId());
            case LegacyCommand.GrantItem grant -> grants.grantWithoutLimit(grant);
            case LegacyCommand.StartGrant start -> grants.startGrant(start);
            case LegacyCommand.DefineShard(ShardDefinition definition) -> {
                ShardDefinition known = definitionByNodeId.get(ShardIds.getOriginNodeId(definition.shardId()));
                if (known == null || definition.shardId() > known.shardId()) {
                    definitionByNodeId.put(definition);
                }
            }
            case LegacyCommand.Redirect redirect -> split.applyRedirect(redirect);
            case LegacyCommand.ForSplit step -> split.applyCommand(step);
        }
    }

    private boolean isActive(long groupId) {
        return groups.hasOnlineMember(groupId) || verdicts.isAdmitted(groupId);
    }

    private void applyGroupMessage(int sourceShardId, LegacyGroupMessage message) {
        long groupId = message.groupId();
        boolean wasActive = isActive(groupId);
        changeGroup(groupId, () -> {
            groups.apply(message);
            if (!wasActive && !ShardIds.isHome(sourceShardId) && groups.hasOnlineMember(groupId)) {
                groups.revokeAdmissions(groupId);
            }
        });
    }

    private void admitGroup(Roster entrants) {
        long groupId = entrants.groupId();
        groups.createFormat3Party(entrants);
        if (!isActive(groupId)) {
            groups.revokeAdmissions(groupId);
        }
        groups.removeUnadmittedIds(groupId, entrants.memberIds());
        verdicts.admit(groupId);
    }

    private void changeGroup(long groupId, Runnable change) {
        boolean wasOnline = groups.hasOnlineMember(groupId);
        change.run();
        if (wasOnline
                && outbox.getEntryFormatVersion() >= 4
                && !groups.hasOnlineMember(groupId)
                && verdicts.isAdmitted(groupId)) {
            verdicts.forget(groupId);
        }
    }

    private void initializeCustomState(LegacyCommand.InitializeCustomState command) {
        LegacyAvatar stored = offlineAvatars.get(command.avatarId());
        if (stored == null
                ? locations.get(command.avatarId()) == null
                : stored.ownershipEpoch == 0 && stored.customState().length == 0) {
            LegacyAvatar avatar = removeOrCreateAvatar(command.avatarId());
            avatar.setCustomState(command.outcome().state());
            offlineAvatars.put(avatar);
        }
    }

    private void logIn(
            long avatarId, Position spawn, int regionId, long reservationKey, Consumer<LegacyAvatar> tokenApplier) {
        if (locations.get(avatarId) == null) {
            LegacyAvatar avatar = removeOrCreateAvatar(avatarId);
            avatar.spawn(spawn);
            tokenApplier.accept(avatar);
            interactions.getMemberships().reportPresence(avatar, true);
            outbox.send(regionId, new LegacyChannelMessage.Handoff(0, reservationKey, avatar.encodeForHandoff()));
            locations.put(new Location(avatarId, regionId, avatar.ownershipEpoch + 1, List.of()));
        }
    }

    private void restoreSession(LegacyCommand.RestoreSession restore) {
        LegacyAvatar stored = offlineAvatars.get(restore.avatarId());
        if (stored != null && stored.isExpiredSession(restore.sessionId())) {
            logIn(
                    stored.id,
                    new Position(stored.x(), stored.y(), stored.z),
                    restore.regionId(),
                    stored.id,
                    avatar -> avatar.restoreSession(restore.sessionId()));
        }
    }

    private void logOut(LegacyAvatar avatar) {
        if (outbox.getEntryFormatVersion() >= 5) {
            avatar.notes.clear();
        }
        Location location = locations.remove(avatar.id);
        if (location == null || location.ownershipEpoch >= avatar.ownershipEpoch) {
            throw new IllegalStateException("avatarId=%d returned with ownershipEpoch=%d to location=%s"
                    .formatted(avatar.id, avatar.ownershipEpoch, location));
        }
        offlineAvatars.put(avatar);
        interactions.getMemberships().reportPresence(avatar, false);
        location.parked.forEach(this::route);
    }

    private void route(LegacyChannelMessage.ToEntity routed) {
        Location location = locations.get(routed.entityId());
        if (location == null) {
            deliverOffline(routed.entityId(), routed.message(), routed.replyHint());
        } else if (location.ownershipEpoch > routed.followedEpoch()) {
            outbox.send(location.regionId, routed.follow(location.ownershipEpoch));
        } else {
            locations.put(new Location(
                    location.avatarId,
                    location.regionId,
                    location.ownershipEpoch,
                    Stream.concat(location.parked.stream(), Stream.of(routed)).toList()));
        }
    }

    private void deliverOffline(long avatarId, LegacyEntityMessage message, int replyHint) {
        if (message instanceof LegacyEntityMessage.GrantOffer) {
            interactions.receive(grantees.computeIfAbsent(avatarId, this::removeOrCreateAvatar), message, replyHint);
        } else if (outbox.getEntryFormatVersion() >= 5 && LegacyInteractions.isOnlyForOnlineEntity(message)) {
            interactions.receive(null, message, replyHint);
        } else {
            storeGrantees();
            LegacyAvatar avatar = message instanceof LegacyEntityMessage.ItemGrant
                    ? removeOrCreateAvatar(avatarId)
                    : offlineAvatars.remove(avatarId);
            interactions.receive(avatar, message, replyHint);
            if (avatar != null) {
                offlineAvatars.put(avatar);
            }
        }
    }

    private void storeGrantees() {
        grantees.values().forEach(offlineAvatars::put);
        grantees.clear();
    }

    private LegacyAvatar removeOrCreateAvatar(long avatarId) {
        LegacyAvatar avatar = offlineAvatars.remove(avatarId);
        return avatar != null
                ? avatar
                : LegacyAvatar.create(
                        avatarId,
                        rules.invokeRules(new RulesCall.CreateState(avatarId)).state());
    }
}
