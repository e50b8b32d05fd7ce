package dev.throng.protocol.link;

import dev.throng.protocol.node.Clock;
import dev.throng.protocol.node.Component;
import dev.throng.protocol.node.Service;
import dev.throng.protocol.node.Transport;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.random.RandomGenerator;
import org.agrona.collections.Int2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/**
 * The {@link Transport} of one {@link Component}. It sends directly while that works, and otherwise through the world
 * component of a third node. The component's driver passes it each packet that arrives, and polls it.
 * One thread may use it at a time. docs/network.md describes the protocol.
 */
public final class LinkRouter implements Transport {
    private final int componentId;
    private final int incarnation;
    private final Clock clock;
    private final RandomGenerator random;
    private final Packet.Sender sender;
    private final Int2ObjectHashMap<Link> links = new Int2ObjectHashMap<>();

    /** The links that have a timer. An idle link costs no time. */
    private final Set<Link> activeLinks = new LinkedHashSet<>();

    /** All links share it, so one late peer among many hardly changes it. */
    private final AdaptiveTimeout acknowledgementTimeout =
            new AdaptiveTimeout(LinkTiming.ACKNOWLEDGEMENT_TIMEOUT_NS, LinkTiming.MAX_ACKNOWLEDGEMENT_TIMEOUT_NS);

    private @Nullable RelaySelector relaySelector;
    private long clockReadingNs;
    private long runningNs;
    private long dueNs = Long.MAX_VALUE;
    private long controlPacketCount;
    private long forwardedPacketCount;
    private long relayChoiceCount;
    private long oversizedMessageCount;

    public LinkRouter(int componentId, Clock clock, RandomGenerator random, Packet.Sender sender) {
        this.componentId = componentId;
        this.clock = clock;
        this.random = random;
        this.sender = sender;
        incarnation = random.nextInt(1, Integer.MAX_VALUE);
        clockReadingNs = clock.nanoTime();
    }

    /** Call it before the first {@link #poll}. The topology comes from the component, which needs its transport first. */
    public void setTopology(Topology topology) {
        relaySelector = new RelaySelector(ComponentIds.getNodeId(componentId), topology, links.values());
    }

    @Override
    public void send(int nodeId, Service service, byte[] message) {
        if (message.length > MAX_MESSAGE_BYTES) {
            // A size that follows from replicated state would halt every replica in turn, with all their other shards.
            oversizedMessageCount++;
            return;
        }
        int targetId = ComponentIds.of(nodeId, service.isGatewayService());
        if (isLocal(targetId)) {
            sender.sendPacket(targetId, Packet.createUnsequenced(componentId, targetId, service, message));
        } else {
            Link link = getLink(targetId);
            link.sendMessage(service, message, readRunningTime());
            scheduleLink(link);
        }
    }

    @Override
    public @Nullable Transit takeTransit(int nodeId) {
        Link link = links.get(ComponentIds.of(nodeId, false));
        return link == null ? null : link.takeTransit();
    }

    /**
     * Takes a packet from the direct connection of the component {@code hopId}. Returns whether the driver must now deliver
     * its payload to the component.
     */
    public boolean receivePacket(int hopId, Packet packet) {
        if (packet.targetId() != componentId) {
            forwardedPacketCount++;
            sender.sendPacket(packet.targetId(), packet);
            return false;
        }
        if (isLocal(packet.sourceId())) {
            return packet.service() != null;
        }
        Link link = getLink(packet.sourceId());
        boolean deliverable = link.receivePacket(hopId, packet, readRunningTime());
        scheduleLink(link);
        return deliverable;
    }

    /** Sends the acknowledgements and probes that are due, and returns the {@link Clock} time of the next call. */
    public long poll() {
        long nowNs = readRunningTime();
        if (nowNs >= dueNs) {
            dueNs = Long.MAX_VALUE;
            activeLinks.removeIf(link -> {
                link.poll(nowNs);
                long linkDueNs = link.getDueNs();
                dueNs = Math.min(dueNs, linkDueNs);
                return linkDueNs == Long.MAX_VALUE;
            });
        }
        return dueNs == Long.MAX_VALUE
                ? Long.MAX_VALUE
                : clockReadingNs + Math.min(dueNs - nowNs, LinkTiming.MAX_POLL_INTERVAL_NS);
    }

    /** Returns four counters, and the gauge {@code relayedLinks}. */
    public Map<String, Long> getCounters() {
        return Map.of(
                "linkControlPackets", controlPacketCount,
                "linkOversizedMessages", oversizedMessageCount,
                "linkPacketsForwarded", forwardedPacketCount,
                "linkRelaysChosen", relayChoiceCount,
                "relayedLinks", activeLinks.stream().filter(Link::isRelayed).count());
    }

    int getComponentId() {
        return componentId;
    }

    int getIncarnation() {
        return incarnation;
    }

    /** Returns the latest reading of the clock, stalls included. */
    long getClockReadingNs() {
        return clockReadingNs;
    }

    long getAcknowledgementTimeoutNs() {
        return acknowledgementTimeout.getTimeoutNs();
    }

    /** Records that a link has waited {@code waitNs} for an acknowledgement on its usual path. */
    void onAcknowledged(long waitNs) {
        acknowledgementTimeout.addSample(waitNs - LinkTiming.ACKNOWLEDGEMENT_TIMEOUT_NS);
    }

    RelaySelector getRelaySelector() {
        return Objects.requireNonNull(relaySelector, "setTopology must precede poll");
    }

    void sendPacket(int hopId, Packet packet) {
        if (packet.service() == null) {
            controlPacketCount++;
        }
        sender.sendPacket(hopId, packet);
    }

    void onRelayChosen(int peerId, int relayId) {
        relayChoiceCount++;
        Link sibling = getLink(ComponentIds.getSiblingId(peerId));
        sibling.suggestRelay(relayId);
        scheduleLink(sibling);
    }

    private boolean isLocal(int otherId) {
        return ComponentIds.getNodeId(otherId) == ComponentIds.getNodeId(componentId);
    }

    private Link getLink(int peerId) {
        Link link = links.get(peerId);
        if (link == null) {
            link = new Link(this, peerId, new PeerIncarnation(random));
            links.put(peerId, link);
        }
        return link;
    }

    private void scheduleLink(Link link) {
        long linkDueNs = link.getDueNs();
        if (linkDueNs != Long.MAX_VALUE) {
            activeLinks.add(link);
            dueNs = Math.min(dueNs, linkDueNs);
        }
    }

    /** Returns the time base of all links, which omits this thread's stalls. */
    private long readRunningTime() {
        long readingNs = clock.nanoTime();
        runningNs += Math.min(readingNs - clockReadingNs, LinkTiming.MAX_CLOCK_STEP_NS);
        clockReadingNs = readingNs;
        return runningNs;
    }
}
