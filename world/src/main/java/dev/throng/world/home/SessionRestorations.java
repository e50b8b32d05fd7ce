package dev.throng.world.home;

import dev.throng.protocol.node.GatewayRequest;
import dev.throng.world.shard.Command;
import dev.throng.world.shard.NodeContext;
import dev.throng.world.shard.Reservation;
import dev.throng.world.shard.ReservationClient;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;

/** Finds regions for the avatars whose expired sessions resume. They are no new entries, so none is refused. */
final class SessionRestorations {
    private record Restoration(long avatarId, long sessionId, ReservationSearch search) {}

    private final NodeContext context;
    private final HomeState state;
    private final ReservationClient reservations;
    private final SessionQuota quota;
    private final Consumer<Command> proposer;
    private final Map<Long, Restoration> restorationsByAvatarId = new LinkedHashMap<>();

    SessionRestorations(
            NodeContext context,
            HomeState state,
            ReservationClient reservations,
            SessionQuota quota,
            Consumer<Command> proposer) {
        this.context = context;
        this.state = state;
        this.reservations = reservations;
        this.quota = quota;
        this.proposer = proposer;
    }

    /** Returns whether the session of {@code attach} is being restored. Its gateway finds the avatar by repeating its search. */
    boolean tryRestoreSession(GatewayRequest.Attach attach) {
        if (!state.canRestoreSession(attach)) {
            return false;
        }

        restorationsByAvatarId.computeIfAbsent(
                attach.avatarId(), avatarId -> new Restoration(avatarId, attach.sessionId(), createSearch(avatarId)));
        return true;
    }

    void advanceAll() {
        restorationsByAvatarId.values().removeIf(this::tryProposeRestoration);
    }

    private ReservationSearch createSearch(long avatarId) {
        return new ReservationSearch(
                context,
                reservations,
                quota,
                avatarId,
                Objects.requireNonNull(state.findSavedPosition(avatarId)),
                1,
                Reservation.Kind.STRAGGLER);
    }

    private boolean tryProposeRestoration(Restoration restoration) {
        restoration.search.advance();
        int regionId = restoration.search.getGrantedRegionId();
        if (regionId != 0) {
            proposer.accept(new Command.RestoreSession(restoration.avatarId, restoration.sessionId, regionId));
        }

        return regionId != 0;
    }
}
