package dev.throng.world.home;

import dev.throng.protocol.node.GatewayRequest;
import dev.throng.world.shard.Command;
import dev.throng.world.shard.NodeContext;
import dev.throng.world.shard.Reservation;
import dev.throng.world.shard.ReservationSender;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;

/** Finds regions for the avatars whose expired sessions resume. They are no new entries, so none is refused. */
final class SessionRestorations {
    private record Restoration(long sessionId, ReservationSearch search) {}

    private final NodeContext context;
    private final HomeState state;
    private final ReservationSender reservations;
    private final SessionQuota quota;
    private final ProposalQueue proposals;
    private final StepTimers timers = new StepTimers();
    private final Map<Long, Restoration> restorationsByAvatarId = new LinkedHashMap<>();

    SessionRestorations(
            NodeContext context,
            HomeState state,
            ReservationSender reservations,
            SessionQuota quota,
            ProposalQueue proposals) {
        this.context = context;
        this.state = state;
        this.reservations = reservations;
        this.quota = quota;
        this.proposals = proposals;
    }

    /** Returns whether the session of {@code attach} is being restored. Its gateway finds the avatar by repeating its search. */
    boolean tryRestoreSession(GatewayRequest.Attach attach) {
        if (!state.canRestoreSession(attach)) {
            return false;
        }

        restorationsByAvatarId.computeIfAbsent(
                attach.avatarId(), avatarId -> new Restoration(attach.sessionId(), createSearch(avatarId)));
        advance(attach.avatarId());
        return true;
    }

    void onAnswer(long avatarId, int regionId, boolean granted) {
        if (restorationsByAvatarId.get(avatarId) instanceof Restoration restoration) {
            restoration.search.onAnswer(regionId, granted);
            advance(avatarId);
        }
    }

    void onTick() {
        timers.takeDueKeys(context.nanoTime()).forEach(this::advance);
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

    private void advance(long avatarId) {
        Restoration restoration = restorationsByAvatarId.get(avatarId);
        if (restoration == null) {
            return;
        }
        restoration.search.advance();
        int regionId = restoration.search.getGrantedRegionId();
        if (regionId == 0) {
            timers.scheduleStep(avatarId, restoration.search.getStepDueNs());
        } else {
            restorationsByAvatarId.remove(avatarId);
            proposals.addCommand(new Command.RestoreSession(avatarId, restoration.sessionId, regionId));
        }
    }
}
