package dev.throng.gateway.area;

import dev.throng.protocol.client.Endpoint;
import dev.throng.protocol.node.Advertisement;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a gateway's sessions within a compact area, which bounds its mirror. It redirects the logins of other areas, and slowly moves the
 * sessions that came here otherwise, as in a failover. A session's key is that of its start, so no session follows a teleport.
 * Only {@link #refresh} needs the cluster thread.
 */
public final class AreaBalancer {
    /** A session that can be asked, from any thread, to migrate. */
    public interface MovableSession {
        void requestMove(Endpoint target);
    }

    /** A mirror of fewer avatars costs less than the redirects, and their keys predict little. */
    static final int MIN_POOL_SESSION_COUNT = 2_000;

    /** A resume costs its target about 1.4 ms. The last group of a refresh moves whole. */
    static final int MAX_MOVES_PER_REFRESH = 20;

    private final int ownId;
    private final RandomGenerator random;
    private final Map<MovableSession, Integer> keyBySession = new ConcurrentHashMap<>();
    private volatile @Nullable AreaMap map;

    public AreaBalancer(int ownId, RandomGenerator random) {
        this.ownId = ownId;
        this.random = random;
    }

    public void addSession(MovableSession session, int key) {
        keyBySession.put(session, key);
    }

    public void removeSession(MovableSession session) {
        keyBySession.remove(session);
    }

    /** Returns the gateway to which a login with {@code key} is redirected, or null if it stays. */
    public @Nullable Endpoint takeLoginTarget(int key) {
        AreaMap current = map;
        return current == null ? null : current.takeLoginTarget(key);
    }

    /** Returns whether the pool is divided by area. The ranges then balance the session counts too. */
    public boolean isActive() {
        return map != null;
    }

    /** Returns the distribution of this gateway's sessions, for its advertisement. */
    public List<Integer> describeSessions() {
        return AreaKeys.selectQuantiles(
                keyBySession.values().stream().mapToInt(Integer::intValue).toArray(), ownId);
    }

    /**
     * Divides the pool anew, and asks some sessions of other areas to move. Call it once a second.
     *
     * @param members all known gateways of the pool
     * @param available those that are live and not draining
     */
    public void refresh(List<Advertisement.Gateway> members, List<Advertisement.Gateway> available) {
        int sessionCount = available.stream()
                .filter(gateway -> !gateway.areaKeys().isEmpty())
                .mapToInt(Advertisement.Gateway::sessionCount)
                .sum();
        boolean serving = available.stream().anyMatch(gateway -> gateway.getGatewayId() == ownId);
        if (!serving || available.size() < 2 || sessionCount < MIN_POOL_SESSION_COUNT) {
            map = null;
            return;
        }
        var refreshed = new AreaMap(ownId, members, available);
        moveSessions(refreshed);
        map = refreshed;
    }

    /** The order is random, so clients that cannot follow a redirect block no others. */
    private void moveSessions(AreaMap areas) {
        Map<Integer, List<MovableSession>> sessionsByKey = new TreeMap<>();
        keyBySession.forEach((session, key) -> {
            if (areas.isMisplaced(key)) {
                sessionsByKey.computeIfAbsent(key, _ -> new ArrayList<>()).add(session);
            }
        });
        List<Map.Entry<Integer, List<MovableSession>>> groups = new ArrayList<>(sessionsByKey.entrySet());
        Collections.shuffle(groups, random);
        int moveCount = 0;
        for (int index = 0; index < groups.size() && moveCount < MAX_MOVES_PER_REFRESH; index++) {
            List<MovableSession> sessions = groups.get(index).getValue();
            Endpoint target = areas.takeMoveTarget(groups.get(index).getKey(), sessions.size());
            if (target != null) {
                sessions.forEach(session -> session.requestMove(target));
                moveCount += sessions.size();
            }
        }
    }
}
