package dev.throng.gateway;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;

/** Soft state that introduces the gateways of a group's sessions to each other. No voice frame passes through it. */
final class GroupRendezvous {
    /** Gateways renew their presence once a second. */
    static final long EXPIRY_NS = TimeUnit.SECONDS.toNanos(3);

    private final ClusterLink link;
    private final Map<Long, Map<Integer, Long>> expiriesByGroup = new LinkedHashMap<>();

    GroupRendezvous(ClusterLink link) {
        this.link = link;
    }

    /** Answers for each group that spans gateways: to all of them if the sender is new, otherwise to the sender. */
    void onPresence(int senderNodeId, PeerMessage.Presence presence, long nowNs) {
        Map<Integer, List<PeerMessage.Placement>> answers = new LinkedHashMap<>();
        for (long groupId : presence.groupIds()) {
            Map<Integer, Long> expiriesNs = expiriesByGroup.computeIfAbsent(groupId, _ -> new TreeMap<>());
            boolean added = expiriesNs.put(senderNodeId, nowNs + EXPIRY_NS) == null;
            if (expiriesNs.size() > 1) {
                var placement = new PeerMessage.Placement(groupId, List.copyOf(expiriesNs.keySet()));
                for (int nodeId : added ? placement.nodeIds() : List.of(senderNodeId)) {
                    answers.computeIfAbsent(nodeId, _ -> new ArrayList<>()).add(placement);
                }
            }
        }
        answers.forEach((nodeId, placements) -> link.sendToPeer(nodeId, new PeerMessage.Placements(placements)));
    }

    void expireEntries(long nowNs) {
        expiriesByGroup.values().removeIf(expiriesNs -> {
            expiriesNs.values().removeIf(expiryNs -> nowNs >= expiryNs);
            return expiriesNs.isEmpty();
        });
    }
}
