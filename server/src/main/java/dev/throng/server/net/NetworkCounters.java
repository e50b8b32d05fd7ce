package dev.throng.server.net;

import java.util.Map;
import java.util.concurrent.atomic.LongAdder;

/** The network totals of a node. Any thread may use it. */
public final class NetworkCounters {
    final LongAdder peerBytesSent = new LongAdder();
    final LongAdder peerBytesSentAcrossZones = new LongAdder();
    final LongAdder peerWrites = new LongAdder();
    final LongAdder peerMessagesDropped = new LongAdder();
    final LongAdder peerConnects = new LongAdder();
    final LongAdder peerConnectionsRefused = new LongAdder();
    final LongAdder clientBytesSent = new LongAdder();
    final LongAdder clientProtocolErrors = new LongAdder();
    final LongAdder clientConnectionsRefused = new LongAdder();
    final LongAdder clientHandshakesFailed = new LongAdder();

    public Map<String, Long> getValues() {
        return Map.of(
                "peerBytesSent",
                peerBytesSent.sum(),
                "peerBytesSentAcrossZones",
                peerBytesSentAcrossZones.sum(),
                "peerWrites",
                peerWrites.sum(),
                "peerMessagesDropped",
                peerMessagesDropped.sum(),
                "peerConnects",
                peerConnects.sum(),
                "peerConnectionsRefused",
                peerConnectionsRefused.sum(),
                "clientBytesSent",
                clientBytesSent.sum(),
                "clientProtocolErrors",
                clientProtocolErrors.sum(),
                "clientConnectionsRefused",
                clientConnectionsRefused.sum(),
                "clientHandshakesFailed",
                clientHandshakesFailed.sum());
    }
}
