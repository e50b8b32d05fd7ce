package dev.throng.gateway;

import dev.throng.protocol.client.GatewayMessage;
import dev.throng.protocol.node.Directory;
import dev.throng.protocol.node.NodeEnvironment;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.IntPredicate;

/**
 * Relays voice frames to a group's sessions here, and directly to the other gateways that have some. It learns those
 * from the {@link GroupRendezvous} on the leader of the group's home shard. Recent frames are replayed to a session or
 * gateway that has just appeared, which covers the moment in which a migrating member is known nowhere.
 */
final class VoiceRelay {
    private static final long REPLAY_WINDOW_NS = TimeUnit.MILLISECONDS.toNanos(100);

    private record Frame(GatewayMessage.Voice voice, byte[] message, boolean local, long receivedNs) {}

    private static final class Group {
        final List<SessionVoice> members = new ArrayList<>();
        final Map<Integer, Long> peerExpiriesNs = new LinkedHashMap<>();
        final ArrayDeque<Frame> recentFrames = new ArrayDeque<>(2);

        void dropOldFrames(long nowNs) {
            while (!recentFrames.isEmpty() && nowNs - recentFrames.getFirst().receivedNs > REPLAY_WINDOW_NS) {
                recentFrames.removeFirst();
            }
        }
    }

    private final NodeEnvironment environment;
    private final Directory directory;
    private final ClusterLink link;
    private final Map<Long, Group> groups = new LinkedHashMap<>();
    private final Map<Integer, List<Long>> queuedPresence = new LinkedHashMap<>();

    VoiceRelay(NodeEnvironment environment, Directory directory, ClusterLink link) {
        this.environment = environment;
        this.directory = directory;
        this.link = link;
    }

    void addMember(long groupId, SessionVoice member) {
        Group group = getGroup(groupId);
        group.members.add(member);
        if (group.members.size() == 1) {
            queuePresence(groupId);
        }
    }

    void removeMember(long groupId, SessionVoice member) {
        getGroup(groupId).members.remove(member);
    }

    void replayRecentFrames(long groupId, SessionVoice member) {
        Group group = getGroup(groupId);
        group.dropOldFrames(environment.clock().nanoTime());
        group.recentFrames.forEach(frame -> member.deliverFrame(groupId, frame.voice.speakerId(), frame.message));
    }

    /** Relays the frame of a session on this gateway. */
    void publishFrame(long groupId, GatewayMessage.Voice voice) {
        Group group = getGroup(groupId);
        group.peerExpiriesNs
                .keySet()
                .forEach(nodeId -> link.sendToPeer(nodeId, new PeerMessage.GroupVoice(groupId, voice)));
        deliverFrame(groupId, voice, true);
    }

    void onPeerFrame(PeerMessage.GroupVoice message) {
        deliverFrame(message.groupId(), message.voice(), false);
    }

    /** Adds peers. They are removed only by expiry, because a new rendezvous starts with a partial list. */
    void onPlacement(PeerMessage.Placement placement) {
        long nowNs = environment.clock().nanoTime();
        Group group = getGroup(placement.groupId());
        group.dropOldFrames(nowNs);
        for (int nodeId : placement.nodeIds()) {
            if (nodeId != environment.nodeId()
                    && group.peerExpiriesNs.put(nodeId, nowNs + GroupRendezvous.EXPIRY_NS) == null) {
                for (Frame frame : group.recentFrames) {
                    if (frame.local) {
                        link.sendToPeer(nodeId, new PeerMessage.GroupVoice(placement.groupId(), frame.voice));
                    }
                }
            }
        }
    }

    /** Expires old state and renews every presence. Call it once a second. */
    void refresh(long nowNs) {
        groups.values().removeIf(group -> {
            group.dropOldFrames(nowNs);
            group.peerExpiriesNs.values().removeIf(expiryNs -> nowNs >= expiryNs);
            return group.members.isEmpty() && group.recentFrames.isEmpty();
        });
        renewPresence(_ -> true);
    }

    void renewPresence(IntPredicate homeFilter) {
        groups.forEach((groupId, group) -> {
            if (!group.members.isEmpty()
                    && homeFilter.test(directory.getCluster().findHomeShardId(groupId))) {
                queuePresence(groupId);
            }
        });
    }

    void flush() {
        if (!queuedPresence.isEmpty()) {
            queuedPresence.forEach((nodeId, groupIds) -> link.sendToPeer(nodeId, new PeerMessage.Presence(groupIds)));
            queuedPresence.clear();
        }
    }

    private void deliverFrame(long groupId, GatewayMessage.Voice voice, boolean local) {
        Group group = getGroup(groupId);
        var frame = new Frame(
                voice,
                GatewayMessage.CODEC.encode(voice),
                local,
                environment.clock().nanoTime());
        group.dropOldFrames(frame.receivedNs);
        group.recentFrames.add(frame);
        group.members.forEach(member -> member.deliverFrame(groupId, voice.speakerId(), frame.message));
    }

    private void queuePresence(long groupId) {
        int nodeId = directory.findLeaderNodeId(directory.getCluster().findHomeShardId(groupId));
        if (nodeId != 0) {
            queuedPresence.computeIfAbsent(nodeId, _ -> new ArrayList<>()).add(groupId);
        }
    }

    private Group getGroup(long groupId) {
        return groups.computeIfAbsent(groupId, _ -> new Group());
    }
}
