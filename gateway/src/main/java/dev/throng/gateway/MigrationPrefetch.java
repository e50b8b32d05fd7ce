package dev.throng.gateway;

import static dev.throng.gateway.GatewayTiming.PREFETCH_TIMEOUT_NS;

import dev.throng.gateway.mirror.DemandCollector;
import dev.throng.gateway.mirror.EntitySnapshot;
import dev.throng.gateway.mirror.Mirror;

/**
 * Mirrors the surroundings of an avatar whose session is about to migrate here, while its old gateway still serves it. The resume then
 * takes one round trip to the owner instead of three, which matters when that leader is slow. Use it on the cluster thread.
 */
final class MigrationPrefetch {

    /** One session's progress. */
    static final class Request {
        final long avatarId;
        private boolean started;
        private boolean covered;
        private long startNs;
        private long completionNs = Long.MAX_VALUE;

        Request(long avatarId) {
            this.avatarId = avatarId;
        }

        boolean isComplete(long nowNs) {
            return nowNs >= completionNs;
        }

        /** An offline avatar is about to log in, and has no view to continue. */
        void onOffline() {
            completionNs = Long.MIN_VALUE;
        }
    }

    private final Mirror mirror;
    private final DemandCollector demand;
    private final EntitySnapshot avatar = new EntitySnapshot();

    MigrationPrefetch(Mirror mirror) {
        this.mirror = mirror;
        demand = mirror.addReader(() -> {});
        demand.setEpoch(Long.MAX_VALUE);
    }

    /** Call it repeatedly until the request is complete, and {@link #flush} afterwards. */
    void advanceRequest(Request request, long nowNs) {
        if (request.covered) {
            return;
        }
        mirror.table.readEntity(mirror.table.findHandle(request.avatarId), avatar);
        if (!request.started) {
            request.started = true;
            request.startNs = nowNs;
            request.completionNs = Math.min(request.completionNs, nowNs + PREFETCH_TIMEOUT_NS);
            if (!avatar.isInWorld()) {
                demand.addAbsentAvatar(request.avatarId, true);
            }
        }
        if (avatar.isInWorld()) {
            demand.addViewer(avatar.position);
            request.covered = mirror.isCovered(avatar.position);
        }
        if (request.covered) {
            // The client's versions lag behind the mirror by less than these round trips took. It needs no fetch once
            // they have caught up.
            request.completionNs = Math.min(request.completionNs, nowNs + (nowNs - request.startNs));
        }
    }

    void flush() {
        demand.flush(mirror.getNowMs());
    }
}
