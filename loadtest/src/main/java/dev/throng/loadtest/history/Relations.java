package dev.throng.loadtest.history;

import dev.throng.protocol.game.AvatarState;
import dev.throng.protocol.game.EntityEvent;
import dev.throng.protocol.game.Roster;
import dev.throng.protocol.game.Trade;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;

/** One avatar's group members, trade partners and pins. It also checks that group traffic reaches only members. */
final class Relations {
    /** How far apart two members may learn of a roster change, a failover included. */
    private static final long ROSTER_LAG_US = 4_000_000;

    private static final int MAX_UNEXPLAINED_DELIVERIES = 256;

    /** {@code groupId} is that of a chat. It is 0 for voice, which names only its speaker. */
    private record Delivery(long speakerId, long groupId, long timeUs) {}

    private final Session session;
    private final List<Trade> openTrades = new ArrayList<>();
    private final Map<Long, Long> pinnedSinceUs = new HashMap<>();
    private final Map<Long, Long> relatedSinceUs = new HashMap<>();
    private final Map<Long, Long> formerMemberLeftUs = new HashMap<>();
    private final Map<Long, Long> formerGroupLeftUs = new HashMap<>();
    private final ArrayDeque<Delivery> unexplainedDeliveries = new ArrayDeque<>();

    /** The roster without boxing, since each voice frame searches it. */
    private long[] sortedMemberIds = {};

    Relations(Session session) {
        this.session = session;
    }

    boolean hasOpenTrade() {
        return !openTrades.isEmpty();
    }

    boolean isMember(long avatarId) {
        return Arrays.binarySearch(sortedMemberIds, avatarId) >= 0;
    }

    boolean isRelated(long avatarId) {
        return avatarId == session.avatarId || relatedSinceUs.containsKey(avatarId);
    }

    /** Returns the avatars that have been related without interruption since {@code timeUs}. */
    List<Long> findRelatedSince(long timeUs) {
        return findKeysSince(relatedSinceUs, timeUs);
    }

    boolean isRelatedSince(long avatarId, long timeUs) {
        return relatedSinceUs.getOrDefault(avatarId, Long.MAX_VALUE) <= timeUs;
    }

    boolean isPinnedSince(long avatarId, long timeUs) {
        return pinnedSinceUs.getOrDefault(avatarId, Long.MAX_VALUE) <= timeUs;
    }

    /** Returns the avatars that have been pinned, and not related, since {@code timeUs}. */
    List<Long> findPinnedSince(long timeUs) {
        return findKeysSince(pinnedSinceUs, timeUs).stream()
                .filter(avatarId -> !isRelated(avatarId))
                .toList();
    }

    private static List<Long> findKeysSince(Map<Long, Long> timesUs, long timeUs) {
        return timesUs.entrySet().stream()
                .filter(entry -> entry.getValue() <= timeUs)
                .map(Map.Entry::getKey)
                .sorted()
                .toList();
    }

    void setState(AvatarState state, long nowUs) {
        openTrades.clear();
        openTrades.addAll(state.openTrades());
        setRoster(state.roster(), nowUs);
        updateRelated(nowUs);
    }

    void setPinned(long avatarId, boolean pinned, long nowUs) {
        if (pinned) {
            pinnedSinceUs.putIfAbsent(avatarId, nowUs);
        } else {
            pinnedSinceUs.remove(avatarId);
        }
    }

    void onOwnEvent(EntityEvent event, long version, long nowUs) {
        switch (event) {
            case EntityEvent.GroupChanged changed -> {
                session.recordJoins(changed.roster(), version);
                setRoster(changed.roster(), nowUs);
            }
            case EntityEvent.TradeOpened opened -> openTrades.add(opened.trade());
            case EntityEvent.TradeClosed closed ->
                openTrades.removeIf(trade ->
                        trade.offererId() == closed.offererId() && trade.offerSequence() == closed.offerSequence());
            default -> {
                return;
            }
        }
        updateRelated(nowUs);
    }

    /** Notes a chat to {@code groupId}, or voice if that is 0. One that the roster does not explain is judged later, since the roster may be behind. */
    void onGroupDelivery(long speakerId, long groupId, long nowUs) {
        if (!wasAddresseeSince(speakerId, groupId, nowUs - ROSTER_LAG_US)
                && unexplainedDeliveries.size() < MAX_UNEXPLAINED_DELIVERIES) {
            unexplainedDeliveries.add(new Delivery(speakerId, groupId, nowUs));
        }
    }

    void checkDeliveries(long nowUs) {
        while (!unexplainedDeliveries.isEmpty() && unexplainedDeliveries.element().timeUs < nowUs - ROSTER_LAG_US) {
            Delivery delivery = unexplainedDeliveries.remove();
            if (!wasAddresseeSince(delivery.speakerId, delivery.groupId, delivery.timeUs)) {
                session.reportViolation(
                        Promise.P3,
                        "received %s from avatar %d, which is not in its group %d",
                        delivery.groupId == 0 ? "voice" : "group chat",
                        delivery.speakerId,
                        session.roster.groupId());
            }
        }
    }

    private boolean wasAddresseeSince(long speakerId, long groupId, long timeUs) {
        return groupId == 0
                ? wasMemberSince(speakerId, timeUs)
                : groupId == session.roster.groupId()
                        || formerGroupLeftUs.getOrDefault(groupId, Long.MIN_VALUE) >= timeUs;
    }

    private boolean wasMemberSince(long avatarId, long timeUs) {
        return isMember(avatarId) || formerMemberLeftUs.getOrDefault(avatarId, Long.MIN_VALUE) >= timeUs;
    }

    private void setRoster(Roster roster, long nowUs) {
        if (!roster.equals(session.roster)) {
            formerMemberLeftUs.values().removeIf(leftUs -> leftUs < nowUs - 4 * ROSTER_LAG_US);
            formerGroupLeftUs.values().removeIf(leftUs -> leftUs < nowUs - 4 * ROSTER_LAG_US);
            formerGroupLeftUs.put(session.roster.groupId(), nowUs);
            session.roster.memberIds().forEach(memberId -> formerMemberLeftUs.put(memberId, nowUs));
            if (roster.groupId() != session.leavingGroupId) {
                session.leavingGroupId = 0;
            }
            if (roster.groupId() != session.roster.groupId()) {
                session.groupChangedUs = nowUs;
            }
            session.rosterChangedUs = nowUs;
            session.roster = roster;
            sortedMemberIds = roster.memberIds().stream()
                    .mapToLong(Long::longValue)
                    .sorted()
                    .toArray();
        }
    }

    private void updateRelated(long nowUs) {
        var relatedIds = new HashSet<>(session.roster.memberIds());
        for (Trade trade : openTrades) {
            relatedIds.add(trade.offererId() == session.avatarId ? trade.receiverId() : trade.offererId());
        }
        pinnedSinceUs.replaceAll((avatarId, sinceUs) -> isRelated(avatarId) ? nowUs : sinceUs);
        relatedSinceUs.keySet().retainAll(relatedIds);
        relatedIds.forEach(avatarId -> relatedSinceUs.putIfAbsent(avatarId, nowUs));
    }
}
