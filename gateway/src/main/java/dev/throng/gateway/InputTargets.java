package dev.throng.gateway;

import dev.throng.gateway.mirror.Mirror;
import dev.throng.gateway.mirror.RegionClock;
import dev.throng.protocol.game.Limits;
import dev.throng.protocol.node.Advertisement;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Where and when each region takes inputs. The cluster thread copies it from the directory and the mirror, and the {@link InputBatcher}
 * reads it on another thread. Ticks are periodic, so a copy stays valid while the cluster thread is late.
 */
final class InputTargets {
    static final int NO_REGION_ID = 0;
    private static final long REFRESH_INTERVAL_NS = Limits.TICK_NS / 2;

    private final Mirror mirror;
    private final Map<Integer, Integer> leaderNodeIdsByShardId = new ConcurrentHashMap<>();
    private volatile Map<Integer, RegionClock> clocksByRegionId = Map.of();
    private volatile RegionClock defaultClock;
    private long refreshDueNs = Long.MIN_VALUE;

    InputTargets(Mirror mirror) {
        this.mirror = mirror;
        defaultClock = mirror.findClock(NO_REGION_ID);
    }

    /** Takes an advertisement that the directory has accepted. Call it on the cluster thread. */
    void onAdvertisement(Advertisement.Shard shard) {
        leaderNodeIdsByShardId.put(shard.shardId(), shard.leaderNodeId());
    }

    /** Call it in each poll of the cluster thread. */
    void refresh(long nowNs) {
        if (nowNs < refreshDueNs) {
            return;
        }
        refreshDueNs = nowNs + REFRESH_INTERVAL_NS;
        Map<Integer, RegionClock> clocks = new LinkedHashMap<>();
        mirror.getRegions().forEach(region -> clocks.put(region.regionId, mirror.findClock(region.regionId)));
        clocksByRegionId = clocks;
        defaultClock = mirror.findClock(NO_REGION_ID);
    }

    /** Returns the last known leader of the region, or 0. */
    int findLeaderNodeId(int regionId) {
        return leaderNodeIdsByShardId.getOrDefault(regionId, 0);
    }

    /** Returns the clocks of the mirrored regions. Nobody changes the result. */
    Map<Integer, RegionClock> getClocks() {
        return clocksByRegionId;
    }

    /** Returns the region's clock, or for a region that is not mirrored, that of the one that was heard last. */
    RegionClock getClock(int regionId) {
        return clocksByRegionId.getOrDefault(regionId, defaultClock);
    }
}
