package dev.throng.server.admin;

import dev.throng.protocol.node.Advertisement;
import dev.throng.protocol.node.Directory;
import dev.throng.protocol.node.NodeDescriptor;
import dev.throng.protocol.node.NodeState;
import dev.throng.protocol.node.UnavailableShard;
import dev.throng.world.cluster.ReplicaPlacement;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/** The failures, recoveries and operations that one server's directory has shown since its start. Only the directory's thread may use it. */
public final class HealthHistory {
    static final int MAX_EVENT_COUNT = 200;

    private static final int MAX_LISTED_SHARD_COUNT = 8;
    private static final String IN_SERVICE = "in service";
    private static final String DOWN = "down";

    /** {@code kind} is {@code fault}, {@code recovery} or {@code operation}. */
    public record Event(long timeMs, String kind, String summary, String reason) {}

    private record Server(long bootNonce, String state) {}

    private final ArrayDeque<Event> events = new ArrayDeque<>();
    private final Map<Integer, Server> serversById = new HashMap<>();
    private final Map<Integer, Set<Integer>> membersByShardId = new HashMap<>();

    /** Whether each shard that has committed since this server's start still can. */
    private final Map<Integer, Boolean> availabilityByShardId = new HashMap<>();

    private long settingsVersion;
    private long nowMs;

    /** Returns the newest events, oldest first. */
    public List<Event> listEvents() {
        return List.copyOf(events);
    }

    public void recordChanges(Directory directory, List<UnavailableShard> unavailableShards, long timeMs) {
        nowMs = timeMs;
        for (Advertisement.Node node : directory.listNodes()) {
            // With sequence 0, the entry is from the registry.
            if (node.sequence() > 0) {
                recordServer(node.descriptor(), directory.isLive(node.getNodeId()), node.state());
            }
        }
        for (Advertisement.Gateway gateway : directory.listGateways()) {
            if (!gateway.isEmbedded()) {
                NodeState state = gateway.draining() ? NodeState.DRAINING : NodeState.ACTIVE;
                recordServer(gateway.descriptor(), directory.isGatewayLive(gateway.getGatewayId()), state);
            }
        }
        recordShards(
                directory,
                unavailableShards.stream().map(UnavailableShard::shardId).collect(Collectors.toSet()));
        if (directory.getSettings().version() > settingsVersion) {
            settingsVersion = directory.getSettings().version();
            addEvent("operation", "settings", "version " + settingsVersion);
        }
    }

    private void recordServer(NodeDescriptor descriptor, boolean live, NodeState nodeState) {
        String state = !live
                ? DOWN
                : nodeState == NodeState.ACTIVE ? IN_SERVICE : nodeState.name().toLowerCase(Locale.ROOT);
        Server previous = serversById.put(descriptor.nodeId(), new Server(descriptor.bootNonce(), state));
        if (previous == null || (previous.bootNonce == descriptor.bootNonce() && previous.state.equals(state))) {
            return;
        }
        String summary = (descriptor.hasWorld() ? "node " : "gateway ") + descriptor.nodeId();
        if (!live) {
            addEvent("fault", summary, DOWN);
        } else if (previous.bootNonce != descriptor.bootNonce()) {
            addEvent("recovery", summary, "restarted, " + state);
        } else {
            addEvent(previous.state.equals(DOWN) ? "recovery" : "operation", summary, state);
        }
    }

    /** One failure changes many shards, so they share an event. */
    private void recordShards(Directory directory, Set<Integer> unavailableIds) {
        List<Integer> stoppedIds = new ArrayList<>();
        List<Integer> resumedIds = new ArrayList<>();
        List<Integer> movedIds = new ArrayList<>();
        for (Advertisement.Shard shard : directory.getShards()) {
            boolean available = !unavailableIds.contains(shard.shardId());
            if (available || availabilityByShardId.containsKey(shard.shardId())) {
                Boolean previous = availabilityByShardId.put(shard.shardId(), available);
                if (previous != null && previous != available) {
                    (available ? resumedIds : stoppedIds).add(shard.shardId());
                }
            }
            // A replacement passes through six members.
            if (shard.replication().memberNodeIds().size() == ReplicaPlacement.REPLICA_COUNT) {
                Set<Integer> members = Set.copyOf(shard.replication().memberNodeIds());
                Set<Integer> previous = membersByShardId.put(shard.shardId(), members);
                if (previous != null && !previous.equals(members)) {
                    movedIds.add(shard.shardId());
                }
            }
        }
        addShardEvent("fault", stoppedIds, "cannot commit");
        addShardEvent("recovery", resumedIds, "commits again");
        addShardEvent("recovery", movedIds, "replica rebuilt on another node");
    }

    private void addShardEvent(String kind, List<Integer> shardIds, String reason) {
        if (shardIds.size() > MAX_LISTED_SHARD_COUNT) {
            addEvent(kind, shardIds.size() + " shards", reason);
        } else if (!shardIds.isEmpty()) {
            addEvent(
                    kind,
                    shardIds.stream().sorted().map(String::valueOf).collect(Collectors.joining(", ", "shard ", "")),
                    reason);
        }
    }

    private void addEvent(String kind, String summary, String reason) {
        if (events.size() == MAX_EVENT_COUNT) {
            events.remove();
        }
        events.add(new Event(nowMs, kind, summary, reason));
    }
}
