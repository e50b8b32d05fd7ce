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
import dev.throng.world.shard.Reservation;
import dev.throng.world.shard.ReservationSender;
import dev.throng.world.shard.ShardLeader;
import dev.throng.world.shard.WorldMessage;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;

/** The leader of a home shard: it decides logins, grants items, drives splits, and on the first home shard defines new regions. */
public final class HomeLeader implements ShardLeader {
    private final NodeContext context;
    private final HomeState state;
    private final ReservationSender reservations;
    private final SessionQuota quota;
    private final EntryQueues queues;
    private final Logins logins;
    private final SessionRestorations restorations;
    private final GroupAdmissions admissions;
    private final GrantRequests grantRequests;
    private final GroupPublisher groupPublisher;
    private final LoginInbox inbox = new LoginInbox();
    private final ProposalQueue proposals = new ProposalQueue();

    private final ShardCreator creator;
    private final HomeSplitPlanner splitPlanner;
    private Optional<Command.ForSplit> splitStep = Optional.empty();
    private HomeRange range;
    private boolean rangeChanged;

    public HomeLeader(NodeContext context, HomeState state) {
        this.context = context;
        this.state = state;
        this.reservations = new ReservationSender(context, state.getShardId());
        this.quota = new SessionQuota(context, state);
        this.queues = new EntryQueues(context, state, quota);
        var searchServices = new EntrySearch.Services(context, reservations, quota, queues.logins);
        this.logins = new Logins(state, searchServices, proposals);
        this.restorations = new SessionRestorations(context, state, reservations, quota, proposals);
        this.admissions = new GroupAdmissions(state, searchServices, proposals);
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
            case GatewayRequest.Login login -> {
                if (!inbox.tryAddRequest(new LoginInbox.Request(gatewayNodeId, login, context.nanoTime()))) {
                    context.getMetrics().increment("loginRequestsDropped");
                }
            }
            case GatewayRequest.SuspendLogin suspend -> {
                inbox.removeRequests(gatewayNodeId, suspend.avatarId(), suspend.sessionId());
                logins.onSuspension(gatewayNodeId, suspend);
            }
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
                reply.grantedKeys().forEach(key -> onAnswer(key, reply.target().shardId(), true));
                reply.refusedKeys().forEach(key -> onAnswer(key, reply.target().shardId(), false));
            }
            case WorldMessage.AdmissionRequest request -> onAdmissionRequest(request);
            case WorldMessage.AdmissionReply reply -> logins.onAdmission(reply);
            case WorldMessage.AdmissionQueued queued -> logins.onGroupQueued(queued);
            case WorldMessage.AvatarRequest request -> {
                if (proposals.tryAcceptRequest()) {
                    proposals.addCommand(new Command.CallAvatar(request.call()));
                }
            }
            case WorldMessage.ObjectRequest request -> {
                if (proposals.tryAcceptRequest()) {
                    proposals.addCommand(request.command());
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
        if (isPollDue()) {
            inbox.takeRequests(logins::onRequest);
        }
        reservations.flush();
    }

    @Override
    public boolean hasFullEntry() {
        return proposals.fillsEntry();
    }

    /** A backlog waits in the inbox, where it holds no reservation that could expire. */
    @Override
    public boolean isPollDue() {
        return !inbox.isEmpty() && !proposals.fillsEntry();
    }

    @Override
    public boolean hasPendingWork() {
        return !proposals.isEmpty() || grantRequests.hasPendingWork() || splitStep.isPresent();
    }

    @Override
    public void collect(List<Command> commands, List<Entry.InputBatch> inputs) {
        proposals.collectCommands(commands);
        grantRequests.collect(commands);
        // The step comes last, so that the fence does not divide the commands of one decision.
        if (proposals.isEmpty()) {
            splitStep.ifPresent(commands::add);
            splitStep = Optional.empty();
        }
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
        proposals.onCommitted();
        grantRequests.onCommitted();
        admissions.onCommitted();
    }

    @Override
    public void onTick() {
        state.getRecentLogouts().advanceTime(context.nanoTime());
        groupPublisher.removeExpiredLeases();
        queues.callWaiters().forEach(this::onCalled);
        admissions.onTick();
        logins.onTick();
        restorations.onTick();
        splitStep = splitPlanner.planStep();
    }

    @Override
    public void close() {
        groupPublisher.close();
        admissions.close();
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
                queues.countAvatars(),
                queues.logins.describeHead());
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
        proposals.runAfterCommit(() -> {
            if (state.ownsId(id)) {
                reply.run();
            }
        });
    }

    private void onAnswer(long key, int regionId, boolean granted) {
        if (Reservation.isGroupKey(key)) {
            admissions.onAnswer(Reservation.getGroupId(key), regionId, granted);
        } else {
            logins.onAnswer(key, regionId, granted);
            restorations.onAnswer(key, regionId, granted);
        }
    }

    private void onCalled(long key) {
        if (Reservation.isGroupKey(key)) {
            admissions.advanceDecision(Reservation.getGroupId(key));
        } else {
            logins.advanceLogin(key);
        }
    }

    /** Answers after the next commit, since a deposed leader may not know of the avatar's login. */
    private void confirmOffline(int gatewayNodeId, GatewayRequest.Attach attach) {
        if (proposals.tryAcceptRequest()) {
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
        } else if (proposals.tryAcceptRequest()) {
            request.claims().forEach(claim -> proposals.addCommand(new Command.UpdateParty(claim)));
            proposals.runAfterCommit(() -> admissions.onRequest(request));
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
                && proposals.tryAcceptRequest()) {
            proposals.addCommand(new Command.DefineShard(new ShardDefinition(shardId, members)));
            proposals.runAfterCommit(() -> sendNewestDefinition(nodeId));
        }
    }

    private void sendNewestDefinition(int nodeId) {
        creator.createReplicas(Objects.requireNonNull(state.findNewestDefinition(nodeId)));
    }
}
