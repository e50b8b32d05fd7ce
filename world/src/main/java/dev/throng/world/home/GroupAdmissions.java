package dev.throng.world.home;

import dev.throng.protocol.game.Roster;
import dev.throng.world.shard.Command;
import dev.throng.world.shard.NodeContext;
import dev.throng.world.shard.Seat;
import dev.throng.world.shard.SeatClient;
import dev.throng.world.shard.WorldMessage;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/** Admits or refuses a group's logins in one decision, which reserves seats for the whole roster. */
final class GroupAdmissions {
    /** Shorter than the reservation, after which members are stragglers. */
    private static final long RESERVED_NS = TimeUnit.SECONDS.toNanos(2);

    private static final long DECISION_LIFETIME_NS = TimeUnit.SECONDS.toNanos(6);

    private static final class Decision {
        final Roster roster;
        final SeatSearch search;
        final Map<Long, Integer> sourceShardByAvatarId = new LinkedHashMap<>();
        boolean decided;
        long decidedNs;

        Decision(Roster roster, SeatSearch search) {
            this.roster = roster;
            this.search = search;
        }
    }

    private final NodeContext context;
    private final Groups groups;
    private final SeatClient seats;
    private final Consumer<Command> proposer;
    private final Map<Long, Decision> decisions = new LinkedHashMap<>();

    GroupAdmissions(NodeContext context, Groups groups, SeatClient seats, Consumer<Command> proposer) {
        this.context = context;
        this.groups = groups;
        this.seats = seats;
        this.proposer = proposer;
    }

    void onRequest(WorldMessage.AdmissionRequest request) {
        long groupId = request.group().groupId();
        Roster known = groups.findRoster(groupId);
        Decision decision = decisions.get(groupId);
        boolean outsider = known != null && !known.memberIds().contains(request.avatarId());
        if (known != null && (outsider || (decision == null && groups.hasOnlineMember(groupId)))) {
            context.sendToShard(
                    new WorldMessage.AdmissionReply(request.sourceShardId(), request.avatarId(), true, known, 0));
            return;
        }
        if (decision == null) {
            Roster roster = known == null ? request.group() : known;
            decision = new Decision(
                    roster,
                    new SeatSearch(
                            context,
                            seats,
                            Seat.getGroupKey(groupId),
                            request.spawn(),
                            roster.memberIds().size(),
                            Seat.Kind.ENTRY));
            decisions.put(groupId, decision);
        }
        decision.sourceShardByAvatarId.put(request.avatarId(), request.sourceShardId());
        advance(decision);
    }

    void advanceAll() {
        long nowNs = context.nanoTime();
        decisions.values().removeIf(decision -> decision.decided && nowNs - decision.decidedNs >= DECISION_LIFETIME_NS);
        decisions.values().forEach(this::advance);
    }

    private void advance(Decision decision) {
        if (decision.decided && decision.sourceShardByAvatarId.isEmpty()) {
            return;
        }
        decision.search.advance();
        boolean admitted = decision.search.getGrantedRegionId() != 0;
        Roster committed = groups.findRoster(decision.roster.groupId());
        if (!decision.decided && (admitted || decision.search.isRefused())) {
            decision.decided = true;
            decision.decidedNs = context.nanoTime();
            if (admitted && committed == null) {
                proposer.accept(new Command.CreateParty(decision.roster));
            }
        }
        if (!decision.decided || (admitted && committed == null)) {
            return;
        }
        Roster roster = committed == null ? Roster.NONE : committed;
        int regionId = context.nanoTime() - decision.decidedNs < RESERVED_NS ? decision.search.getGrantedRegionId() : 0;
        decision.sourceShardByAvatarId.forEach((avatarId, sourceShardId) -> context.sendToShard(
                new WorldMessage.AdmissionReply(sourceShardId, avatarId, admitted, roster, regionId)));
        decision.sourceShardByAvatarId.clear();
    }
}
