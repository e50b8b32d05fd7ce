package dev.throng.gateway;

import dev.throng.protocol.node.Advertisement;
import dev.throng.protocol.node.Advertisement.Lateness;
import dev.throng.protocol.node.Directory;
import dev.throng.protocol.node.NodeDescriptor;
import java.util.List;

/** Decides when a gateway's advertisement changes. Every server receives each change, so small ones wait. */
final class GatewayAdvertiser {
    /** A significant change of the session count or of the usable capacity, as a fraction of the latter. */
    private static final double SESSION_FRACTION = 0.03;

    private final NodeDescriptor descriptor;
    private final Directory directory;
    private final SharedState shared;
    private Advertisement.Gateway advertisement;
    private long sequence;
    private boolean draining;
    private Lateness lateness = Lateness.NONE;
    private int measuredCapacity;
    private int usableCapacity;
    private List<Integer> areaKeys = List.of();
    private boolean urgent;
    /** Starts at the gateway count, so all gateways together send about four insignificant changes a second. */
    private int remainingDelayCount;

    GatewayAdvertiser(NodeDescriptor descriptor, Directory directory, SharedState shared) {
        this.descriptor = descriptor;
        this.directory = directory;
        this.shared = shared;
        measuredCapacity = shared.options.sessionCapacity();
        usableCapacity = measuredCapacity;
        advertisement = createAdvertisement(List.of());
    }

    /** Returns whether a change should not wait for the next periodic renewal. */
    boolean isUrgent() {
        return urgent;
    }

    void setDraining(boolean newDraining) {
        urgent |= draining != newDraining;
        draining = newDraining;
    }

    void setLateness(Lateness newLateness) {
        lateness = newLateness;
        urgent |= lateness.differsSignificantly(advertisement.lateness());
    }

    void setMeasuredCapacity(int newMeasuredCapacity) {
        measuredCapacity = newMeasuredCapacity;
    }

    void setUsableCapacity(int newUsableCapacity) {
        usableCapacity = newUsableCapacity;
    }

    void setAreaKeys(List<Integer> newAreaKeys) {
        areaKeys = newAreaKeys;
    }

    /** Returns the advertisement with the changes that have yet to be sent. */
    Advertisement.Gateway describeCurrentState() {
        return createAdvertisement(advertisement.leaseNodeIds());
    }

    /** Takes what a node knows under this gateway's identifier, and supersedes a suspicion or an earlier run. */
    void onOwnAdvertisement(Advertisement.Gateway known) {
        boolean earlierRun = known.descriptor().bootNonce() != descriptor.bootNonce();
        if (known.sequence() >= sequence && (earlierRun || known.suspected())) {
            sequence = known.sequence() + (earlierRun ? Advertisement.RESTART_SEQUENCE_MARGIN : 0);
            urgent = true;
        }
    }

    /** Returns the advertisement for the next renewal of the leases. */
    Advertisement.Gateway refreshAdvertisement(List<Integer> leaseNodeIds) {
        int change = Math.max(
                Math.abs(shared.sessionCount.get() - advertisement.sessionCount()),
                Math.abs(usableCapacity - advertisement.usableCapacity()));
        boolean capacityChanged = measuredCapacity != advertisement.measuredCapacity();
        boolean changed = change > 0
                || capacityChanged
                || !areaKeys.equals(advertisement.areaKeys())
                || lateness.differsMeasurably(advertisement.lateness());
        remainingDelayCount = Math.max(0, remainingDelayCount - 1);
        if (urgent
                || !leaseNodeIds.equals(advertisement.leaseNodeIds())
                || change > advertisement.getSessionLimit() * SESSION_FRACTION
                // The capacity of a gateway with this much room decides no admission.
                || (capacityChanged
                        && 2 * advertisement.sessionCount()
                                > Math.min(measuredCapacity, advertisement.measuredCapacity()))
                || (changed && remainingDelayCount == 0)) {
            sequence++;
            advertisement = createAdvertisement(leaseNodeIds);
            directory.update(advertisement);
            remainingDelayCount = directory.listGateways().size();
            urgent = false;
        }
        return advertisement;
    }

    private Advertisement.Gateway createAdvertisement(List<Integer> leaseNodeIds) {
        return new Advertisement.Gateway(
                descriptor,
                sequence,
                false,
                leaseNodeIds,
                draining,
                shared.sessionCount.get(),
                shared.options.sessionCapacity(),
                measuredCapacity,
                usableCapacity,
                lateness,
                shared.options.pool(),
                areaKeys,
                shared.options.udpAddress());
    }
}
