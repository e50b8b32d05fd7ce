package dev.throng.simulation;

/** The kinds of generated scenario. */
public enum Workload {
    /** A crowd gathers, trades and disperses, so regions split and later merge. */
    SURGE,
    /** Groups sway, walk and orbit across cuts while they trade, push, regroup and reconnect. */
    CROSSING,
    /** More avatars arrive than the cluster can seat, so logins and teleports are refused. */
    OVERLOAD,
    /** Small groups teleport several times a second between small venues: the most handoffs per CPU second. */
    TELEPORT,
    /** A market in one data centre loses one or two nodes at a time. */
    RECOVERY,
    /** Scattered groups run and teleport through a wide area, under the same faults, so entities enter and leave the gateways' cells. */
    ROAMING;

    /** Returns whether the workload is judged for deadlines too. */
    public boolean isTimed() {
        return this == RECOVERY || this == ROAMING;
    }
}
