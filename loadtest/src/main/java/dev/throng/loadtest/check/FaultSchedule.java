package dev.throng.loadtest.check;

import dev.throng.loadtest.check.Avatar.Route;
import dev.throng.loadtest.history.FaultKind;
import dev.throng.loadtest.history.HistoryRecord;
import dev.throng.loadtest.history.HistoryRecord.ServerSample;
import dev.throng.protocol.node.Rectangle;
import dev.throng.protocol.node.SessionCapacity;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.agrona.collections.Int2IntHashMap;
import org.agrona.collections.IntHashSet;

/** The injected faults, and the servers' roles and latest reports. {@link DeadlineExemptions} decides what a fault exempts. */
final class FaultSchedule {
    private static final long MAX_REPORT_AGE_US = 15_000_000;
    /** Positions are rounded to cells of 50 m, which bounds the size of {@link Fault#servedAreas}. */
    private static final int CELL_SIZE = 5_000;

    private record ServerReport(long timeUs, ServerSample sample) {}

    private record CapacityReport(long timeUs, int gatewayId, int sessionCapacity) {}

    private final AvatarRegistry avatars;
    private final DeadlineExemptions exemptions;
    private final List<Fault> faults = new ArrayList<>();
    private final Map<Long, Fault> faultsByKey = new HashMap<>();
    private final Int2IntHashMap leaderNodeIds = new Int2IntHashMap(-1);
    private final Map<Integer, ServerReport> reports = new TreeMap<>();
    private final Map<Integer, CapacityReport> capacityReports = new TreeMap<>();
    private final ReplicaMap replicas = new ReplicaMap();
    private final IntHashSet ownerIds = new IntHashSet();
    private final IntHashSet gatewayIds = new IntHashSet();

    FaultSchedule(AvatarRegistry avatars, DeadlineExemptions exemptions) {
        this.avatars = avatars;
        this.exemptions = exemptions;
    }

    List<Fault> getAll() {
        return faults;
    }

    void learn(Entry entry) {
        switch (entry.record()) {
            case HistoryRecord.RouteChanged route -> learnRoute(route);
            case ServerSample sample -> {
                sample.regions().forEach(region -> leaderNodeIds.put(region.regionId(), sample.nodeId()));
                reports.put(sample.nodeId(), new ServerReport(entry.timeUs(), sample));
                learnServedAreas(sample, entry.timeUs());
            }
            case HistoryRecord.ReplicaSample sample -> replicas.learn(sample);
            case HistoryRecord.GatewayCapacity(int gatewayId, int sessionCapacity) ->
                capacityReports.put(gatewayId, new CapacityReport(entry.timeUs(), gatewayId, sessionCapacity));
            case HistoryRecord.FaultStarted started -> {
                Fault fault = createFault(started, entry.timeUs());
                faults.add(fault);
                faultsByKey.put(entry.toSessionKey(started.faultId()), fault);
                exemptions.onFaultStarted(fault);
            }
            case HistoryRecord.FaultEnded ended -> {
                Fault fault = faultsByKey.remove(entry.toSessionKey(ended.faultId()));
                if (fault != null) {
                    fault.endUs = entry.timeUs();
                    exemptions.onFaultEnded(fault);
                }
            }
            default -> {}
        }
    }

    /** A node also owns avatars outside its area: members of a group, and those that a split has not yet moved. */
    void learnPositions(Snapshot snapshot) {
        for (Fault fault : faults) {
            if (Snapshot.toSlot(fault.startUs) == snapshot.slot) {
                avatars.getAll().stream()
                        .filter(avatar -> snapshot.contains(avatar) && isOwnedDuringFailover(avatar, fault))
                        .map(avatar -> findCell(snapshot.getX(avatar), snapshot.getY(avatar)))
                        .forEach(fault.servedAreas::add);
            }
        }
    }

    private static boolean isOwnedDuringFailover(Avatar avatar, Fault fault) {
        Interval failover = DeadlineExemptions.getRecoveryInterval(fault);
        return fault.nodeIds.contains(avatar.findOwnerNodeId(fault.startUs))
                || avatar.routes.stream()
                        .anyMatch(route -> failover.overlaps(Interval.at(route.startUs()))
                                && (fault.nodeIds.contains(route.ownerNodeId())
                                        || fault.regionIds.contains(route.regionId())));
    }

    private static Rectangle findCell(int x, int y) {
        int minX = x - x % CELL_SIZE;
        int minY = y - y % CELL_SIZE;
        return new Rectangle(minX, minY, minX + CELL_SIZE, minY + CELL_SIZE);
    }

    /** Returns the capacity of the nodes that are available and not draining, or 0 without reports. */
    long findAvailableCapacity(long timeUs) {
        return streamAvailableCapacities(timeUs).sum();
    }

    List<Integer> listAvailableCapacities(long timeUs) {
        return streamAvailableCapacities(timeUs)
                .filter(capacity -> capacity > 0)
                .mapToObj(Math::toIntExact)
                .toList();
    }

    private LongStream streamAvailableCapacities(long timeUs) {
        return reports.values().stream()
                .filter(report -> report.timeUs > timeUs - MAX_REPORT_AGE_US)
                .map(ServerReport::sample)
                .filter(sample -> !sample.draining() && !exemptions.isCapacityExempt(sample.nodeId(), timeUs))
                .mapToLong(ServerSample::capacity);
    }

    /** Returns how many avatars the available gateways must admit. */
    long findSessionLimit(long timeUs) {
        return SessionCapacity.computeAdmissionLimit(capacityReports.values().stream()
                .filter(report -> report.timeUs > timeUs - MAX_REPORT_AGE_US && report.sessionCapacity > 0)
                .filter(report -> !exemptions.isCapacityExempt(report.gatewayId, timeUs))
                .mapToInt(CapacityReport::sessionCapacity));
    }

    /** A split can give a failed node an area after its last sample. The region's next leader reports that area. */
    private void learnServedAreas(ServerSample sample, long timeUs) {
        for (Fault fault : faults) {
            boolean failing = timeUs <= fault.endUs && fault.nodeIds.contains(sample.nodeId());
            for (HistoryRecord.RegionArea region : sample.regions()) {
                if (failing
                        || (timeUs <= fault.startUs + DeadlineExemptions.REPORT_MEMORY_US
                                && fault.regionIds.contains(region.regionId()))) {
                    fault.servedAreas.addAll(region.area());
                }
            }
        }
    }

    private void learnRoute(HistoryRecord.RouteChanged route) {
        if (route.gatewayNodeId() >= 0) {
            gatewayIds.add(route.gatewayNodeId());
        }
        if (route.ownerNodeId() >= 0 && isNewOwner(route)) {
            ownerIds.add(route.ownerNodeId());
            leaderNodeIds.put(route.regionId(), route.ownerNodeId());
        }
    }

    /** A change of gateway repeats an owner that the client may have learnt long ago. */
    private boolean isNewOwner(HistoryRecord.RouteChanged change) {
        List<Route> routes = avatars.get(change.avatarId()).routes;
        return routes.size() < 2 || routes.get(routes.size() - 2).gatewayNodeId() == change.gatewayNodeId();
    }

    private boolean isGateway(int serverId) {
        CapacityReport report = capacityReports.get(serverId);
        return gatewayIds.contains(serverId) || (report != null && report.sessionCapacity > 0);
    }

    /** Without a status sample, the servers with sessions are dedicated gateways if none of them has owned an avatar. */
    private boolean isDedicatedGateway(int serverId) {
        ServerReport report = reports.get(serverId);
        return report != null
                ? report.sample.capacity() == 0 && !ownerIds.contains(serverId)
                : gatewayIds.contains(serverId) && Collections.disjoint(gatewayIds, ownerIds);
    }

    /** A node that is cut only from dedicated gateways has not failed for any other client. */
    private List<Integer> listFailedNodeIds(HistoryRecord.FaultStarted started) {
        List<Integer> nodeIds = started.nodeIds().stream()
                .filter(serverId -> !isDedicatedGateway(serverId))
                .toList();
        boolean cutOnlyFromGateways = started.kind() == FaultKind.CUT_LINK
                && nodeIds.size() == 1
                && started.nodeIds().size() > 1;
        return cutOnlyFromGateways ? List.of() : nodeIds;
    }

    private Fault createFault(HistoryRecord.FaultStarted started, long timeUs) {
        List<Integer> nodeIds = listFailedNodeIds(started);
        var fault = new Fault(started.kind(), started.nodeIds(), nodeIds, timeUs);
        fault.knownOwnerIds.addAll(ownerIds);
        leaderNodeIds.forEachInt((regionId, nodeId) -> {
            if (nodeIds.contains(nodeId)) {
                fault.regionIds.add(regionId);
            }
        });
        for (int nodeId : nodeIds) {
            ServerReport report = reports.get(nodeId);
            if (report == null) {
                fault.areas.add(Rectangle.WORLD);
            } else {
                report.sample.regions().forEach(region -> fault.areas.addAll(region.area()));
            }
        }
        fault.servedAreas.addAll(fault.areas);
        fault.unrelatedNodeIds.addAll(replicas.findUnrelatedNodeIds(nodeIds));
        fault.handledLogins = started.nodeIds().stream()
                .anyMatch(serverId -> isGateway(serverId) || !replicas.leadsOnly(serverId, fault.regionIds));
        classifyRegions(fault);
        return fault;
    }

    private void classifyRegions(Fault fault) {
        List<Integer> failedNodeIds = Stream.concat(faults.stream(), Stream.of(fault))
                .filter(other -> other.effect != Fault.Effect.NONE && other.endUs > fault.startUs)
                .flatMap(other -> other.nodeIds.stream())
                .toList();
        fault.quorumsKept = replicas.keepsAllQuorums(failedNodeIds);
        fault.intactRegionIds.addAll(replicas.findIntactShardIds(failedNodeIds));
        fault.impairedAreas.addAll(fault.areas);
        reports.values().stream()
                .flatMap(report -> report.sample.regions().stream())
                .filter(region -> !fault.intactRegionIds.contains(region.regionId()))
                .forEach(region -> fault.impairedAreas.addAll(region.area()));
    }
}
