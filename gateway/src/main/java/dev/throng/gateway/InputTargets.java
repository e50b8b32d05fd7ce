package dev.throng.gateway;

import dev.throng.gateway.mirror.Mirror;
import dev.throng.gateway.mirror.RegionMirror;
import dev.throng.protocol.game.Limits;
import dev.throng.protocol.node.Advertisement;
import dev.throng.protocol.node.GatewayRequest;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Where and when each region takes inputs. The cluster thread copies it from the directory and the mirror, and the {@link InputBatcher}
 * reads it on another thread. Ticks are periodic, so a copy stays valid while the cluster thread is late.
 */
final class InputTargets {
    private static final long REFRESH_INTERVAL_NS = Limits.TICK_NS / 2;

    /**
     * A region's clock.
     *
     * @param tickTimeNs see {@link Mirror#findTickTimeNs}
     * @param leaderTimeNs what the leader's clock read at {@code tickTimeNs}, or {@link GatewayRequest.Inputs#UNKNOWN_TIME_NS}
     */
    record Timing(long tickTimeNs, long leaderTimeNs) {
        long toLeaderTimeNs(long timeNs) {
            return leaderTimeNs == GatewayRequest.Inputs.UNKNOWN_TIME_NS
                    ? leaderTimeNs
                    : leaderTimeNs + timeNs - tickTimeNs;
        }
    }

    private final Mirror mirror;
    private final Map<Integer, Integer> leaderNodeIdsByShardId = new ConcurrentHashMap<>();
    private volatile Map<Integer, Timing> timingsByRegionId = Map.of();
    private volatile Timing defaultTiming;
    private long refreshDueNs = Long.MIN_VALUE;

    InputTargets(Mirror mirror) {
        this.mirror = mirror;
        defaultTiming = createDefaultTiming();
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
        Map<Integer, Timing> timings = new LinkedHashMap<>();
        for (RegionMirror region : mirror.getRegions()) {
            long tickTimeNs = mirror.findTickTimeNs(region.regionId);
            timings.put(
                    region.regionId, new Timing(tickTimeNs, mirror.estimateLeaderTimeNs(region.regionId, tickTimeNs)));
        }
        timingsByRegionId = timings;
        defaultTiming = createDefaultTiming();
    }

    /** Returns the last known leader of the region, or 0. */
    int findLeaderNodeId(int regionId) {
        return leaderNodeIdsByShardId.getOrDefault(regionId, 0);
    }

    /** Returns the clocks of the mirrored regions. Nobody changes the result. */
    Map<Integer, Timing> getTimings() {
        return timingsByRegionId;
    }

    /** Returns the region's clock, or for a region that is not mirrored, that of the one that was heard last. */
    Timing getTiming(int regionId) {
        return timingsByRegionId.getOrDefault(regionId, defaultTiming);
    }

    private Timing createDefaultTiming() {
        return new Timing(mirror.getTickTimeNs(), GatewayRequest.Inputs.UNKNOWN_TIME_NS);
    }
}
