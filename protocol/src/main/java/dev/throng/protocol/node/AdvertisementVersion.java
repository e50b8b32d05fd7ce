package dev.throng.protocol.node;

import org.jspecify.annotations.Nullable;

/**
 * The position of an advertisement in the order of its subject.
 *
 * @param key a shard identifier, 0 for the settings, a negated node identifier, or less for a gateway
 */
public record AdvertisementVersion(int key, long major, long minor) {
    public static AdvertisementVersion of(Advertisement advertisement) {
        return switch (advertisement) {
            case Advertisement.Node node -> new AdvertisementVersion(-node.getNodeId(), node.sequence(), 0);
            case Advertisement.Suspicion(Advertisement.Node node) ->
                new AdvertisementVersion(-node.getNodeId(), node.sequence(), 1);
            case Advertisement.Shard shard -> new AdvertisementVersion(shard.shardId(), shard.term(), shard.sequence());
            case Advertisement.CommittedSettings committed ->
                new AdvertisementVersion(0, committed.settings().version(), 0);
            case Advertisement.Gateway gateway ->
                new AdvertisementVersion(
                        -ShardIds.MAX_NODE_ID - gateway.getGatewayId(),
                        gateway.sequence(),
                        gateway.suspected() ? 1 : 0);
        };
    }

    public boolean isNewerThan(AdvertisementVersion other) {
        return major > other.major || (major == other.major && minor > other.minor);
    }

    /** Returns the advertisement with this key in {@code directory}, whatever its version. A suspected node has its last own one. */
    public @Nullable Advertisement findStored(Directory directory) {
        if (key >= 0) {
            return key == 0 ? new Advertisement.CommittedSettings(directory.getSettings()) : directory.findShard(key);
        }
        return -key <= ShardIds.MAX_NODE_ID
                ? directory.findNode(-key)
                : directory.findGateway(-key - ShardIds.MAX_NODE_ID);
    }
}
