package dev.throng.loadtest.scenario;

import java.util.Locale;
import java.util.regex.Pattern;

/** A fault on {@code count} nodes, which ends after {@code durationSeconds} with a restart, a resume or a heal. */
public record Fault(double atSeconds, Kind action, Target target, int count, double durationSeconds) {
    public static final double SLOW_CPU_PERIOD_SECONDS = 0.1;
    public static final double SLOW_CPU_STOPPED_SECONDS = 0.06;
    public static final int SLOW_NETWORK_DELAY_MS = 80;

    /** What happens to the nodes. A scenario file spells the constants in lower camel case. */
    public enum Kind {
        KILL,
        /** Kill, and restart with an empty disk. */
        WIPE,
        /** Kill, and restart with an older copy of the disk. */
        ROLLBACK,
        /** Kill, losing what was not fsynced. */
        POWER_CUT,
        PAUSE,
        PARTITION,
        PARTITION_ONE_WAY,
        CLOCK_SKEW,
        /** Move all load off the node, and then make it available again. */
        DRAIN,
        /** Drain, stop and start the nodes, one after another. */
        RESTART,
        /** Drop all packets between the nodes. A single node is cut from the other gateway that has the most sessions. */
        CUT_LINK,
        /** Stop the process for a part of each period. */
        SLOW_CPU,
        /** Delay all that the node sends, to peers and to clients. */
        SLOW_NETWORK
    }

    /** How the nodes are chosen when the fault is due. */
    public enum Target {
        /** The nodes that own the most avatars. */
        BUSIEST,
        /** The node that owns the most avatars, and replicas of its busiest region. */
        BUSIEST_AND_REPLICA,
        RANDOM,
        /** The ZooKeeper leader, and then other members of the ensemble. */
        COORDINATOR,
        /** The nodes with the most sessions. */
        GATEWAY,
        /** Every server that serves clients. The count is the least that the fault must hit. */
        ALL_GATEWAYS,
        /** Every node and gateway in the availability zones of the busiest nodes. The count is that of the zones. */
        ZONE,
        /** Every node, whatever the count. */
        ALL
    }

    /** Returns this fault on the two gateways with the most sessions, of which one differs from any single target. */
    public Fault toGatewayPair() {
        return new Fault(atSeconds, action, Target.GATEWAY, 2, durationSeconds);
    }

    /** Returns the spelling of a {@link Kind} or a {@link Target} in a scenario file. */
    public static String formatName(Enum<?> constant) {
        return Pattern.compile("_(.)")
                .matcher(constant.name().toLowerCase(Locale.ROOT))
                .replaceAll(match -> match.group(1).toUpperCase(Locale.ROOT));
    }
}
