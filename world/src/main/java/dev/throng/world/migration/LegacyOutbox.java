package dev.throng.world.migration;

import dev.throng.protocol.codec.ByteReader;
import dev.throng.protocol.codec.ByteWriter;
import dev.throng.protocol.codec.RecordCodec;
import dev.throng.protocol.node.ClusterDefinition;
import dev.throng.protocol.node.HomeMap;
import dev.throng.protocol.node.ShardIds;
import dev.throng.replication.channel.Channels;
import java.util.ArrayList;
import java.util.List;

/** A shard's channels with messages of formats 2 to 5, and the format of the entry that is being applied. */
final class LegacyOutbox {
    record HeldMessage(int targetShardId, LegacyChannelMessage message) {}

    record Routing(List<Integer> addedHomeIds, List<Integer> suspendedTargetIds, List<HeldMessage> heldMessages) {}

    private static final RecordCodec<Routing> ROUTING_CODEC = RecordCodec.of(Routing.class);

    private final int shardId;
    private final ClusterDefinition cluster;
    private final Channels channels = new Channels();
    private HomeMap homeMap;
    private List<Integer> suspendedTargetIds = List.of();
    private List<HeldMessage> heldMessages = new ArrayList<>();
    private int entryFormatVersion = LegacyShard.LAST_FORMAT_VERSION;

    LegacyOutbox(int shardId, ClusterDefinition cluster) {
        this.shardId = shardId;
        this.cluster = cluster;
        this.homeMap = new HomeMap(cluster);
    }

    int getShardId() {
        return shardId;
    }

    int getEntryFormatVersion() {
        return entryFormatVersion;
    }

    int findHomeShardId(long id) {
        return homeMap.findShardId(id);
    }

    List<Integer> listAddedHomeIds() {
        return homeMap.listAddedShardIds();
    }

    void setAddedHomeIds(List<Integer> addedHomeIds) {
        homeMap = new HomeMap(cluster).withAddedShards(addedHomeIds);
    }

    void send(int targetShardId, LegacyChannelMessage message) {
        if (isSuspended(targetShardId)) {
            heldMessages.add(new HeldMessage(targetShardId, message));
        } else {
            channels.send(resolveTarget(targetShardId, message), LegacyChannelMessage.CODEC.encode(message));
        }
    }

    void applyRedirect(LegacyCommand.Redirect redirect) {
        int homeId = redirect.received().targetShardId();
        channels.acknowledge(redirect.received());
        homeMap = homeMap.withAddedShards(redirect.childIds());
        channels.withdrawMessages(
                        homeId, payload -> resolveTarget(homeId, LegacyChannelMessage.CODEC.decode(payload)) != homeId)
                .forEach(payload -> send(homeId, LegacyChannelMessage.CODEC.decode(payload)));
    }

    void suspendTargets(List<Integer> targetShardIds) {
        suspendedTargetIds = targetShardIds;
        List<HeldMessage> messages = heldMessages;
        heldMessages = new ArrayList<>();
        messages.forEach(held -> send(held.targetShardId, held.message));
    }

    boolean hasSuspendedTargets() {
        return !suspendedTargetIds.isEmpty();
    }

    void sendToEntity(long entityId, int regionHint, LegacyEntityMessage message) {
        send(
                regionHint != 0 ? regionHint : findHomeShardId(entityId),
                new LegacyChannelMessage.ToEntity(entityId, 0, ShardIds.isHome(shardId) ? 0 : shardId, message));
    }

    void sendToGroup(LegacyGroupMessage message) {
        send(findHomeShardId(message.groupId()), new LegacyChannelMessage.ToGroup(message));
    }

    void sendGrantOutcome(long itemId, boolean accepted) {
        send(findHomeShardId(itemId), new LegacyChannelMessage.GrantOutcome(itemId, accepted));
    }

    Channels getChannels() {
        return channels;
    }

    void setEntryFormatVersion(int formatVersion) {
        entryFormatVersion = formatVersion;
    }

    Routing getRouting() {
        return new Routing(listAddedHomeIds(), suspendedTargetIds, heldMessages);
    }

    void write(ByteWriter writer) {
        channels.write(writer);
        ROUTING_CODEC.write(writer, getRouting());
    }

    void read(ByteReader reader, int formatVersion) {
        channels.read(reader);
        Routing routing =
                formatVersion == 2 ? new Routing(List.of(), List.of(), List.of()) : ROUTING_CODEC.read(reader);
        setAddedHomeIds(routing.addedHomeIds);
        suspendedTargetIds = routing.suspendedTargetIds;
        heldMessages = new ArrayList<>(routing.heldMessages);
    }

    private int resolveTarget(int targetShardId, LegacyChannelMessage message) {
        return ShardIds.isHome(targetShardId) && message instanceof LegacyChannelMessage.Addressed addressed
                ? findHomeShardId(addressed.getSubjectId())
                : targetShardId;
    }

    private boolean isSuspended(int targetShardId) {
        return hasSuspendedTargets()
                && (ShardIds.isHome(targetShardId)
                        ? suspendedTargetIds.stream().anyMatch(ShardIds::isHome)
                        : suspendedTargetIds.contains(targetShardId));
    }
}
