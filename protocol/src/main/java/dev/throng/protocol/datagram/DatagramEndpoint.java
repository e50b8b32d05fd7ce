package dev.throng.protocol.datagram;

import dev.throng.protocol.client.MessageFragments;
import dev.throng.protocol.codec.ByteReader;
import dev.throng.protocol.codec.ByteWriter;
import dev.throng.protocol.codec.MalformedMessageException;
import dev.throng.protocol.node.Prefetchable;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * One end of an ordered, reliable message stream whose segments travel over UDP or over a WebSocket. Both paths share the
 * sequence numbers, so a change of path causes no gap and no duplicate. It does no I/O and has no timer. The methods that receive
 * throw {@link MalformedMessageException} for authentic input that violates the format. On a link without loss, nothing is allocated per packet.
 */
public final class DatagramEndpoint {
    /** The paths and the consumer of an endpoint. All bytes are valid during the call. */
    public interface Owner {
        void sendDatagram(byte[] datagram, int length);

        /** Without {@code flush}, a further message follows at once. */
        default void sendWebSocketMessage(byte[] message, int length, boolean flush) {
            throw new IllegalStateException("the connection has no WebSocket for messageBytes=" + length);
        }

        void deliverMessage(byte[] bytes, int offset, int length);

        /** Receives a probe, a challenge, a response or a verdict. */
        void onPathPacket(PacketType type, long token, int datagramBytes);

        /** Reports the first authentic datagram, before it is processed. */
        default void onFirstDatagram(long nowNs) {}

        /** Reports a datagram that is neither forged nor replayed, after it has been processed. */
        default void onAuthenticDatagram() {}

        /** Reports a pong, a separate acknowledgement, or a new segment that cannot be delivered before an earlier one is repaired. */
        default void onProgress() {}

        /** Returns whether another packet makes the acknowledgement that is due unnecessary. It may send that packet. */
        default boolean tryReplaceAcknowledgement(long nowNs) {
            return false;
        }

        /** Reports that either end has fallen back, even if this one was not using UDP yet. */
        default void onFallback() {}
    }

    public static final int MIN_PATH_DATAGRAM_BYTES = PacketCipher.OVERHEAD_BYTES + 1 + Long.BYTES;

    /**
     * Exceeds the intervals of inputs and of view frames, so that those carry all acknowledgements on a clean link. With one more tick
     * it is still below the silence after which a client checks its path, which costs a late gateway three times as much.
     */
    private static final long ACKNOWLEDGEMENT_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(110);

    /** On a shorter path a retransmission is prompt, and the likely cause of loss is an overloaded receiver. */
    private static final long MIN_REDUNDANCY_ROUND_TRIP_NS = TimeUnit.MILLISECONDS.toNanos(10);

    /** One missing packet may be an acknowledgement of a late peer, which has no segment to send. */
    private static final int BLOCKING_LOSS_COUNT = 2;

    /** A resume has no time for a retransmission, and its link's loss is not known yet. So this many segments get parity. */
    private static final int RESUME_SEGMENT_COUNT = 32;

    private static final int STALL_ROUND_TRIP_COUNT = 3;
    private static final int MAX_WEBSOCKET_SEGMENT_BYTES = MessageFragments.MAX_PAYLOAD_BYTES - Long.BYTES;
    private static final long NEVER = Long.MAX_VALUE;

    private final DatagramContext context;
    private final Owner owner;
    private final PacketWriter writer;
    private final PacketCipher receiveCipher;
    private final ReplayWindow replayWindow = new ReplayWindow();
    private final LossEstimator lossEstimator = new LossEstimator();
    private final SendQueue sendQueue;
    private final SendWindow sendWindow;
    private final ReceiveWindow receiveWindow;

    // Each is allocated at its first use.
    private @Nullable PathCheck pathCheck;
    private @Nullable ParityEncoder parityEncoder;

    private LossLevel peerLossLevel = LossLevel.NONE;
    private boolean udpActive;
    private boolean udpOnly;
    private long backlogSinceNs = NEVER;
    private long acknowledgementDueNs = NEVER;
    private long lastAcknowledgementNs = Long.MIN_VALUE;
    private int bytesToAcknowledge;

    /** The packet numbers that were skipped since a datagram last advanced the incoming stream. */
    private long skippedPacketCount;

    public DatagramEndpoint(
            DatagramContext context,
            Owner owner,
            int connectionId,
            byte[] sendKey,
            byte[] receiveKey,
            int maxMessageBytes) {
        this.context = context;
        this.owner = owner;
        writer = new PacketWriter(context, connectionId, sendKey);
        receiveCipher = new PacketCipher(receiveKey, context.openSsl);
        sendQueue = new SendQueue(context);
        sendWindow = new SendWindow(context.transmissions);
        receiveWindow = new ReceiveWindow(new MessageAssembler(context, maxMessageBytes, owner));
    }

    /** Returns whether a WebSocket message with this tag is for {@link #receiveWebSocketMessage}. */
    public static boolean isStreamTag(byte tag) {
        return tag >= DatagramFormat.SEGMENT_TAG && tag <= DatagramFormat.PONG_TAG;
    }

    /** As {@link Prefetchable#prefetchState}, for {@link #flushMessages}. */
    public long prefetchSendState() {
        return sendQueue.getSizeBytes() + prefetchWindows() + writer.prefetchState();
    }

    /** As {@link Prefetchable#prefetchState}, for the start of {@link #receiveDatagram}. */
    public long prefetchDecryption() {
        return receiveCipher.prefetchState() + replayWindow.getHighestNumber() + (writer.isKeyExhausted() ? 1 : 0);
    }

    /** As {@link Prefetchable#prefetchState}, for any data packet. */
    public long prefetchWindows() {
        return sendWindow.prefetchState() + receiveWindow.prefetchState() + (isCongested() ? 1 : 0);
    }

    public boolean isUdpActive() {
        return udpActive;
    }

    public int getQueuedBytes() {
        return sendQueue.getSizeBytes();
    }

    /** Returns since when data has waited for the UDP path, or {@link Long#MAX_VALUE}. */
    public long getWaitStartNs() {
        return Math.min(backlogSinceNs, sendWindow.getOldestSentNs());
    }

    /** Returns whether data has waited for {@code timeoutNs} more than its repair should take. */
    public boolean isStalled(long timeoutNs, long nowNs) {
        return getWaitStartNs() < nowNs - timeoutNs - STALL_ROUND_TRIP_COUNT * sendWindow.getRoundTripNs();
    }

    /** Returns whether data has waited for {@code timeoutNs} more than a round trip. */
    public boolean isAcknowledgementOverdue(long timeoutNs, long nowNs) {
        return getWaitStartNs() < nowNs - timeoutNs - sendWindow.getRoundTripNs();
    }

    /** Returns whether packets are lost while those that arrive do not advance the stream, as on a path that drops large datagrams. */
    public boolean isBlockedByLoss() {
        return skippedPacketCount >= BLOCKING_LOSS_COUNT;
    }

    /** Sends copies of the unacknowledged segments over the WebSocket, and stays on UDP. */
    public void repeatOverWebSocket() {
        sendOverWebSocket(sendWindow.listUnacknowledgedSegments());
    }

    /** Returns whether a ping of {@link #checkPath} is unanswered. */
    public boolean isPongAwaited() {
        return pathCheck != null && pathCheck.isPongAwaited();
    }

    /** Advances the {@link PathCheck} of an overdue wait, and falls back if the path has failed. Call it while the wait lasts. */
    public void checkPath(long waitStartNs, long graceNs, long nowNs) {
        if (pathCheck == null) {
            pathCheck = new PathCheck();
        }
        switch (pathCheck.selectStep(waitStartNs, graceNs, nowNs)) {
            case SEND_PING -> sendControlMessage(DatagramFormat.PING_TAG);
            case FALL_BACK -> fallBack();
            case WAIT -> {}
        }
    }

    /** Sends further segments over UDP. */
    public void activateUdp() {
        if (!udpActive) {
            udpActive = true;
            skippedPacketCount = 0;
            context.activationCount++;
        }
    }

    /** Starts a ticket connection, which has no WebSocket. Its owner calls {@link #retransmitOnTimeout} instead of {@link #checkPath}. */
    public void activateUdpOnly(long roundTripNs) {
        udpActive = true;
        udpOnly = true;
        sendWindow.recordRoundTrip(roundTripNs);
    }

    public void retransmitOnTimeout(long nowNs) {
        retransmitSegments(sendWindow.takeTimedOutSegments(nowNs), nowNs);
    }

    /** Moves both directions to the WebSocket, and repeats there what the peer has not acknowledged. */
    public void fallBack() {
        if (udpActive) {
            sendControlMessage(DatagramFormat.FALLBACK_TAG);
            deactivateUdp();
        }
    }

    /** Sends an empty segment over the WebSocket, so that no later segment overtakes the messages that preceded the stream. */
    public void sendBarrier() {
        sendNextOverWebSocket();
    }

    /** Keeps proxies from closing the WebSocket as idle. */
    public void sendKeepalive() {
        sendControlMessage(DatagramFormat.KEEPALIVE_TAG);
    }

    /** Appends a message to the stream. It waits for {@link #flushMessages}. */
    public void queueMessage(byte[] bytes, int offset, int length) {
        sendQueue.addMessage(bytes, offset, length);
    }

    /** Sends the queued messages, as far as the congestion window allows. */
    public void flushMessages(long nowNs) {
        if (udpActive) {
            flushOverUdp(nowNs);
            return;
        }
        while (!sendQueue.isEmpty()) {
            sendNextOverWebSocket();
        }
    }

    /** Returns a probe, a challenge, a response or a verdict, padded to {@code datagramBytes}. */
    public byte[] createPathDatagram(PacketType type, long token, int datagramBytes) {
        ByteWriter packet = writer.startPacket(type);
        byte[] body = ByteBuffer.allocate(Long.BYTES + datagramBytes - MIN_PATH_DATAGRAM_BYTES)
                .putLong(token)
                .array();
        packet.writeRaw(body, 0, body.length);
        return Arrays.copyOf(context.outgoingDatagram, writer.finishPacket());
    }

    public void receiveWebSocketMessage(byte[] bytes, int offset, int length) {
        var reader = new ByteReader(bytes, offset, length);
        byte tag = reader.readByte();
        if (tag == DatagramFormat.SEGMENT_TAG) {
            long sequence = DatagramFormat.readSequence(reader);
            if (reader.remaining() > MAX_WEBSOCKET_SEGMENT_BYTES) {
                throw new MalformedMessageException("segmentBytes=%d exceeds maxSegmentBytes=%d"
                        .formatted(reader.remaining(), MAX_WEBSOCKET_SEGMENT_BYTES));
            }
            receiveWindow.addSegment(
                    sequence, bytes, reader.position(), reader.remaining(), false, context.clock.nanoTime());
            return;
        }
        reader.requireEnd();
        switch (tag) {
            case DatagramFormat.FALLBACK_TAG -> deactivateUdp();
            case DatagramFormat.PING_TAG -> {
                sendAcknowledgement(context.clock.nanoTime());
                sendControlMessage(DatagramFormat.PONG_TAG);
            }
            case DatagramFormat.PONG_TAG -> {
                if (pathCheck != null) {
                    pathCheck.onPong(context.clock.nanoTime());
                }
                owner.onProgress();
            }
            default -> {}
        }
    }

    /**
     * Returns whether the datagram is authentic and newer than all before it. A forged or replayed one has no effect. Once the
     * send key is exhausted, every datagram is rejected, so the connection falls back permanently.
     */
    public boolean receiveDatagram(byte[] datagram, int length, long nowNs) {
        long packetNumber = PacketCipher.isValidLength(length) ? PacketCipher.readPacketNumber(datagram) : 0;
        int packetBytes = replayWindow.isFresh(packetNumber) && !writer.isKeyExhausted()
                ? receiveCipher.decryptPacket(datagram, length, context.incomingPacket)
                : -1;
        if (packetBytes < 0) {
            context.rejectedCount++;
            return false;
        }
        context.receivedCount++;
        if (replayWindow.getHighestNumber() == 0) {
            owner.onFirstDatagram(nowNs);
        }
        skippedPacketCount += Math.max(0, packetNumber - replayWindow.getHighestNumber() - 1);
        long previousSequence = receiveWindow.getNextSequence();
        lossEstimator.recordPacket(replayWindow.recordPacket(packetNumber));
        ByteReader reader = context.incomingReader;
        reader.wrap(context.incomingPacket, 0, packetBytes);
        PacketType type = PacketType.readType(reader);
        switch (type) {
            case ACKNOWLEDGEMENT, SEGMENT, PROTECTED_SEGMENT, PARITY, SEGMENT_PAIR ->
                receiveDataPacket(type, reader, nowNs);
            case PROBE, CHALLENGE, RESPONSE, VERDICT -> {
                int tokenOffset = reader.position();
                reader.skip(Long.BYTES);
                owner.onPathPacket(type, ByteBuffer.wrap(reader.array()).getLong(tokenOffset), length);
            }
        }
        if (receiveWindow.getNextSequence() != previousSequence) {
            skippedPacketCount = 0;
        }
        owner.onAuthenticDatagram();
        return packetNumber == replayWindow.getHighestNumber();
    }

    private void receiveDataPacket(PacketType type, ByteReader reader, long nowNs) {
        Acknowledgement acknowledgement = context.incomingAcknowledgement;
        acknowledgement.readFields(reader);
        peerLossLevel = acknowledgement.lossLevel;
        retransmitSegments(sendWindow.applyAcknowledgement(acknowledgement, nowNs), nowNs);
        if (selectRedundancyLevel() != LossLevel.NONE) {
            retransmitSegments(sendWindow.takeOverdueSegments(nowNs), nowNs);
        }
        if (type == PacketType.PARITY) {
            context.restoredCount += receiveWindow.applyParity(Parity.readFrom(reader), nowNs) ? 1 : 0;
        } else if (type == PacketType.SEGMENT_PAIR) {
            receiveSegmentPair(reader, nowNs);
        } else if (type == PacketType.ACKNOWLEDGEMENT) {
            owner.onProgress();
        } else {
            long sequence = DatagramFormat.readSequence(reader);
            receiveSegment(sequence, reader, type == PacketType.PROTECTED_SEGMENT, nowNs);
        }
        if (backlogSinceNs != NEVER) {
            flushMessages(nowNs);
        }
        if (nowNs >= acknowledgementDueNs && (isAcknowledgementUrgent() || !owner.tryReplaceAcknowledgement(nowNs))) {
            sendAcknowledgement(nowNs);
        }
    }

    private void sendAcknowledgement(long nowNs) {
        if (udpActive) {
            context.acknowledgementCount++;
            startDataPacket(PacketType.ACKNOWLEDGEMENT, nowNs);
            sendPacket();
        }
    }

    private void receiveSegmentPair(ByteReader reader, long nowNs) {
        int copyLength = reader.readBounded(DatagramFormat.MAX_SEGMENT_BYTES);
        long sequence = DatagramFormat.readSequence(reader);
        var copyReader = new ByteReader(reader.array(), reader.position(), Math.min(copyLength, reader.remaining()));
        reader.skip(copyLength);
        receiveSegment(sequence, copyReader, false, nowNs);
        receiveSegment(sequence + 1, reader, false, nowNs);
    }

    private void receiveSegment(long sequence, ByteReader reader, boolean retained, long nowNs) {
        boolean missing = receiveWindow.isMissing(sequence);
        if (missing || udpOnly) {
            acknowledgementDueNs = Math.min(acknowledgementDueNs, lastAcknowledgementNs + ACKNOWLEDGEMENT_INTERVAL_NS);
        }
        if (!missing) {
            return;
        }
        bytesToAcknowledge += reader.remaining();
        receiveWindow.addSegment(sequence, reader.array(), reader.position(), reader.remaining(), retained, nowNs);
        if (receiveWindow.hasGap()) {
            owner.onProgress();
        }
        if (isAcknowledgementUrgent()) {
            acknowledgementDueNs = nowNs;
        }
    }

    private boolean isAcknowledgementUrgent() {
        return receiveWindow.hasGap() || bytesToAcknowledge >= CongestionWindow.MIN_BYTES / 2;
    }

    private void flushOverUdp(long nowNs) {
        LossLevel level = selectRedundancyLevel();
        // A link's first loss is retransmitted before it has raised the loss level.
        if (isRedundancyAllowed()) {
            retransmitSegments(sendWindow.takeRepetitions(nowNs), nowNs);
        }
        boolean singleSegmentWrite = sendQueue.getSizeBytes() <= DatagramFormat.MAX_SEGMENT_BYTES;
        int segmentBytes = sendQueue.computeSegmentLength(DatagramFormat.MAX_SEGMENT_BYTES);
        while (!sendQueue.isEmpty() && !sendWindow.isFull()) {
            Transmission segment = sendQueue.removeSegment(segmentBytes);
            if (level == LossLevel.NONE) {
                clearParityGroup();
                sendWithoutParity(segment, nowNs);
                continue;
            }
            sendWindow.addSegment(segment, nowNs);
            sendOverUdp(PacketType.PROTECTED_SEGMENT, segment, nowNs);
            if (parityEncoder == null) {
                parityEncoder = new ParityEncoder();
            }
            if (parityEncoder.addSegment(
                    segment.copySegment(), level, singleSegmentWrite, sendQueue.isEmpty(), nowNs)) {
                sendParity(parityEncoder.takeParity(), nowNs);
            }
        }
        backlogSinceNs = sendQueue.isEmpty() ? NEVER : Math.min(backlogSinceNs, nowNs);
    }

    /** A copy adds no datagram, so it costs an overloaded peer little. */
    private void sendWithoutParity(Transmission segment, long nowNs) {
        Transmission copy = isCongested()
                ? null
                : sendWindow.takeCopy(DatagramFormat.MAX_SEGMENT_BYTES - Short.BYTES - segment.length, nowNs);
        sendWindow.addSegment(segment, nowNs);
        if (copy == null) {
            sendOverUdp(PacketType.SEGMENT, segment, nowNs);
            return;
        }
        ByteWriter packet = startDataPacket(PacketType.SEGMENT_PAIR, nowNs);
        packet.writeVarint(copy.length);
        writeSegment(packet, copy);
        packet.writeRaw(segment.bytes, 0, segment.length);
        sendPacket();
    }

    private LossLevel selectRedundancyLevel() {
        if (!isRedundancyAllowed()) {
            return LossLevel.NONE;
        }
        return udpOnly && sendQueue.getNextSequence() < RESUME_SEGMENT_COUNT ? LossLevel.HIGH : getLossLevel();
    }

    private boolean isRedundancyAllowed() {
        return sendWindow.getRoundTripNs() >= MIN_REDUNDANCY_ROUND_TRIP_NS && !isCongested();
    }

    private boolean isCongested() {
        return backlogSinceNs != NEVER || getLossLevel() == LossLevel.CONGESTED;
    }

    /** Loss in one direction predicts loss in the other, and using both halves the time to detect a lossy link. */
    private LossLevel getLossLevel() {
        LossLevel ownLevel = lossEstimator.getLevel();
        return ownLevel.compareTo(peerLossLevel) > 0 ? ownLevel : peerLossLevel;
    }

    private void clearParityGroup() {
        if (parityEncoder != null) {
            parityEncoder.clearGroup();
        }
    }

    private void sendParity(Parity parity, long nowNs) {
        context.parityCount++;
        parity.writeTo(startDataPacket(PacketType.PARITY, nowNs));
        sendPacket();
    }

    private void retransmitSegments(List<Transmission> segments, long nowNs) {
        for (int index = 0; index < segments.size(); index++) {
            context.retransmissionCount++;
            sendOverUdp(PacketType.SEGMENT, segments.get(index), nowNs);
        }
    }

    private void sendOverUdp(PacketType type, Transmission segment, long nowNs) {
        writeSegment(startDataPacket(type, nowNs), segment);
        sendPacket();
    }

    private ByteWriter startDataPacket(PacketType type, long nowNs) {
        acknowledgementDueNs = NEVER;
        lastAcknowledgementNs = nowNs;
        bytesToAcknowledge = 0;
        ByteWriter packet = writer.startPacket(type);
        receiveWindow.writeAcknowledgement(packet, lossEstimator.getLevel(), nowNs);
        return packet;
    }

    private void sendPacket() {
        owner.sendDatagram(context.outgoingDatagram, writer.finishPacket());
    }

    private void deactivateUdp() {
        context.fallbackCount += udpActive ? 1 : 0;
        udpActive = false;
        backlogSinceNs = NEVER;
        clearParityGroup();

        repeatOverWebSocket();
        sendWindow.clearSegments();
        flushMessages(context.clock.nanoTime());
        owner.onFallback();
    }

    private void sendNextOverWebSocket() {
        Transmission segment = sendQueue.removeSegment(MAX_WEBSOCKET_SEGMENT_BYTES);
        sendOverWebSocket(segment, sendQueue.isEmpty());
        context.transmissions.releaseObject(segment);
    }

    private void sendOverWebSocket(List<Transmission> segments) {
        for (int index = 0; index < segments.size(); index++) {
            sendOverWebSocket(segments.get(index), index == segments.size() - 1);
        }
    }

    private void sendOverWebSocket(Transmission segment, boolean flush) {
        ByteWriter message = context.outgoingPacket;
        message.clear();
        message.writeByte(DatagramFormat.SEGMENT_TAG);
        writeSegment(message, segment);
        owner.sendWebSocketMessage(message.array(), message.size(), flush);
    }

    private void sendControlMessage(byte tag) {
        owner.sendWebSocketMessage(new byte[] {tag}, 1, true);
    }

    private static void writeSegment(ByteWriter output, Transmission segment) {
        output.writeVarint(segment.sequence);
        output.writeRaw(segment.bytes, 0, segment.length);
    }
}
