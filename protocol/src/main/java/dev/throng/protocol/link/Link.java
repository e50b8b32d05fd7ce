package dev.throng.protocol.link;

import dev.throng.protocol.node.Service;
import dev.throng.protocol.node.Transport;
import java.util.ArrayDeque;
import org.jspecify.annotations.Nullable;

/**
 * Numbers and acknowledges the messages between this component and one peer. The receiver discards whatever is not newer
 * than its latest message. A new path starts with all unacknowledged messages, so overtaking the old path loses none.
 */
final class Link {
    private static final byte[] ACKNOWLEDGEMENT = ControlMessage.CODEC.encode(new ControlMessage.Acknowledgement());

    private record SentMessage(long sequence, long sentNs, Service service, byte[] message) {}

    private final LinkRouter router;
    private final int peerId;
    private final PeerIncarnation incarnation;
    private final Route route;
    private final JitterMeter jitter = new JitterMeter();
    private final ArrayDeque<SentMessage> unacknowledged = new ArrayDeque<>();

    private long sentSequence;
    private long lastSendNs;
    private long progressNs = Long.MIN_VALUE;
    private long peerChallenge;

    private long receivedSequence;
    private long receivedDirectProbeNumber;
    private int inboundHopId;
    private long acknowledgementDueNs = Long.MAX_VALUE;

    Link(LinkRouter router, int peerId, PeerIncarnation incarnation) {
        this.router = router;
        this.peerId = peerId;
        this.incarnation = incarnation;
        inboundHopId = peerId;
        route = new Route(router, this, peerId);
    }

    int getPeerId() {
        return peerId;
    }

    boolean isRelayed() {
        return route.isRelayed();
    }

    /** Returns when the peer last acknowledged a message on its usual path. */
    long getProgressNs() {
        return progressNs;
    }

    long getSentSequence() {
        return sentSequence;
    }

    Transport.@Nullable Transit takeTransit() {
        return jitter.takeOutboundTransit();
    }

    void sendMessage(Service service, byte[] message, long nowNs) {
        lastSendNs = nowNs;
        unacknowledged.add(new SentMessage(++sentSequence, nowNs, service, message));
        sendPacket(route.getNextHopId(), sentSequence, service, message);
    }

    /** Returns whether {@code packet} has a message to deliver. */
    boolean receivePacket(int hopId, Packet packet, long nowNs) {
        if (packet.service() == null) {
            receiveControl(hopId, packet, nowNs);
            return false;
        }
        // A relayed message may be the copy of one that an earlier incarnation of this component has received.
        if ((hopId != peerId && !isForThisIncarnation(packet))
                || !acceptHeader(hopId, packet, 0, nowNs)
                || packet.sequence() <= receivedSequence) {
            return false;
        }
        receivedSequence = packet.sequence();
        acknowledgementDueNs = Math.min(acknowledgementDueNs, nowNs + LinkTiming.ACKNOWLEDGEMENT_DELAY_NS);
        if (hopId != inboundHopId && hopId != peerId) {
            suggestRelay(hopId);
        }
        inboundHopId = hopId;
        return true;
    }

    /** Reports that related traffic has moved to {@code relayId}, so this link's path is tested without a timeout. */
    void suggestRelay(int relayId) {
        route.suggestRelay(relayId);
    }

    void poll(long nowNs) {
        while (!unacknowledged.isEmpty() && nowNs - unacknowledged.getFirst().sentNs >= LinkTiming.RETENTION_NS) {
            discardThrough(unacknowledged.getFirst().sequence);
        }
        if (isRelayed() && nowNs - lastSendNs >= LinkTiming.IDLE_TIMEOUT_NS) {
            route.changePath(peerId, nowNs);
        }
        route.poll(getStallStartNs(), nowNs);
        if (nowNs >= acknowledgementDueNs) {
            sendPacket(inboundHopId, 0, null, ACKNOWLEDGEMENT);
        }
    }

    /** Returns when {@link #poll} has work, or {@link Long#MAX_VALUE}. */
    long getDueNs() {
        return Math.min(acknowledgementDueNs, route.getDueNs(getStallStartNs()));
    }

    void sendProbe(int hopId, long number) {
        sendControl(hopId, new ControlMessage.Probe(number, incarnation.getChallenge(), peerChallenge));
    }

    void resendUnacknowledged(long nowNs) {
        progressNs = nowNs;
        unacknowledged.forEach(sent -> sendPacket(route.getNextHopId(), sent.sequence, sent.service, sent.message));
    }

    /** Forgets the messages up to {@code sequence}, and returns whether there were any. */
    boolean discardThrough(long sequence) {
        int previousCount = unacknowledged.size();
        while (!unacknowledged.isEmpty() && unacknowledged.getFirst().sequence <= sequence) {
            unacknowledged.removeFirst();
        }
        if (unacknowledged.isEmpty()) {
            route.cancelSearch();
        }
        return unacknowledged.size() < previousCount;
    }

    private long getStallStartNs() {
        return unacknowledged.isEmpty() ? Long.MAX_VALUE : Math.max(unacknowledged.getFirst().sentNs, progressNs);
    }

    private void receiveControl(int hopId, Packet packet, long nowNs) {
        ControlMessage control = ControlMessage.CODEC.decode(packet.payload());
        boolean accepted = acceptHeader(hopId, packet, control.response(), nowNs);
        if (control instanceof ControlMessage.Probe probe) {
            if (hopId != peerId) {
                route.rememberRelay(hopId);
            } else if (accepted) {
                receivedDirectProbeNumber = probe.number();
            }
            sendControl(
                    hopId,
                    new ControlMessage.ProbeReply(
                            probe.number(), receivedDirectProbeNumber, incarnation.getChallenge(), probe.challenge()));
        } else if (accepted && control instanceof ControlMessage.ProbeReply reply) {
            peerChallenge = reply.challenge();
            route.onProbeReply(hopId, reply, isForThisIncarnation(packet), nowNs);
        }
    }

    /** Applies the header and returns true, unless the packet may come from an earlier incarnation of the peer. */
    private boolean acceptHeader(int hopId, Packet packet, long response, long nowNs) {
        int previousIncarnation = incarnation.getValue();
        if (!incarnation.tryAccept(packet.sourceIncarnation(), hopId == peerId, response)) {
            return false;
        }
        if (previousIncarnation != 0 && previousIncarnation != incarnation.getValue()) {
            receivedSequence = 0;
            receivedDirectProbeNumber = 0;
            discardThrough(sentSequence);
        }
        jitter.onPacket(packet, router.getClockReadingNs());
        long stallStartNs = getStallStartNs();
        if (isForThisIncarnation(packet) && discardThrough(packet.acknowledgedSequence())) {
            // The first packet on another path also acknowledges what had arrived before the link broke.
            boolean usualPath = hopId == inboundHopId;
            if (usualPath) {
                router.onAcknowledged(nowNs - stallStartNs);
                progressNs = nowNs;
            }
            route.onProgress(usualPath);
        }
        return true;
    }

    private boolean isForThisIncarnation(Packet packet) {
        return packet.targetIncarnation() == router.getIncarnation();
    }

    private void sendControl(int hopId, ControlMessage control) {
        sendPacket(hopId, 0, null, ControlMessage.CODEC.encode(control));
    }

    private void sendPacket(int hopId, long sequence, @Nullable Service service, byte[] payload) {
        if (service != null || hopId == inboundHopId) {
            acknowledgementDueNs = Long.MAX_VALUE;
        }
        router.sendPacket(
                hopId,
                new Packet(
                        router.getComponentId(),
                        peerId,
                        router.getIncarnation(),
                        incarnation.getValue(),
                        sequence,
                        receivedSequence,
                        JitterMeter.toWireTimeUs(router.getClockReadingNs()),
                        jitter.takeReportUs(),
                        jitter.getMinDifferenceUs(),
                        service,
                        payload));
    }
}
