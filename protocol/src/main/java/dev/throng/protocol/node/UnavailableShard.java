package dev.throng.protocol.node;

import java.util.List;

/**
 * A shard that cannot commit, as its last leader described it.
 *
 * @param lastLeaderNodeId 0 if no running node has heard from a leader; {@code memberNodeIds} is then empty
 */
public record UnavailableShard(
        int shardId,
        boolean home,

        List<Rectangle> area,
        int avatarCount,
        int lastLeaderNodeId,
        List<Integer> memberNodeIds) {}
