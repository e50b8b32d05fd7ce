package dev.throng.loadtest.check;

import dev.throng.loadtest.history.FaultKind;
import dev.throng.protocol.node.Rectangle;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.agrona.collections.IntHashSet;

/** One injected fault, and what its servers did when it started. */
final class Fault {
    /** What a fault does to its servers. Every effect but {@code NONE} makes it a failure. */
    enum Effect {
        NONE,
        KILLED,
        PAUSED,
        ISOLATED,
        LINK_CUT,
        SLOWED
    }

    final FaultKind kind;
    final Effect effect;
    final List<Integer> serverIds;

    /** The servers that are not dedicated gateways, and that affect the clients of every gateway. */
    final List<Integer> nodeIds;

    final long startUs;

    /** The regions that the nodes led. */
    final IntHashSet regionIds = new IntHashSet();

    /** The areas of those regions; the whole world for a node without a status sample. */
    final List<Rectangle> areas = new ArrayList<>();

    /** {@link #areas}, the cells of the nodes' avatars, and the areas that the nodes or their regions were reported to serve until the failure was over. */
    final Set<Rectangle> servedAreas = new HashSet<>();
    /** The nodes that shared no shard with the fault's nodes. Empty without status samples. */
    final Set<Integer> unrelatedNodeIds = new HashSet<>();
    /** The regions that kept their leader and a quorum despite this and all concurrent failures. */
    final Set<Integer> intactRegionIds = new HashSet<>();
    /** The reported areas of all other regions. */
    final List<Rectangle> impairedAreas = new ArrayList<>();
    /** The nodes of the whole cluster that clients had seen as owners. */
    final IntHashSet knownOwnerIds = new IntHashSet();

    /** Whether a server may have taken sessions or led a home shard. */
    boolean handledLogins;

    /** Whether every shard certainly kept a quorum despite this and all concurrent failures. */
    boolean quorumsKept;

    /** Whether the failure is part of the loss of one zone; see {@link MassFailures}. */
    boolean zoneLoss;

    /** The start of the first failure that is simultaneous with this one. */
    long incidentUs;

    long endUs = Interval.OPEN_US;

    Fault(FaultKind kind, List<Integer> serverIds, List<Integer> nodeIds, long startUs) {
        this.kind = kind;
        this.serverIds = serverIds;
        this.nodeIds = nodeIds;
        this.startUs = startUs;
        incidentUs = startUs;
        effect = switch (kind) {
            case CLOCK_SKEW, DRAIN, RESTART -> Effect.NONE;
            case KILL, WIPE, ROLLBACK, POWER_CUT -> Effect.KILLED;
            case PAUSE -> Effect.PAUSED;
            case PARTITION, PARTITION_ONE_WAY, PARTIAL_PARTITION -> Effect.ISOLATED;
            case CUT_LINK -> Effect.LINK_CUT;
            case SLOW_CPU, SLOW_NETWORK -> Effect.SLOWED;
        };
    }

    Interval getInterval() {
        return new Interval(startUs, endUs);
    }

    /** Returns whether the fault's nodes can commit nothing while it lasts. */
    boolean preventsCommits() {
        return isStop() || kind == FaultKind.PARTITION || kind == FaultKind.PARTITION_ONE_WAY;
    }

    boolean isStopOrIsolation() {
        return isStop() || effect == Effect.ISOLATED;
    }

    boolean isStop() {
        return effect == Effect.KILLED || effect == Effect.PAUSED;
    }
}
