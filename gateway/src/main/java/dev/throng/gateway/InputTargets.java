package dev.throng.gateway;

import dev.throng.gateway.mirror.Mirror;
import dev.throng.gateway.mirror.RegionClock;
import dev.throng.protocol.game.Limits;
import dev.throng.protocol.node.Advertisement;
import java.util.Map;
import org.agrona.collections.Int2IntHashMap;
import org.agrona.collections.Int2ObjectHashMap;

/**
 * Where and when each region takes inputs. The cluster thread copies it from the directory and the mirror, and the {@link InputBatcher}
 * reads it on another thread. Ticks are periodic, so a copy stays valid while the cluster thread is late.
 */
final class InputTargets {
    static final int NO_REGION_ID = 0;
    private static final long REFRESH_INTERVAL_NS = Limits.TICK_NS / 2;

    private final Mirror mirror;

    // Both maps are replaced, never mutated. Shard identifiers would collide in the JDK's maps.
    private volatile Int2IntHashMap leaderNodeIdsByShardId = new Int2IntHashMap(0);
    private volatile Int2ObjectHashMap<RegionClock> clocksByRegionId = new Int2ObjectHashMap<>();

    private volatile RegionClock defaultClock;
    private long refreshDueNs = Long.MIN_VALUE;

    InputTargets(Mirror mirror) {
        this.mirror = mirror;
        defaultClock = mirror.findClock(NO_REGION_ID);
    }

    /** Takes an advertisement that the directory has accepted. Call it on the cluster thread. */
    void onAdvertisement(Advertisement.Shard shard) {
        if (shard.leaderNodeId() != findLeaderNodeId(shard.shardId())) {
            var leaderNodeIds = new Int2IntHashMap(leaderNodeIdsByShardId);
            leaderNodeIds.put(shard.shardId(), shard.leaderNodeId());
            leaderNodeIdsByShardId = leaderNodeIds;
        }
    }

    /** Call it in each poll of the cluster thread. */
    void refresh(long nowNs) {
        if (nowNs < refreshDueNs) {
            return;
        }
        refreshDueNs = nowNs + REFRESH_INTERVAL_NS;
        var clocks = new Int2ObjectHashMap<RegionClock>();
        mirror.getRegions().forEach(region -> clocks.put(region.regionId, mirror.findClock(region.regionId)));
        clocksByRegionId = clocks;
        defaultClock = mirror.findClock(NO_REGION_ID);
    }

    /** Returns the last known leader of the region, or 0. */
    int findLeaderNodeId(int regionId) {
        return leaderNodeIdsByShardId.get(regionId);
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
