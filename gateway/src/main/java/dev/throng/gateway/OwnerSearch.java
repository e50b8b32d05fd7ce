package dev.throng.gateway;

import static dev.throng.gateway.GatewayTiming.ARRIVAL_RETRY_INTERVAL_NS;
import static dev.throng.gateway.GatewayTiming.LOGIN_RETRY_INTERVAL_NS;
import static dev.throng.gateway.GatewayTiming.MAX_SEARCH_RETRY_INTERVAL_NS;
import static dev.throng.gateway.GatewayTiming.SEARCH_RETRY_INTERVAL_NS;

import dev.throng.protocol.game.Identity;
import dev.throng.protocol.game.Position;
import dev.throng.protocol.node.GatewayRequest;
import dev.throng.protocol.node.ShardIds;
import dev.throng.protocol.node.WorldNotice;
import java.util.concurrent.TimeUnit;
import org.agrona.collections.IntHashSet;
import org.jspecify.annotations.Nullable;

/**
 * Finds an avatar's owner and attaches a session there. It repeats its requests until the session discards it.
 *
 * <ol>
 *   <li>Without a region, a login sends {@code Login} and a resume sends {@code Locate} to the home shard.
 *   <li>With a region, it sends {@code Attach} there, and follows each {@code Located} with a newer ownership epoch.
 *   <li>A login that finds another session repeats {@code Attach} with the epoch of that session, to replace it.
 *   <li>A retry also asks the home shard, since the region may be gone or may have forgotten the avatar.
 *   <li>A resume that finds the avatar offline sends {@code Attach} to the home shard, whose answer is never stale.
 * </ol>
 */
final class OwnerSearch {
    /** {@code startNs} is the time of the client's first attempt, which can have used another gateway. */
    record Login(Position spawn, long startNs, boolean preferSavedPosition) {}

    /** The retry interval grows to this fraction of the search's age, so a shard that is behind gets fewer requests. */
    private static final int BACKOFF_DIVISOR = 3;

    private static final int MAX_ARRIVAL_RETRY_COUNT = 8;

    private final SessionContext context;
    private final Identity identity;
    private final long sessionId;
    private final @Nullable Login login;
    private final long startNs;
    private int regionId;
    private long ownershipEpoch = -1;
    private int replacedSessionEpoch;

    private int arrivalRetryCount;

    private long retryDueNs;
    private GatewayRequest.LoginChallenge challenge = GatewayRequest.LoginChallenge.NONE;

    /** {@code login} is null for a resume. {@code regionHint} may be any number, since it can come from a client. */
    OwnerSearch(SessionContext context, Identity identity, long sessionId, @Nullable Login login, int regionHint) {
        this.context = context;
        this.identity = identity;
        this.sessionId = sessionId;
        this.login = login;
        startNs = context.nanoTime();
        regionId = isRegion(regionHint) && context.shared().shardIds.contains(regionHint) ? regionHint : 0;
    }

    /** Creates the search of a session that has started with {@code sessionEpoch}. */
    static OwnerSearch createForResume(
            SessionContext context, Identity identity, long sessionId, int sessionEpoch, int regionHint) {
        var search = new OwnerSearch(context, identity, sessionId, null, regionHint);
        search.replacedSessionEpoch = sessionEpoch;
        return search;
    }

    /** Returns the region that probably owns the avatar, or 0. */
    int getRegionId() {
        return regionId;
    }

    void sendRequest() {
        long nowNs = context.nanoTime();
        long minIntervalNs = regionId == 0 && login != null ? LOGIN_RETRY_INTERVAL_NS : SEARCH_RETRY_INTERVAL_NS;
        retryDueNs =
                nowNs + Math.clamp((nowNs - startNs) / BACKOFF_DIVISOR, minIntervalNs, MAX_SEARCH_RETRY_INTERVAL_NS);
        if (regionId != 0) {
            context.sendRequest(
                    new GatewayRequest.Attach(regionId, identity, sessionId, login == null, replacedSessionEpoch));
        } else if (login != null) {
            long ageMs = TimeUnit.NANOSECONDS.toMillis(context.nanoTime() - login.startNs);
            context.sendRequest(new GatewayRequest.Login(
                    findHomeId(), identity, sessionId, login.spawn, ageMs, login.preferSavedPosition, challenge));
        } else {
            context.locateAvatar(identity.avatarId());
        }
    }

    /**
     * Returns whether {@code located} names a better region, to which the caller should now send a request.
     *
     * @param minRestoredSequence for the {@link GatewayRequest.Attach} of a resume that finds the avatar offline
     */
    boolean onLocated(WorldNotice.Located located, long minRestoredSequence) {
        boolean fromHome = located.senderShardId() == findHomeId();
        if (isRegion(located.regionId())) {

            if (located.ownershipEpoch() > ownershipEpoch) {
                boolean changed = located.regionId() != regionId;
                ownershipEpoch = located.ownershipEpoch();
                regionId = located.regionId();
                return changed;
            }
        } else if (fromHome) {
            onOffline(minRestoredSequence);
        }
        if (located.senderShardId() == regionId
                && located.regionId() != regionId
                && arrivalRetryCount < MAX_ARRIVAL_RETRY_COUNT) {
            arrivalRetryCount++;
            retryDueNs = Math.min(retryDueNs, context.nanoTime() + ARRIVAL_RETRY_INTERVAL_NS);
        }
        return false;
    }

    /** Repeats a login's {@code Attach} if {@code sessionEpoch} is newer than the epoch that it named. */
    void onOtherSession(int sessionEpoch) {
        if (sessionEpoch > replacedSessionEpoch) {
            replacedSessionEpoch = sessionEpoch;
            if (regionId != 0) {
                sendRequest();
            }
        }
    }

    void answerChallenge(GatewayRequest.LoginChallenge newChallenge) {
        challenge = newChallenge;
        if (regionId == 0) {
            sendRequest();
        }
    }

    void suspendLogin() {
        if (regionId == 0) {
            context.sendRequest(new GatewayRequest.SuspendLogin(findHomeId(), identity.avatarId(), sessionId));
        }
    }

    void onLeaderChange(IntHashSet shardIds) {
        if (shardIds.contains(regionId == 0 ? findHomeId() : regionId)) {
            sendRequest();
        }
    }

    void checkTimeout(long nowNs) {
        if (nowNs >= retryDueNs) {
            sendRequest();
            if (regionId != 0) {
                context.locateAvatar(identity.avatarId());
            }
        }
    }

    private int findHomeId() {
        return context.shared().homeMap.findShardId(identity.avatarId());
    }

    private void onOffline(long minRestoredSequence) {
        if (login != null) {
            regionId = 0;
            ownershipEpoch = -1;
        } else {
            context.sendRequest(new GatewayRequest.Attach(
                    findHomeId(), identity, sessionId, true, replacedSessionEpoch, minRestoredSequence));
        }
    }

    private static boolean isRegion(int shardId) {
        return shardId > 0 && !ShardIds.isHome(shardId);
    }
}
