package dev.throng.gateway.stream;

import java.util.Collection;
import java.util.Comparator;
import java.util.List;

/**
 * Orders a tick's updates, which a leader can send only one after the other. The gateways of a region's towns come first. A crowd's
 * gateways follow in the same order at every leader: each waits for all of the crowd's regions, so in different orders all would wait for
 * the end of some leader's burst. See journal/node-tick-path.md.
 */
final class SendOrder {
    /** A slot with this many subscribers is in a crowd, whose viewers are spread over many gateways. */
    private static final int MIN_CROWD_SUBSCRIBER_COUNT = 16;

    /** Fewer slots outside crowds, as for pins and distant members, give no priority. */
    private static final int SLOTS_PER_PRIORITY = 32;

    private record Ranked(Subscriber subscriber, int priority) {}

    private SendOrder() {}

    static List<Subscriber> sortSubscribers(Collection<Subscriber> subscribers) {
        int blockCount = subscribers.stream()
                .mapToInt(subscriber -> Math.ceilDiv(subscriber.coveredSlots.length(), Long.SIZE))
                .max()
                .orElse(0);
        // Element [block][count] has the block's slots with more than that count of subscribers.
        var slotsByCount = new long[blockCount][MIN_CROWD_SUBSCRIBER_COUNT];
        for (Subscriber subscriber : subscribers) {
            long[] masks = subscriber.coveredSlots.toLongArray();
            for (int block = 0; block < masks.length; block++) {
                addSubscriber(slotsByCount[block], masks[block]);
            }
        }
        return subscribers.stream()
                .map(subscriber -> rankSubscriber(subscriber, countSlotsOutsideCrowds(subscriber, slotsByCount)))
                .sorted(Comparator.comparingInt(Ranked::priority)
                        .reversed()
                        .thenComparingInt(ranked -> ranked.subscriber.nodeId))
                .map(Ranked::subscriber)
                .toList();
    }

    private static Ranked rankSubscriber(Subscriber subscriber, int townSlotCount) {
        subscriber.crowdOnly =
                townSlotCount < SLOTS_PER_PRIORITY && subscriber.coveredSlots.cardinality() >= SLOTS_PER_PRIORITY;
        return new Ranked(subscriber, townSlotCount / SLOTS_PER_PRIORITY);
    }

    private static void addSubscriber(long[] slotsByCount, long mask) {
        long carry = mask & ~slotsByCount[MIN_CROWD_SUBSCRIBER_COUNT - 1];
        for (int count = 0; carry != 0 && count < slotsByCount.length; count++) {
            long repeated = carry & slotsByCount[count];
            slotsByCount[count] |= carry;
            carry = repeated;
        }
    }

    private static int countSlotsOutsideCrowds(Subscriber subscriber, long[][] slotsByCount) {
        long[] masks = subscriber.coveredSlots.toLongArray();
        int slotCount = 0;
        for (int block = 0; block < masks.length; block++) {
            slotCount += Long.bitCount(masks[block] & ~slotsByCount[block][MIN_CROWD_SUBSCRIBER_COUNT - 1]);
        }
        return slotCount;
    }
}
