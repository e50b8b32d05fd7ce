package dev.throng.world.home;

import dev.throng.protocol.codec.ByteReader;
import dev.throng.protocol.codec.ByteWriter;
import dev.throng.protocol.game.ActionStatus;
import dev.throng.protocol.game.AvatarState;
import dev.throng.protocol.game.Identity;
import dev.throng.protocol.game.Ids;
import dev.throng.protocol.game.Position;
import dev.throng.protocol.game.Roster;
import dev.throng.protocol.node.ClusterDefinition;
import dev.throng.protocol.node.GatewayRequest;
import dev.throng.protocol.node.HomeRange;
import dev.throng.protocol.node.ShardIds;
import dev.throng.protocol.node.WorldNotice;
import dev.throng.protocol.settings.VersionedSettings;
import dev.throng.replication.ShardDefinition;
import dev.throng.replication.storage.BlobStore;
import dev.throng.world.admin.AvatarCall;
import dev.throng.world.admin.AvatarReport;
import dev.throng.world.admin.ObjectCommand;
import dev.throng.world.entity.Avatar;
import dev.throng.world.entity.Entity;
import dev.throng.world.entity.EntityMessage;
import dev.throng.world.entity.GroupMessage;
import dev.throng.world.entity.Interactions;
import dev.throng.world.entity.Memberships;
import dev.throng.world.entity.ObjectReplies;
import dev.throng.world.entity.OutcomeListener;
import dev.throng.world.entity.Permissions;
import dev.throng.world.entity.RulesCall;
import dev.throng.world.entity.SharedObject;
import dev.throng.world.feed.FeedEvent;
import dev.throng.world.shard.ChannelMessage;
import dev.throng.world.shard.Command;
import dev.throng.world.shard.Entry;
import dev.throng.world.shard.Outbox;
import dev.throng.world.shard.ShardState;
import dev.throng.world.shard.Snapshots;
import dev.throng.world.shard.StateHash;
import dev.throng.world.shard.WorldMessage;
import dev.throng.world.shard.WorldMetrics;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The replicated state of a home shard: its offline avatars, the latest known owner of its online ones, its groups, and
 * its granted items. Login is a handoff from here and logout a handoff back, so two logins cannot make two avatars.
 */
public final class HomeState implements ShardState {
    /** {@code parked} messages have followed a newer epoch than this one, and wait until it is reported. */
    record Location(long avatarId, int regionId, long ownershipEpoch, List<ChannelMessage.ToEntity> parked) {
        /** A removed shared object keeps such a row, so that its identifier never has a second history. */
        static Location ofRemovedObject(long objectId) {
            return new Location(objectId, 0, Long.MAX_VALUE, List.of());
        }
    }

    private final Outbox outbox;
    private final WorldMetrics metrics;
    private final Interactions interactions;
    private final GroupStreams streams = new GroupStreams();
    private final Groups groups;
    private final GroupVerdicts verdicts = new GroupVerdicts();
    private final ActiveGroups activeGroups;
    private final HashedTable<Avatar> offlineAvatars;
    private final HashedTable<Location> locations = HashedTable.of(Location.class, Location::avatarId);
    private final Grants grants;

    /** The newest shard defined for each node. Only the first home shard has any. */
    private final HashedTable<ShardDefinition> definitionByNodeId =
            HashedTable.of(ShardDefinition.class, definition -> ShardIds.getOriginNodeId(definition.shardId()));

    /** In the order of the snapshot. */
    private final List<HashedTable<?>> tables;

    private final HomeTables namedTables;
    private final HomeSplit split;
    private final RecentLogouts recentLogouts = new RecentLogouts();

    /** The shards whose messages were rejected since {@link #takeRedirects}. Not replicated. */
    private final Set<Integer> rejectedSourceIds = new TreeSet<>();

    /** The offline avatars that the current entry has sent items. They are not in their table until {@link #storeGrantees}. */
    private final Map<Long, Avatar> grantees = new LinkedHashMap<>();

    /** The range that {@link #activeGroups} covers. */
    private HomeRange indexedRange = HomeRange.EMPTY;

    private VersionedSettings settings = VersionedSettings.INITIAL;
    private OutcomeListener outcomeListener = (_, _, _) -> {};

    public HomeState(ClusterDefinition cluster, Outbox outbox, WorldMetrics metrics, BlobStore avatarStore) {
        this.offlineAvatars = new HashedTable<>(
                Avatar.class, avatarStore, Avatar::id, (writer, avatar) -> avatar.write(writer), reader ->
                        (Avatar) Entity.read(reader));
        this.outbox = outbox;
        this.metrics = metrics;
        this.interactions = new Interactions(outbox);
        this.grants = new Grants(outbox);
        this.groups = new Groups(outbox, streams);
        this.activeGroups = new ActiveGroups(groups, verdicts);
        List<HashedTable<?>> partitionedTables = List.of(
                offlineAvatars,
                locations,
                grants.getTable(),
                groups.getGroupTable(),
                groups.getPartyTable(),
                verdicts.getTable());
        this.split = new HomeSplit(cluster, outbox, partitionedTables, streams);
        this.namedTables = new HomeTables(partitionedTables, definitionByNodeId, split.getChangedRowTable());
        this.tables = namedTables.listAll();
    }

    /** Returns the answers for the shards whose messages this one has rejected. */
    public List<WorldMessage.ChannelRedirect> takeRedirects() {
        List<WorldMessage.ChannelRedirect> redirects = rejectedSourceIds.stream()
                .map(sourceId ->
                        new WorldMessage.ChannelRedirect(sourceId, settings.version(), split.createRedirect(sourceId)))
                .toList();
        rejectedSourceIds.clear();
        return redirects;
    }

    @Override
    public int findCopyTargetId() {
        return split.findCopyTargetId();
    }

    public HomeRange getRange() {
        return split.getRange();
    }

    @Override
    public boolean admitMessage(int sourceShardId, ChannelMessage message) {
        boolean admitted = !(message instanceof ChannelMessage.Addressed addressed) || ownsId(addressed.getSubjectId());
        // A child's range is on its way, and the source repeats the message.
        if (!admitted && !getRange().isEmpty()) {
            rejectedSourceIds.add(sourceShardId);
        }
        return admitted;
    }

    @Override
    public void applyMessage(int sourceShardId, ChannelMessage message) {
        switch (message) {
            case ChannelMessage.Handoff handoff -> {
                var avatar = (Avatar) Entity.read(new ByteReader(handoff.entity()));
                recentLogouts.addLogout(
                        new WorldNotice.LoggedOut(avatar.id(), sourceShardId, avatar.version()),
                        avatar.takeSessionEnd(sourceShardId));
                logOut(avatar);
            }
            case ChannelMessage.Installed installed -> {
                Location location = locations.get(installed.avatarId());
                if (location != null && installed.ownershipEpoch() > location.ownershipEpoch) {
                    locations.put(
                            new Location(installed.avatarId(), sourceShardId, installed.ownershipEpoch(), List.of()));
                    location.parked.forEach(this::route);
                }
            }
            case ChannelMessage.ToEntity routed -> route(routed);
            case ChannelMessage.SharedObjectRemoved(long objectId) -> {
                Location location = Objects.requireNonNull(locations.get(objectId));
                locations.put(Location.ofRemovedObject(objectId));
                location.parked.forEach(this::route);
            }
            case ChannelMessage.ToGroup toGroup -> applyGroupMessage(sourceShardId, toGroup.message());
            case ChannelMessage.GrantOutcome outcome -> grants.applyOutcome(outcome);
            case ChannelMessage.ForChildHome fromParent -> {
                storeGrantees();
                split.applyMessage(fromParent);
            }
            case ChannelMessage.ObjectRemoved _, ChannelMessage.HandoffCredit _, ChannelMessage.InstallLeaves _ ->
                throw new IllegalStateException("homeShardId=%d received message=%s".formatted(getShardId(), message));
        }
    }

    @Override
    public void finishEntry(Entry entry) {
        storeGrantees();
        groups.publishRosters();
        streams.getChats().advanceTime(entry.elapsedMs());
        Memberships memberships = interactions.getMemberships();
        for (Command command : entry.commands()) {
            if (isFenced(command)) {
                continue;
            }
            switch ((Command.ForHome) command) {
                case Command.InitializeCustomState initialize -> initializeCustomState(initialize);
                case Command.LogIn login ->
                    logIn(
                            login.identity().avatarId(),
                            login.spawn(),
                            login.regionId(),
                            login.reservationKey(),
                            avatar -> memberships.applyToken(avatar, login.identity(), login.roster()));
                case Command.RestoreSession restore -> restoreSession(restore);
                case Command.UpdateParty update ->
                    changeGroup(update.claim().groupId(), () -> groups.updateParty(update.claim()));
                case Command.AdmitGroup admit -> admitGroup(admit.roster());
                case Command.RefuseGroup refuse ->
                    changeGroup(
                            refuse.groupId(),
                            () -> verdicts.refuse(
                                    refuse,
                                    groups.listUnadmittedIds(refuse.groupId()).contains(refuse.avatarId())));
                case Command.ForgetVerdict forget ->
                    changeGroup(forget.groupId(), () -> verdicts.forget(forget.groupId()));
                case Command.StartGrant start -> grants.startGrant(start);
                case Command.DefineShard define -> defineShard(define.definition());
                case Command.AdoptSettings _, Command.AdvanceFeedOrder _ -> {}
                case Command.CallAvatar(AvatarCall call) ->
                    outbox.sendToEntity(call.avatarId(), 0, new EntityMessage.AdminCall(call));
                case Command.CallObject call -> outbox.sendToEntity(call.objectId(), 0, call.call());
                case Command.Redirect redirect -> split.applyRedirect(redirect);
                case Command.ForSplit step -> split.applyCommand(step);
            }
        }
        split.finishEntry();
        if (!indexedRange.equals(getRange())) {
            rebuildActiveGroups();
        }
        tables.forEach(HashedTable::flushChanges);
    }

    @Override
    public VersionedSettings getSettings() {
        return settings;
    }

    @Override
    public void setSettings(VersionedSettings newSettings) {
        settings = newSettings;
        interactions.getAccess().setSettings(newSettings.values());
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
        long hash =
                new StateHash().hashEncoding(split::write) + streams.getChats().getHash();
        for (HashedTable<?> table : tables) {
            hash = hash * 31 + table.getHash();
        }
        return hash;
    }

    @Override
    public List<byte[]> write(ByteWriter writer) {
        List<BlobStore.Blob> chunks = new ArrayList<>();
        split.write(writer);
        streams.getChats().write(writer);
        tables.forEach(table -> table.write(writer, chunks));
        return Snapshots.createLazyList(chunks);
    }

    @Override
    public void read(ByteReader reader, List<byte[]> chunks) {
        split.read(reader);
        streams.getChats().read(reader);
        Iterator<byte[]> remainingChunks = chunks.iterator();
        tables.forEach(table -> table.read(reader, remainingChunks));
        finishLoading();
    }

    /** Returns the tables, which {@link dev.throng.world.migration} fills before it calls {@link #importSplit}. */
    public HomeTables getTables() {
        return namedTables;
    }

    /** Completes a migration. The other parts of a snapshot start empty. */
    public void importSplit(ByteReader reader) {
        split.read(reader);
        finishLoading();
    }

    /** The tables can hold outdated rows of other identifiers, which nothing may read. */
    boolean ownsId(long id) {
        return getRange().contains(id);
    }

    HomeSplit getSplit() {
        return split;
    }

    int countAvatars() {
        return offlineAvatars.size() + locations.size();
    }

    int getShardId() {
        return outbox.getShardId();
    }

    RecentLogouts getRecentLogouts() {
        return recentLogouts;
    }

    GroupVerdicts getVerdicts() {
        return verdicts;
    }

    GroupStreams getStreams() {
        return streams;
    }

    Groups getGroups() {
        return groups;
    }

    ActiveGroups getActiveGroups() {
        return activeGroups;
    }

    @Nullable
    Location findLocation(long avatarId) {
        return locations.get(avatarId);
    }

    /** Returns the group that an offline avatar's login with {@code token} asks for, or {@link Roster#NONE}. */
    Roster predictRoster(Identity token) {
        Avatar avatar = offlineAvatars.get(token.avatarId());
        if (avatar == null) {
            return token.party();
        }
        Identity claims = avatar.findEffectiveClaims(token);
        if (claims == null) {
            return avatar.getRoster();
        }
        return claims.party().groupId() != 0 ? claims.party() : avatar.getRosterWithoutParty();
    }

    /** Returns the claim of a party that an offline avatar's login with {@code token} will make, if any. */
    List<GroupMessage.Claim> listPartyClaims(Identity token) {
        Avatar avatar = offlineAvatars.get(token.avatarId());
        Identity claims = avatar == null ? token : avatar.findEffectiveClaims(token);
        if (claims == null || claims.party().groupId() == 0) {
            return List.of();
        }
        // The claim travels outside the channels, so it must rank below whatever the avatar sends from here.
        long previousEpoch = avatar == null ? 0 : Math.max(0, avatar.ownershipEpoch() - 1);
        // The admission's reply carries the roster, so the claim asks for none.
        return List.of(new GroupMessage.Claim(claims, previousEpoch, Long.MAX_VALUE));
    }

    /** Returns where an offline avatar logged out, or null if it has never been online. */
    @Nullable
    Position findSavedPosition(long avatarId) {
        return findSavedPosition(offlineAvatars.get(avatarId));
    }

    /** Returns the position nearest to {@code requested} that the access areas allow a login with {@code token}, if any. */
    @Nullable
    Position findSpawn(Identity token, Position requested) {
        if (!interactions.getAccess().hasAreas()) {
            return requested;
        }
        return interactions.getAccess().findSpawn(requested, predictRoles(token), findSavedPosition(token.avatarId()));
    }

    /** Returns the roles that an offline avatar has after a login with {@code token}. */
    List<String> predictRoles(Identity token) {
        Avatar avatar = offlineAvatars.get(token.avatarId());
        return avatar == null
                ? Permissions.NONE.withTokenRoles(token.roles()).listRoles(token.performer())
                : avatar.predictRoles(token);
    }

    /** Returns the reason for which an offline avatar is banned, or null if it is not. */
    @Nullable
    String findBanReason(long avatarId) {
        Avatar avatar = offlineAvatars.get(avatarId);
        return avatar != null && avatar.getPermissions().banned()
                ? avatar.getPermissions().banReason()
                : null;
    }

    private static @Nullable Position findSavedPosition(@Nullable Avatar avatar) {
        return avatar == null || avatar.ownershipEpoch() == 0 ? null : new Position(avatar.x(), avatar.y(), avatar.z());
    }

    /** Returns whether the avatar has never been online and has no custom state. A grant can have created one. */
    boolean needsCustomState(long avatarId) {
        Avatar avatar = offlineAvatars.get(avatarId);
        return avatar == null
                ? locations.get(avatarId) == null
                : avatar.ownershipEpoch() == 0 && avatar.customState().length == 0;
    }

    /** Returns the session epoch of an offline avatar, or 0 if none is stored. */
    int findSessionEpoch(long avatarId) {
        Avatar avatar = offlineAvatars.get(avatarId);
        return avatar == null ? 0 : avatar.getSessionEpoch();
    }

    /** Returns whether {@code attach} asks to restore the offline avatar's last session, and that ended by the logout timeout. */
    boolean canRestoreSession(GatewayRequest.Attach attach) {
        return attach.minRestoredSequence() != GatewayRequest.Attach.NO_RESTORATION && matchesExpiredSession(attach);
    }

    /** Returns whether {@code attach} is of the offline avatar's expired session, but does not ask to restore it. */
    boolean needsRestorationRequest(GatewayRequest.Attach attach) {
        return attach.minRestoredSequence() == GatewayRequest.Attach.NO_RESTORATION && matchesExpiredSession(attach);
    }

    private boolean matchesExpiredSession(GatewayRequest.Attach attach) {
        Avatar avatar = offlineAvatars.get(attach.avatarId());
        return avatar != null
                && avatar.isExpiredSession(attach.sessionId())
                && avatar.getSessionEpoch() == attach.replacedSessionEpoch() + 1
                && avatar.lastInputSequence() >= attach.minRestoredSequence();
    }

    /** Returns whether the avatar is offline and {@code sessionId} is one of its ended sessions. */
    boolean isEndedSession(long avatarId, long sessionId) {
        Avatar avatar = offlineAvatars.get(avatarId);
        return avatar != null && avatar.isEndedSession(sessionId);
    }

    /** Returns the state of an offline avatar whose last session is the given one and ended with a logout, and otherwise null. */
    @Nullable
    AvatarState findStateAfterLogout(long avatarId, long sessionId, int sessionEpoch) {
        Avatar avatar = offlineAvatars.get(avatarId);
        // An expiry ends no session for ever, and another login and its end raise the epoch by two.
        return avatar != null && avatar.isEndedSession(sessionId) && avatar.getSessionEpoch() == sessionEpoch + 1
                ? avatar.getState()
                : null;
    }

    Grants getGrants() {
        return grants;
    }

    @Nullable
    ShardDefinition findNewestDefinition(int nodeId) {
        return definitionByNodeId.get(nodeId);
    }

    /** Returns whether the leader planned {@code command} for an identifier that a split has moved since. */
    private boolean isFenced(Command command) {
        return switch (command) {
            case Command.InitializeCustomState initialize -> !ownsId(initialize.avatarId());
            case Command.LogIn login -> !ownsId(login.identity().avatarId());
            case Command.RestoreSession restore -> !ownsId(restore.avatarId());
            case Command.UpdateParty update -> !ownsId(update.claim().groupId());
            case Command.AdmitGroup admit -> !ownsId(admit.roster().groupId());
            case Command.RefuseGroup refuse -> !ownsId(refuse.groupId());
            case Command.ForgetVerdict forget -> !ownsId(forget.groupId());
            case Command.StartGrant start -> !ownsId(start.itemId());
            default -> false;
        };
    }

    /** A message from a home shard can report an admitted login. One from a region is of an avatar that was online already. */
    private void applyGroupMessage(int sourceShardId, GroupMessage message) {
        if (message instanceof GroupMessage.Chat chat) {
            var reply = new EntityMessage.ChatReply(chat.sequence(), streams.appendChat(chat));
            if (reply.status() == ActionStatus.OK) {
                outbox.recordEvent(new FeedEvent.Chat(chat.avatarId(), chat.groupId(), chat.text()));
            }
            outbox.sendToEntity(chat.avatarId(), ShardIds.isHome(sourceShardId) ? 0 : sourceShardId, reply);
            return;
        }
        long groupId = message.groupId();
        boolean wasActive = activeGroups.isActive(groupId);
        changeGroup(groupId, () -> {
            groups.apply(message);
            if (!wasActive && !ShardIds.isHome(sourceShardId) && groups.hasOnlineMember(groupId)) {
                groups.revokeAdmissions(groupId);
            }
        });
    }

    /** @param entrants the members for which the leader has counted capacity */
    private void admitGroup(Roster entrants) {
        long groupId = entrants.groupId();
        changeGroup(groupId, () -> {
            if (!activeGroups.isActive(groupId)) {
                groups.revokeAdmissions(groupId);
            }
            groups.removeUnadmittedIds(groupId, entrants.memberIds());
            verdicts.admit(groupId);
        });
    }

    /** A group's admission ends with its last online member, so that its capacity is free at once. */
    private void changeGroup(long groupId, Runnable change) {
        boolean wasOnline = groups.hasOnlineMember(groupId);
        change.run();
        if (wasOnline && !groups.hasOnlineMember(groupId) && verdicts.isAdmitted(groupId)) {
            verdicts.forget(groupId);
        }
        activeGroups.updateGroup(groupId);
    }

    private void finishLoading() {
        rebuildActiveGroups();
        tables.forEach(HashedTable::flushChanges);
    }

    private void rebuildActiveGroups() {
        indexedRange = getRange();
        activeGroups.rebuildIndex(this::ownsId);
    }

    private void defineShard(ShardDefinition definition) {
        ShardDefinition known = findNewestDefinition(ShardIds.getOriginNodeId(definition.shardId()));
        if (known == null || definition.shardId() > known.shardId()) {
            definitionByNodeId.put(definition);
        }
    }

    private void initializeCustomState(Command.InitializeCustomState command) {
        if (needsCustomState(command.avatarId())) {
            Avatar avatar = removeOrCreateAvatar(command.avatarId());
            avatar.setCustomState(command.outcome().state(), command.rules().stateVersion());
            storeAvatar(avatar);
            outcomeListener.onOutcome(
                    command.rules(), new RulesCall.CreateState(command.avatarId()), command.outcome());
        }
    }

    private void logIn(
            long avatarId, Position spawn, int regionId, long reservationKey, Consumer<Avatar> tokenApplier) {
        if (locations.get(avatarId) != null) {
            return;
        }
        Avatar avatar = removeOrCreateAvatar(avatarId);
        if (avatar.getPermissions().banned()) {
            storeAvatar(avatar);
            return;
        }
        Position savedPosition = findSavedPosition(avatar);
        avatar.spawn(spawn);
        tokenApplier.accept(avatar);
        // The areas and the roles can have changed since the leader chose the spawn.
        avatar.moveTo(Objects.requireNonNullElse(
                interactions.getAccess().findSpawn(spawn, avatar.listRoles(), savedPosition), spawn));

        interactions.getMemberships().reportPresence(avatar, true);
        outbox.recordEvent(new FeedEvent.Login(avatarId));
        outbox.send(regionId, new ChannelMessage.Handoff(0, reservationKey, avatar.encodeForHandoff()));
        locations.put(new Location(avatarId, regionId, avatar.ownershipEpoch() + 1, List.of()));
    }

    private void restoreSession(Command.RestoreSession restore) {
        Avatar stored = offlineAvatars.get(restore.avatarId());
        if (stored != null && stored.isExpiredSession(restore.sessionId())) {
            logIn(
                    stored.id(),
                    new Position(stored.x(), stored.y(), stored.z()),
                    restore.regionId(),
                    stored.id(),
                    avatar -> avatar.restoreSession(restore.sessionId()));
        }
    }

    private void logOut(Avatar avatar) {
        Location location = locations.remove(avatar.id());
        if (location == null || location.ownershipEpoch >= avatar.ownershipEpoch()) {
            throw new IllegalStateException("avatarId=%d returned with ownershipEpoch=%d to location=%s"
                    .formatted(avatar.id(), avatar.ownershipEpoch(), location));
        }
        storeAvatar(avatar);
        interactions.getMemberships().reportPresence(avatar, false);
        outbox.recordEvent(new FeedEvent.Logout(avatar.id()));
        location.parked.forEach(this::route);
    }

    private void route(ChannelMessage.ToEntity routed) {
        Location location = locations.get(routed.entityId());
        if (Ids.isSharedObject(routed.entityId()) && (location == null || location.regionId == 0)) {
            deliverToMissingObject(routed, location != null);
        } else if (location == null) {
            deliverOffline(routed);
        } else if (location.ownershipEpoch > routed.followedEpoch()) {
            outbox.send(location.regionId, routed.follow(location.ownershipEpoch));
        } else {
            List<ChannelMessage.ToEntity> parked = new ArrayList<>(location.parked);
            parked.add(routed);
            locations.put(new Location(location.avatarId, location.regionId, location.ownershipEpoch, parked));
            metrics.increment("messagesParked");
        }
    }

    /** Creation is a handoff from here, as a login is. The call then follows the object, whose owner answers it. */
    private void deliverToMissingObject(ChannelMessage.ToEntity routed, boolean removed) {
        long objectId = routed.entityId();
        if (!removed
                && routed.message() instanceof EntityMessage.ObjectCall call
                && call.command()
                        instanceof
                        ObjectCommand.Create(ObjectCommand.Definition definition, int regionId, int stateVersion)) {
            SharedObject object = SharedObject.create(objectId, definition, stateVersion);
            outbox.recordEvent(new FeedEvent.ObjectCreated(objectId, definition.position(), definition.state()));
            outbox.send(regionId, new ChannelMessage.Handoff(0, 0, object.encodeForHandoff()));
            locations.put(new Location(objectId, regionId, object.ownershipEpoch() + 1, List.of()));
            route(routed);
        } else if (routed.message() instanceof EntityMessage.ForObject message) {
            interactions.getObjectReplies().rejectMessage(message, routed.replyHint(), removed);
        } else {
            interactions.receive(null, routed.message(), routed.replyHint());
        }
    }

    /** Decoding and storing a row costs as much as its inventory, so messages that others can send in bulk avoid it. */
    private void deliverOffline(ChannelMessage.ToEntity routed) {
        long avatarId = routed.entityId();
        EntityMessage message = routed.message();
        if (message instanceof EntityMessage.GrantOffer || message instanceof EntityMessage.ItemReturn) {
            interactions.receive(
                    grantees.computeIfAbsent(avatarId, this::removeOrCreateAvatar), message, routed.replyHint());
        } else if (Interactions.isOnlyForOnlineEntity(message)) {
            interactions.receive(null, message, routed.replyHint());
        } else {
            storeGrantees();
            Avatar avatar = (message instanceof EntityMessage.AdminCall admin
                            && admin.call().isMutating())
                    ? removeOrCreateAvatar(avatarId)
                    : offlineAvatars.remove(avatarId);
            interactions.receive(avatar, message, routed.replyHint());
            if (avatar != null) {
                storeAvatar(avatar);
            }
        }
    }

    private void storeAvatar(Avatar avatar) {
        if (avatar.getPermissions().erased()) {
            interactions.getCommands().eraseContents(avatar);
        }
        offlineAvatars.put(avatar);
    }

    private void storeGrantees() {
        grantees.values().forEach(this::storeAvatar);
        grantees.clear();
    }

    private Avatar removeOrCreateAvatar(long avatarId) {
        Avatar avatar = offlineAvatars.remove(avatarId);
        if (avatar != null) {
            return avatar;
        }
        outbox.recordEvent(new FeedEvent.AvatarCreated(avatarId));
        return Avatar.create(avatarId, new byte[0]);
    }
}
