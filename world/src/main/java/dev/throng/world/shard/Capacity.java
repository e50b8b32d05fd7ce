package dev.throng.world.shard;

import dev.throng.protocol.node.Advertisement;

/** The load thresholds, as fractions of a node's capacity. */
public final class Capacity {
    /** A region merges a child only if their peaks together stay below this. */
    public static final double MERGE = 0.35;

    /** A split aims to fill each node to this. */
    public static final double TARGET = 0.5;

    /** A merge or a leadership transfer may fill a node to this. */
    public static final double MOVE = 0.6;

    /** A node splits above this, unless it has carried nearly as much before. */
    public static final double SPLIT = 0.7;

    /** A region below this is a fragment, which merges into a busy parent too. */
    public static final double FRAGMENT = 0.05;

    /** A region that stays at or below this is vacant, and gives its node back. */
    public static final double VACANT = 0.025;

    /** Logins and teleports into a dense crowd wait above this on a node, and are refused above it in the cluster. */
    public static final double HOTSPOT_ENTRY = 0.85;

    /** Logins and teleports elsewhere may fill it further, so that a full hotspot does not starve the world. */
    public static final double ENTRY = 0.9;

    /** Crossings may fill it to this; the remainder is for stragglers. */
    public static final double CROSSING = 0.95;

    private Capacity() {}

    /** Returns whether a node with {@code load} takes {@code seatCount} entries. A large group may take a node that is not due to split past {@code fraction}. */
    public static boolean admitsEntry(int load, int seatCount, int capacity, double fraction) {
        return load + seatCount <= capacity * (load <= capacity * SPLIT ? CROSSING : fraction);
    }

    /** Returns the seats that {@code node} has left below {@code fraction} of its capacity. */
    public static int countFreeSeats(Advertisement.Node node, double fraction) {
        return (int) (node.descriptor().capacity() * fraction) - node.load();
    }
}
