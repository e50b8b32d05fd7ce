package dev.throng.loadtest.check;

import dev.throng.loadtest.check.Avatar.Route;
import dev.throng.loadtest.history.FaultKind;
import dev.throng.loadtest.history.HistoryRecord;
import dev.throng.loadtest.history.HistoryRecord.ServerSample;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.agrona.collections.Int2IntHashMap;
import org.agrona.collections.IntHashSet;
import org.jspecify.annotations.Nullable;

/** The injected faults, whom each one hit, and the nodes' latest reports. */
final class FaultSchedule {
    /** How long an avatar counts under recovery after a fault hit it. */
    static final long RECOVERY_US = 2_000_000;

    /** A restarted node counts as failed until it has had this long to start and catch up. */
    private static final long REJOIN_US = 10_000_000;

    /** After more failures than the contract tolerates, deadlines apply again this long after the last one ended. */
    private static final long OUTAGE_RECOVERY_US = 20_000_000;

    private static final int TOLERATED_FAILURES = 2;
    private static final long MAX_REPORT_AGE_US = 15_000_000;
    private static final long NOT_ENDED_US = Long.MAX_VALUE / 2;

    /** One injected fault. */
    static final class Fault {
        final FaultKind kind;
        final List<Integer> nodeIds;
        final long startUs;

        /** The regions that the nodes led at the start. */
        final IntHashSet regionIds = new IntHashSet();

        /** The faults that, with this one, exceed the tolerated failures; otherwise empty. */
        List<Fault> outageFaults = List.of();

        /** The start of the first fault that is simultaneous with this one. */
        long incidentUs;

        long endUs = NOT_ENDED_US;

        Fault(FaultKind kind, List<Integer> nodeIds, long startUs) {
            this.kind = kind;
            this.nodeIds = nodeIds;
            this.startUs = startUs;
            incidentUs = startUs;
        }

        boolean isSlowdown() {
            return kind == FaultKind.SLOW_CPU || kind == FaultKind.SLOW_NETWORK;
        }

        long getRecoveryUs() {
            return isSlowdown() ? 5_000_000 : RECOVERY_US;
        }

        /** Returns whether the nodes were down or catching up at some time in the interval. */
        boolean isFailedDuring(long fromUs, long toUs) {
            boolean restarts = switch (kind) {
                case KILL, WIPE, ROLLBACK, POWER_CUT -> true;
                case PAUSE, PARTITION, PARTITION_ONE_WAY, CLOCK_SKEW, CUT_LINK, SLOW_CPU, SLOW_NETWORK -> false;
            };
            return kind != FaultKind.CLOCK_SKEW
                    && toUs >= startUs
                    && fromUs <= endUs + (restarts ? REJOIN_US : RECOVERY_US);
        }
    }

    private record NodeReport(long timeUs, int availableCapacity) {}

    private final AvatarRegistry avatars;
    private final List<Fault> faults = new ArrayList<>();
    private final Map<Long, Fault> faultsByKey = new HashMap<>();
    private final Int2IntHashMap leaderNodeIds = new Int2IntHashMap(-1);
    private final Map<Integer, NodeReport> nodeReports = new TreeMap<>();

    FaultSchedule(AvatarRegistry avatars) {
        this.avatars = avatars;
    }

    List<Fault> getAll() {
        return faults;
    }

    void learn(Entry entry) {
        switch (entry.record()) {
            case HistoryRecord.RouteChanged route
            when route.ownerNodeId() >= 0 && isNewOwner(route) ->
                leaderNodeIds.put(route.regionId(), route.ownerNodeId());
            case ServerSample sample -> {
                sample.regions().forEach(region -> leaderNodeIds.put(region.regionId(), sample.nodeId()));
                nodeReports.put(
                        sample.nodeId(), new NodeReport(entry.timeUs(), sample.draining() ? 0 : sample.capacity()));
            }
            case HistoryRecord.FaultStarted started ->
                faultsByKey.put(entry.toSessionKey(started.faultId()), addFault(started, entry.timeUs()));
            case HistoryRecord.FaultEnded ended -> {
                Fault fault = faultsByKey.remove(entry.toSessionKey(ended.faultId()));
                if (fault != null) {
                    fault.endUs = entry.timeUs();
                }
            }
            default -> {}
        }
    }

    /** Returns whether the interval overlaps a time with more than two failures, when regions may stop. */
    boolean isOutage(long startUs, long endUs) {
        for (Fault fault : faults) {
            if (endUs >= fault.startUs) {
                for (Fault cause : fault.outageFaults) {
                    if (startUs <= cause.endUs + OUTAGE_RECOVERY_US) {
                        return true;
                    }
                }
            }
        }
        return false;
    }

    /** Returns whether the interval overlaps any fault, or the recovery after it. */
    boolean isDuringFault(long startUs, long endUs) {
        for (Fault fault : faults) {
            if (endUs >= fault.startUs && startUs <= fault.endUs + RECOVERY_US) {
                return true;
            }
        }
        return isOutage(startUs, endUs);
    }

    /** Returns whether the interval overlaps the first 2 s of a failure, for waits whose servers clients cannot know. */
    boolean isDuringFailover(long startUs, long endUs) {
        return faults.stream()
                .anyMatch(fault -> fault.isFailedDuring(startUs, endUs) && startUs <= fault.startUs + RECOVERY_US);
    }

    boolean isNodeFailed(int nodeId, long startUs, long endUs) {
        return faults.stream()
                .anyMatch(fault -> fault.isFailedDuring(startUs, endUs) && fault.nodeIds.contains(nodeId));
    }

    /** Returns the seats on the nodes that are up and not draining, or 0 without reports. */
    long findAvailableCapacity(long timeUs) {
        return nodeReports.entrySet().stream()
                .filter(node -> node.getValue().timeUs > timeUs - MAX_REPORT_AGE_US)
                .filter(node -> !isNodeFailed(node.getKey(), timeUs - 5 * Run.SECOND_US, timeUs))
                .mapToLong(node -> node.getValue().availableCapacity)
                .sum();
    }

    boolean isHit(long avatarId, long startUs, long endUs) {
        return findHit(avatars.find(avatarId), startUs, endUs) != null;
    }

    /** Returns a fault that hit the avatar within the 2 s before some moment of the interval. */
    @Nullable
    Fault findHit(@Nullable Avatar avatar, long startUs, long endUs) {
        for (Fault fault : faults) {
            if (avatar != null
                    && endUs >= fault.startUs
                    && startUs <= fault.endUs + fault.getRecoveryUs()
                    && isHitBy(fault, avatar.routes, startUs, endUs)) {
                return fault;
            }
        }
        return null;
    }

    /**
     * An avatar is hit when the fault starts if its owner or gateway is on a faulted node, or if it arrives within 2 s
     * in a region that such a node led. It is hit later if it starts to use a node that is still faulted.
     */
    private static boolean isHitBy(Fault fault, List<Route> routes, long startUs, long endUs) {
        boolean previouslyUsed = false;
        for (int index = 0; index < routes.size(); index++) {
            Route route = routes.get(index);
            if (route.startUs() > Math.max(fault.endUs, fault.startUs + RECOVERY_US)) {
                break;
            }
            if (index + 1 < routes.size() && routes.get(index + 1).startUs() < fault.startUs) {
                continue;
            }
            boolean used = route.startUs() <= (fault.kind == FaultKind.CLOCK_SKEW ? fault.startUs : fault.endUs)
                    && (fault.nodeIds.contains(route.ownerNodeId()) || fault.nodeIds.contains(route.gatewayNodeId()));
            long hitUs = Math.max(fault.startUs, route.startUs());
            if (used && !previouslyUsed && endUs >= hitUs && startUs <= hitUs + fault.getRecoveryUs()) {
                return true;
            }
            if (Math.max(route.startUs(), startUs) <= fault.startUs + fault.getRecoveryUs()
                    && fault.regionIds.contains(route.regionId())) {
                return true;
            }
            previouslyUsed = used;
        }
        return false;
    }

    /** A change of gateway repeats an owner that the client may have learnt long ago. */
    private boolean isNewOwner(HistoryRecord.RouteChanged change) {
        List<Route> routes = avatars.get(change.avatarId()).routes;
        return routes.size() < 2 || routes.get(routes.size() - 2).gatewayNodeId() == change.gatewayNodeId();
    }

    private Fault addFault(HistoryRecord.FaultStarted started, long timeUs) {
        var fault = new Fault(started.kind(), started.nodeIds(), timeUs);
        leaderNodeIds.forEachInt((regionId, nodeId) -> {
            if (fault.nodeIds.contains(nodeId)) {
                fault.regionIds.add(regionId);
            }
        });
        if (!faults.isEmpty() && timeUs - faults.getLast().incidentUs <= RECOVERY_US) {
            fault.incidentUs = faults.getLast().incidentUs;
        }
        faults.add(fault);
        List<Fault> active = faults.stream()
                .filter(other -> other.isFailedDuring(timeUs, timeUs))
                .toList();
        long failedCount = active.stream()
                .filter(other -> other.kind != FaultKind.CUT_LINK && !other.isSlowdown())
                .flatMap(other -> other.nodeIds.stream())
                .distinct()
                .count();
        if (failedCount > TOLERATED_FAILURES && active.contains(fault)) {
            fault.outageFaults = active;
        }
        return fault;
    }
}
