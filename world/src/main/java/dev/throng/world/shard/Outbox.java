package dev.throng.world.shard;

import dev.throng.protocol.codec.ByteReader;
import dev.throng.protocol.codec.ByteWriter;
import dev.throng.protocol.codec.RecordCodec;
import dev.throng.protocol.node.ClusterDefinition;
import dev.throng.protocol.node.HomeMap;
import dev.throng.protocol.node.ShardIds;
import dev.throng.replication.channel.Channels;
import dev.throng.world.entity.EntityMessage;
import dev.throng.world.entity.GroupMessage;
import dev.throng.world.entity.MessageSender;
import dev.throng.world.feed.FeedEvent;
import dev.throng.world.feed.FeedLog;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/**
 * A shard's typed access to its channels. It routes to home shards by a replicated {@link HomeMap}, which changes only together with
 * the channels, so the messages for one identifier stay in order through a split.
 */
public final class Outbox implements MessageSender {
    public record HeldMessage(int targetShardId, ChannelMessage message) {}

    public record Routing(
            List<Integer> addedHomeIds, List<Integer> suspendedTargetIds, List<HeldMessage> heldMessages) {}

    private static final RecordCodec<Routing> ROUTING_CODEC = RecordCodec.of(Routing.class);

    private final int shardId;
    private final ClusterDefinition cluster;
    private final Channels channels = new Channels();
    private final FeedLog feed = new FeedLog();
    private HomeMap homeMap;
    private List<Integer> suspendedTargetIds = List.of();
    private List<HeldMessage> heldMessages = new ArrayList<>();

    public Outbox(int shardId, ClusterDefinition cluster) {
        this.shardId = shardId;
        this.cluster = cluster;
        this.homeMap = new HomeMap(cluster);
    }

    public int getShardId() {
        return shardId;
    }

    public int findHomeShardId(long id) {
        return homeMap.findShardId(id);
    }

    public List<Integer> listAddedHomeIds() {
        return homeMap.listAddedShardIds();
    }

    /** Sets the map of a shard that has sent nothing yet. */
    public void setAddedHomeIds(List<Integer> addedHomeIds) {
        homeMap = new HomeMap(cluster).withAddedShards(addedHomeIds);
    }

    public void send(int targetShardId, ChannelMessage message) {
        if (isSuspended(targetShardId)) {
            heldMessages.add(new HeldMessage(targetShardId, message));
        } else {
            channels.send(resolveTarget(targetShardId, message), ChannelMessage.CODEC.encode(message));
        }
    }

    /** Adds a home shard's children to the map, and moves the messages that it has not applied for them to their channels. */
    public void applyRedirect(Command.Redirect redirect) {
        int homeId = redirect.received().targetShardId();
        channels.acknowledge(redirect.received());
        homeMap = homeMap.withAddedShards(redirect.childIds());
        channels.withdrawMessages(
                        homeId, payload -> resolveTarget(homeId, ChannelMessage.CODEC.decode(payload)) != homeId)
                .forEach(payload -> send(homeId, ChannelMessage.CODEC.decode(payload)));
    }

    /** Holds back the messages for {@code targetShardIds}, and sends those that were held for other shards. */
    public void suspendTargets(List<Integer> targetShardIds) {
        suspendedTargetIds = targetShardIds;
        List<HeldMessage> messages = heldMessages;
        heldMessages = new ArrayList<>();
        messages.forEach(held -> send(held.targetShardId, held.message));
    }

    public boolean hasSuspendedTargets() {
        return !suspendedTargetIds.isEmpty();
    }

    @Override
    public void sendToEntity(long entityId, int regionHint, EntityMessage message) {
        send(
                regionHint != 0 ? regionHint : findHomeShardId(entityId),
                new ChannelMessage.ToEntity(entityId, 0, ShardIds.isHome(shardId) ? 0 : shardId, message));
    }

    @Override
    public void sendToGroup(GroupMessage message) {
        send(findHomeShardId(message.groupId()), new ChannelMessage.ToGroup(message));
    }

    @Override
    public void sendGrantOutcome(long itemId, boolean accepted) {
        send(findHomeShardId(itemId), new ChannelMessage.GrantOutcome(itemId, accepted));
    }

    @Override
    public void recordEvent(FeedEvent event) {
        feed.appendEvent(event);
    }

    @Override
    public long getFeedOrder() {
        return feed.getOrder();
    }

    /** Returns the feed, which {@link #write} omits. */
    public FeedLog getFeed() {
        return feed;
    }

    public Channels getChannels() {
        return channels;
    }

    /** Returns the shards that can hold something of this one's, or will. A home shard that a split created counts once it has a range. */
    List<Integer> listDependentShardIds() {
        return Stream.concat(
                        Stream.concat(
                                        channels.getPeerShardIds().stream(),
                                        heldMessages.stream().map(HeldMessage::targetShardId))
                                .filter(peerId -> ShardIds.getAddedHomeIndex(peerId) == 0),
                        listAddedHomeIds().stream())
                .distinct()
                .toList();
    }

    int countMessages() {
        return channels.countOutboxMessages() + heldMessages.size();
    }

    void write(ByteWriter writer) {
        channels.write(writer);
        ROUTING_CODEC.write(writer, new Routing(listAddedHomeIds(), suspendedTargetIds, heldMessages));
    }

    void read(ByteReader reader) {
        channels.read(reader);
        setRouting(ROUTING_CODEC.read(reader));
    }

    /** Takes the state that {@link dev.throng.world.migration} has converted. */
    public void importState(Channels source, Routing routing) {
        var writer = new ByteWriter();
        source.write(writer);
        channels.read(new ByteReader(writer.toByteArray()));
        setRouting(routing);
    }

    private void setRouting(Routing routing) {
        setAddedHomeIds(routing.addedHomeIds);
        suspendedTargetIds = routing.suspendedTargetIds;
        heldMessages = new ArrayList<>(routing.heldMessages);
    }

    /** A forwarding hint can name a home shard that has split since. */
    private int resolveTarget(int targetShardId, ChannelMessage message) {
        return ShardIds.isHome(targetShardId) && message instanceof ChannelMessage.Addressed addressed
                ? findHomeShardId(addressed.getSubjectId())
                : targetShardId;
    }

    /** All home shards count as one target, since a redirect moves messages between them. */
    private boolean isSuspended(int targetShardId) {
        return hasSuspendedTargets()
                && (ShardIds.isHome(targetShardId)
                        ? suspendedTargetIds.stream().anyMatch(ShardIds::isHome)
                        : suspendedTargetIds.contains(targetShardId));
    }
}
