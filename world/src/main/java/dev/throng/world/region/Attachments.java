package dev.throng.world.region;

import dev.throng.protocol.node.GatewayRequest;
import dev.throng.protocol.node.ShardIds;
import dev.throng.protocol.node.WorldNotice;
import dev.throng.world.entity.Avatar;
import dev.throng.world.shard.Command;
import dev.throng.world.shard.NodeContext;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.agrona.collections.LongHashSet;

/** Answers gateways' requests for the sessions and locations of a region's avatars. */
final class Attachments {
    private static final int MAX_PENDING_COUNT = 16_384;

    /** With the largest tokens these take under 1 MiB of an entry. Further logins wait for the next. */
    private static final int MAX_LOGINS_PER_ENTRY = 2_048;

    /** Covers a slow handoff, after which the target answers as soon. */
    private static final long DEPARTURE_RETENTION_NS = TimeUnit.MILLISECONDS.toNanos(200);

    private record Departure(Avatar avatar, long timeNs) {}

    private record Pending(int gatewayNodeId, GatewayRequest.Attach attach) {}

    private final NodeContext context;
    private final RegionState state;
    private final List<Pending> unproposed = new ArrayList<>();
    private final List<Pending> proposed = new ArrayList<>();

    /** Oldest first. */
    private final LinkedHashMap<Long, Departure> departuresByAvatarId = new LinkedHashMap<>();

    /** The avatars that have a {@link Command.ReplaceSession} in the entry in flight. */
    private final LongHashSet replacedAvatarIds = new LongHashSet();

    Attachments(NodeContext context, RegionState state) {
        this.context = context;
        this.state = state;
    }

    boolean hasPendingWork() {
        return !unproposed.isEmpty();
    }

    /** Answers at once if nothing needs to change and {@code stateIsCurrent}; otherwise after the next commit. */
    void onAttach(int gatewayNodeId, GatewayRequest.Attach attach, boolean stateIsCurrent) {
        Avatar avatar = state.getEntities().findAvatar(attach.avatarId());
        boolean settled = avatar == null
                ? state.getHints().find(attach.avatarId()) != null
                : avatar.getSessionId() == attach.sessionId()
                        || (!attach.resume() && !canReplaceSession(avatar, attach));
        if (stateIsCurrent && settled) {
            answer(new Pending(gatewayNodeId, attach));
        } else if (unproposed.size() < MAX_PENDING_COUNT) {
            unproposed.add(new Pending(gatewayNodeId, attach));
        }
    }

    /** Keeps the last version of {@code avatar}, so that a resume need not wait until the target has installed it. */
    void onReleased(Avatar avatar) {
        departuresByAvatarId.putLast(avatar.id(), new Departure(avatar, context.nanoTime()));
    }

    void removeExpiredDepartures() {
        long nowNs = context.nanoTime();
        while (!departuresByAvatarId.isEmpty()
                && nowNs - departuresByAvatarId.firstEntry().getValue().timeNs >= DEPARTURE_RETENTION_NS) {
            departuresByAvatarId.pollFirstEntry();
        }
    }

    void sendLocation(int gatewayNodeId, long avatarId) {
        Avatar avatar = state.getEntities().findAvatar(avatarId);
        ForwardingHints.Hint hint = state.getHints().find(avatarId);
        int regionId = state.getRegionId();
        WorldNotice.Located located;
        if (avatar != null) {
            located = new WorldNotice.Located(regionId, avatarId, regionId, avatar.ownershipEpoch());
        } else if (hint != null && !ShardIds.isHome(hint.shardId())) {
            located = new WorldNotice.Located(regionId, avatarId, hint.shardId(), hint.ownershipEpoch());
        } else {
            located = new WorldNotice.Located(regionId, avatarId, 0, 0);
        }
        context.sendToGateway(gatewayNodeId, located);
    }

    /** A login fences an expired session only by starting its own. Until then the gateway repeats its request. */
    void sendFenced(int gatewayNodeId, Avatar avatar) {
        if (!avatar.hasExpiredSession()) {
            context.sendToGateway(
                    gatewayNodeId,
                    new WorldNotice.Fenced(avatar.id(), avatar.getSessionId(), avatar.getSessionEpoch()));
        }
    }

    /** Proposes at most one login per avatar, since each is checked against the session before the entry. */
    void collect(List<Command> commands) {
        replacedAvatarIds.clear();
        for (Pending pending : unproposed) {
            if (replacedAvatarIds.size() < MAX_LOGINS_PER_ENTRY
                    && canReplaceSession(pending.attach)
                    && replacedAvatarIds.add(pending.attach.avatarId())) {
                commands.add(new Command.ReplaceSession(pending.attach.identity(), pending.attach.sessionId()));
            }
        }
        proposed.addAll(unproposed);
        unproposed.clear();
    }

    void onCommitted() {
        for (Pending pending : proposed) {
            // The entry can have installed the avatar or ended its session.
            if (canReplaceSession(pending.attach) && unproposed.size() < MAX_PENDING_COUNT) {
                unproposed.add(pending);
            } else {
                answer(pending);
            }
        }
        proposed.clear();
    }

    private boolean canReplaceSession(GatewayRequest.Attach attach) {
        Avatar avatar = state.getEntities().findAvatar(attach.avatarId());
        return avatar != null && canReplaceSession(avatar, attach);
    }

    /** A login that was refused is not among the ended sessions, so only the epoch identifies its delayed requests. */
    private static boolean canReplaceSession(Avatar avatar, GatewayRequest.Attach attach) {
        return !attach.resume()
                && avatar.getSessionId() != attach.sessionId()
                && !avatar.isEndedSession(attach.sessionId())
                && (avatar.getSessionId() == 0 || avatar.getSessionEpoch() == attach.replacedSessionEpoch());
    }

    private void answer(Pending pending) {
        GatewayRequest.Attach attach = pending.attach;
        Avatar avatar = state.getEntities().findAvatar(attach.avatarId());
        if (avatar == null) {
            Departure departure = departuresByAvatarId.get(attach.avatarId());
            if (attach.resume() && departure != null && departure.avatar.getSessionId() == attach.sessionId()) {
                sendAttached(pending.gatewayNodeId, departure.avatar);
            }
            // A client that has a later version needs the target's answer.
            sendLocation(pending.gatewayNodeId, attach.avatarId());
        } else if (!attach.resume() && avatar.isEndedSession(attach.sessionId())) {
            context.getMetrics().increment("loginsSuperseded");
            context.sendToGateway(
                    pending.gatewayNodeId, new WorldNotice.LoginSuperseded(avatar.id(), attach.sessionId()));
        } else if (isFromReplacedWorld(avatar, attach)) {
            context.sendToGateway(pending.gatewayNodeId, new WorldNotice.Offline(avatar.id(), attach.sessionId()));
        } else if (avatar.getSessionId() != attach.sessionId()) {
            sendFenced(pending.gatewayNodeId, avatar);
        } else {
            sendAttached(pending.gatewayNodeId, avatar);
        }
    }

    /** Such a resume is answered after a commit, when every session of this world that it could name has a lower epoch. */
    private static boolean isFromReplacedWorld(Avatar avatar, GatewayRequest.Attach attach) {
        return attach.resume()
                && avatar.getSessionId() != attach.sessionId()
                && !avatar.isEndedSession(attach.sessionId())
                && attach.replacedSessionEpoch() >= avatar.getSessionEpoch();
    }

    private void sendAttached(int gatewayNodeId, Avatar avatar) {
        context.sendToGateway(
                gatewayNodeId,
                new WorldNotice.Attached(
                        state.getRegionId(),
                        avatar.ownerNodeId(),
                        avatar.getSessionId(),
                        avatar.getSessionEpoch(),
                        avatar.getState(),
                        avatar.getMembershipChanges()));
    }
}
