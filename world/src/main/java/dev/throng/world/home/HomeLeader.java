package dev.throng.world.home;

import dev.throng.protocol.node.Advertisement;
import dev.throng.protocol.node.GatewayRequest;
import dev.throng.protocol.node.HomeRange;
import dev.throng.protocol.node.ShardIds;
import dev.throng.protocol.node.WorldNotice;
import dev.throng.protocol.node.WorldStatus;
import dev.throng.replication.Replica;
import dev.throng.replication.ShardDefinition;
import dev.throng.world.cluster.ReplicaPlacement;
import dev.throng.world.shard.Command;
import dev.throng.world.shard.Entry;
import dev.throng.world.shard.NodeContext;
import dev.throng.world.shard.ReservationClient;
import dev.throng.world.shard.ShardLeader;
import dev.throng.world.shard.WorldMessage;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;

/** The leader of a home shard: it decides logins, grants items, drives splits, and on the first home shard defines new regions. */
public final class HomeLeader implements ShardLeader {
    /** The largest command, a login with two full rosters, has under 1 KiB, so these take at most half an entry. */
    static final int MAX_COMMANDS_PER_ENTRY = 4_096;

    private static final int MAX_PENDING_REPLIES = 16_384;

    /** Beyond this many logins and decisions, a pass over all of them follows only a commit, or a tick without one. */
    private static final int MAX_EAGERLY_ADVANCED_COUNT = 512;

    private final NodeContext context;
    private final HomeState state;
    private final ReservationClient reservations;
    private final SessionQuota quota;
    private final EntryQueues queues;
    private final Logins logins;
    private final SessionRestorations restorations;
    private final GroupAdmissions admissions;
    private final GrantRequests grantRequests;
    private final GroupPublisher groupPublisher;
    private final List<Command> pendingCommands = new ArrayList<>();
    private final List<Runnable> pendingReplies = new ArrayList<>();
    private final List<Runnable> proposedReplies = new ArrayList<>();

    private final ShardCreator creator;
    private final HomeSplitPlanner splitPlanner;
    private Optional<Command.ForSplit> splitStep = Optional.empty();
    private HomeRange range;
    private boolean rangeChanged;
    private boolean answersArrived;
    private boolean committedInTick;

    public HomeLeader(NodeContext context, HomeState state) {
        this.context = context;
        this.state = state;
        this.reservations = new ReservationClient(context, state.getShardId());
        this.quota = new SessionQuota(context, state);
        this.queues = new EntryQueues(context, state, quota);
        var searchServices = new EntrySearch.Services(context, reservations, quota, queues.logins);
        this.logins = new Logins(state, searchServices, pendingCommands::add);
        this.restorations = new SessionRestorations(context, state, reservations, quota, pendingCommands::add);
        this.admissions = new GroupAdmissions(state, searchServices, pendingCommands::add, pendingReplies::add);
        this.grantRequests = new GrantRequests(context, state);
        this.groupPublisher = new GroupPublisher(context, state);
        this.creator = new ShardCreator(context);
        this.splitPlanner = new HomeSplitPlanner(context, state.getSplit());
        this.range = state.getRange();
        state.getRecentLogouts().advanceTime(context.nanoTime());
    }

    /** Returns whether the shard's range has changed since the last call. */
    public boolean takeRangeChanged() {
        boolean changed = rangeChanged;
        rangeChanged = false;
        return changed;
    }

    @Override
    public void onRequest(int gatewayNodeId, GatewayRequest request) {
        switch (request) {
            case GatewayRequest.Login login -> logins.onRequest(gatewayNodeId, login);
            case GatewayRequest.Locate locate -> {
                for (long avatarId : locate.avatarIds()) {
                    state.getRecentLogouts()
                            .listLogouts(avatarId)
                            .forEach(logout -> context.sendToGateway(gatewayNodeId, logout));
                    logins.sendLocation(gatewayNodeId, avatarId);
                }
            }
            case GatewayRequest.WaitForTeleport wait -> queues.onTeleportRequest(gatewayNodeId, wait);
            case GatewayRequest.Attach attach -> confirmOffline(gatewayNodeId, attach);
            case GatewayRequest.SubscribeGroups subscribe -> groupPublisher.onRequest(gatewayNodeId, subscribe);
            // A gateway can still relay these when it learns of a logout.
            case GatewayRequest.Inputs _, GatewayRequest.Gather _ -> {}
        }
    }

    @Override
    public void onMessage(int senderNodeId, WorldMessage.ForShard message) {
        switch (message) {
            case WorldMessage.ReservationReply reply -> {
                reservations.onReply(reply);
                answersArrived = true;
            }
            case WorldMessage.AdmissionRequest request -> onAdmissionRequest(request);
            case WorldMessage.AdmissionReply reply -> logins.onAdmission(reply);
            case WorldMessage.AdmissionQueued queued -> logins.onGroupQueued(queued);
            case WorldMessage.AvatarRequest request -> {
                if (pendingCommands.size() < MAX_COMMANDS_PER_ENTRY) {
                    pendingCommands.add(new Command.CallAvatar(request.call()));
                }
            }
            case WorldMessage.ObjectRequest request -> {
                if (pendingCommands.size() < MAX_COMMANDS_PER_ENTRY) {
                    pendingCommands.add(request.command());
                }
            }
            case WorldMessage.GrantRequest request -> grantRequests.onRequest(senderNodeId, request);
            case WorldMessage.RegionRequest request -> onRegionRequest(senderNodeId, request.knownShardId());
            default ->
                throw new IllegalStateException(
                        "homeShardId=%d received message=%s".formatted(state.getShardId(), message));
        }
    }

    @Override
    public void poll() {
        if (answersArrived && !isBacklogged()) {
            advanceLogins();
        }
        reservations.flush();
    }

    @Override
    public boolean hasPendingWork() {
        return !pendingCommands.isEmpty()
                || !pendingReplies.isEmpty()
                || grantRequests.hasPendingWork()
                || splitStep.isPresent();
    }

    @Override
    public void collect(List<Command> commands, List<Entry.InputBatch> inputs) {
        List<Command> taken = pendingCommands.subList(0, Math.min(pendingCommands.size(), MAX_COMMANDS_PER_ENTRY));
        commands.addAll(taken);
        taken.clear();
        grantRequests.collect(commands);
        if (!pendingCommands.isEmpty()) {
            // A reply must follow the commands that were queued before it.
            return;
        }
        // The step comes last, so that the fence does not divide the commands of one decision.
        splitStep.ifPresent(commands::add);
        splitStep = Optional.empty();
        proposedReplies.addAll(pendingReplies);
        pendingReplies.clear();
    }

    @Override
    public void onCommitted() {
        groupPublisher.publishChanges();
        state.getRecentLogouts().advanceTime(context.nanoTime());
        if (!range.equals(state.getRange())) {
            onRangeChanged();
        }
        for (WorldMessage.ChannelRedirect redirect : state.takeRedirects()) {
            context.getMetrics().increment("homeRedirects");
            context.sendToShard(redirect);
        }
        proposedReplies.forEach(Runnable::run);
        proposedReplies.clear();
        grantRequests.onCommitted();
        committedInTick = true;
        advanceLogins();
    }

    @Override
    public void onTick() {
        state.getRecentLogouts().advanceTime(context.nanoTime());
        reservations.removeExpired();
        groupPublisher.removeExpiredLeases();
        queues.onTick();
        admissions.forgetOldVerdicts();
        admissions.admitListedMembers();
        splitStep = splitPlanner.planStep();
        if (!(committedInTick && isBacklogged())) {
            advanceLogins();
        }
        committedInTick = false;
    }

    @Override
    public void close() {
        groupPublisher.close();
    }

    @Override
    public Advertisement.Shard createAdvertisement(long term, long sequence) {
        List<Integer> addedHomeIds = new ArrayList<>(state.getSplit().listChildIds());
        if (!range.isEmpty() && ShardIds.getAddedHomeIndex(state.getShardId()) != 0) {
            addedHomeIds.add(state.getShardId());
        }
        return new Advertisement.Shard(
                state.getShardId(),
                term,
                sequence,
                context.getNodeId(),
                List.of(),
                List.of(),
                List.of(),
                0,
                List.of(),
                addedHomeIds,
                Advertisement.Replication.UNKNOWN,
                state.getActiveGroups().countAbsentMembers(),
                quota.getAnnouncedCount(context.nanoTime()),
                queues.countAvatars());
    }

    @Override
    public WorldStatus.ShardStatus getStatus(Replica replica) {
        return new WorldStatus.ShardStatus(
                state.getShardId(),
                true,
                List.of(),
                List.of(),
                List.of(),
                0,
                0,
                replica.getMemberNodeIds(),
                replica.getHealthyNodeIds(),
                new WorldStatus.HomeStorage(
                        range.index(),
                        range.modulus(),
                        state.countAvatars(),
                        state.getSplit().countStoredBytes(),
                        !range.isEmpty() && !state.getSplit().isIdle()),
                null);
    }

    /** For the moved identifiers this is like a change of leader: their requests are repeated at the child. */
    private void onRangeChanged() {
        if (!range.isEmpty()) {
            context.getMetrics().increment("homeSplits");
        }
        range = state.getRange();
        rangeChanged = true;
        queues.onRangeChanged();
        logins.onRangeChanged();
        admissions.onRangeChanged();
    }

    /** Runs {@code reply} after the next commit, if the shard then owns {@code id}. */
    private void replyAfterCommit(long id, Runnable reply) {
        pendingReplies.add(() -> {
            if (state.ownsId(id)) {
                reply.run();
            }
        });
    }

    private boolean isBacklogged() {
        return logins.countPending() + admissions.countDecisions() > MAX_EAGERLY_ADVANCED_COUNT;
    }

    private void advanceLogins() {
        answersArrived = false;
        admissions.advanceAll();
        logins.advanceAll();
        restorations.advanceAll();
    }

    /** Answers after the next commit, since a deposed leader may not know of the avatar's login. */
    private void confirmOffline(int gatewayNodeId, GatewayRequest.Attach attach) {
        if (pendingReplies.size() < MAX_PENDING_REPLIES) {
            replyAfterCommit(attach.avatarId(), () -> {
                if (state.findLocation(attach.avatarId()) != null) {
                    logins.sendLocation(gatewayNodeId, attach.avatarId());
                } else if (!restorations.tryRestoreSession(attach)) {
                    var finalState = state.findStateAfterLogout(
                            attach.avatarId(), attach.sessionId(), attach.replacedSessionEpoch());
                    context.sendToGateway(
                            gatewayNodeId,
                            finalState == null
                                    ? new WorldNotice.Offline(
                                            attach.avatarId(),
                                            attach.sessionId(),
                                            state.needsRestorationRequest(attach))
                                    : new WorldNotice.LogoutApplied(
                                            attach.sessionId(),
                                            finalState,
                                            state.getRecentLogouts()
                                                    .findSessionEnd(attach.avatarId(), finalState.version())));
                }
            });
        }
    }

    /** Commits a token's changes to its party first, so that the admission counts the current members. */
    private void onAdmissionRequest(WorldMessage.AdmissionRequest request) {
        long groupId = request.group().groupId();
        if (request.claims().stream().noneMatch(state.getGroups()::changesRoster)) {
            admissions.onRequest(request);
        } else if (pendingReplies.size() < MAX_PENDING_REPLIES) {
            request.claims().forEach(claim -> pendingCommands.add(new Command.UpdateParty(claim)));
            pendingReplies.add(() -> admissions.onRequest(request));
        }
    }

    /** Commits a definition before any replica is created, so an identifier never has two memberships. */
    private void onRegionRequest(int nodeId, int knownShardId) {
        ShardDefinition newest = state.findNewestDefinition(nodeId);
        if (newest != null && newest.shardId() > knownShardId && creator.canCreate(newest)) {
            sendNewestDefinition(nodeId);
            return;
        }
        int shardId = newest == null ? ShardIds.of(nodeId, ShardIds.FIRST_ADDED_SLOT) : newest.shardId() + 1;
        // A backup can hold a region that was defined after this shard's cut.
        while (context.getCluster().restoredShardIds().contains(shardId)) {
            shardId++;
        }
        List<ShardDefinition.Member> members = creator.createPlacement().chooseMembers(nodeId);
        if (ShardIds.getOriginNodeId(shardId) == nodeId
                && members.size() == ReplicaPlacement.REPLICA_COUNT
                && pendingReplies.size() < MAX_PENDING_REPLIES) {
            pendingCommands.add(new Command.DefineShard(new ShardDefinition(shardId, members)));
            pendingReplies.add(() -> sendNewestDefinition(nodeId));
        }
    }

    private void sendNewestDefinition(int nodeId) {
        creator.createReplicas(Objects.requireNonNull(state.findNewestDefinition(nodeId)));
    }
}
