package dev.throng.world.cluster;

import dev.throng.protocol.node.Advertisement;
import dev.throng.protocol.node.Directory;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** How a changed advertisement is forwarded. A routine one follows the broadcast tree of its origin. */
enum Dissemination {
    /** Whole and to every peer, since it may report the failure of a tree's node: leaders, membership, node states and settings. */
    FLOOD(3),
    /** A routine change of the split tree. */
    URGENT(3),
    /** A routine change of what gateways subscribe to. */
    PROMPT(30),
    /** A routine change of load, which waits for the next heartbeat. */
    PERIODIC(100);

    /** The minimum time since the previous batch to the same peer. */
    final long intervalNs;

    Dissemination(int intervalMs) {
        intervalNs = TimeUnit.MILLISECONDS.toNanos(intervalMs);
    }

    /** Call it before {@code directory} stores {@code advertisement}. */
    static Dissemination classify(Advertisement advertisement, Directory directory) {
        return switch (advertisement) {
            case Advertisement.Suspicion _, Advertisement.CommittedSettings _ -> FLOOD;
            case Advertisement.Node node -> {
                Advertisement.Node known = directory.findNode(node.getNodeId());
                yield known == null
                                || directory.isSuspected(node.getNodeId())
                                || known.state() != node.state()
                                || !known.descriptor().equals(node.descriptor())
                        ? FLOOD
                        : PERIODIC;
            }
            case Advertisement.Gateway gateway -> {
                Advertisement.Gateway known = directory.findGateway(gateway.getGatewayId());
                yield known == null
                                || known.suspected()
                                || gateway.suspected()
                                || known.draining() != gateway.draining()
                                || !known.leaseNodeIds().equals(gateway.leaseNodeIds())
                                || !known.descriptor().equals(gateway.descriptor())
                        ? FLOOD
                        : gateway.lateness().differsSignificantly(known.lateness()) ? PROMPT : PERIODIC;
            }
            case Advertisement.Shard shard -> classifyShard(directory.findShard(shard.shardId()), shard);
        };
    }

    /** Returns the root of the advertisement's broadcast tree, or 0. Only a flooded change alters it. */
    static int getOriginId(Advertisement advertisement) {
        return switch (advertisement) {
            case Advertisement.Suspicion suspicion -> suspicion.node().getNodeId();
            case Advertisement.Node node -> node.getNodeId();
            case Advertisement.Gateway gateway ->
                gateway.leaseNodeIds().isEmpty() ? 0 : gateway.leaseNodeIds().getFirst();
            case Advertisement.Shard shard -> shard.leaderNodeId();
            case Advertisement.CommittedSettings _ -> 0;
        };
    }

    private static Dissemination classifyShard(Advertisement.@Nullable Shard known, Advertisement.Shard shard) {
        if (known == null || known.term() != shard.term()) {
            return FLOOD;
        }
        if (!known.leaves().equals(shard.leaves())) {
            return URGENT;
        }
        boolean covered = shard.coverage().stream()
                .allMatch(bounds -> known.coverage().stream().anyMatch(outer -> outer.contains(bounds)));
        return covered && known.performers().equals(shard.performers()) ? PERIODIC : PROMPT;
    }
}
