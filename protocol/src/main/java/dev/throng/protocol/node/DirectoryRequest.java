package dev.throng.protocol.node;

import dev.throng.protocol.codec.RecordCodec;
import dev.throng.protocol.codec.Tag;
import java.util.List;

/** A message from a gateway to a node's world component that concerns no shard. */
public sealed interface DirectoryRequest {
    RecordCodec<DirectoryRequest> CODEC = RecordCodec.of(DirectoryRequest.class);

    default void sendToNode(Transport transport, int nodeId) {
        transport.send(nodeId, Service.DIRECTORY, CODEC.encode(this));
    }

    /**
     * Advertises {@code gateway}, and starts or extends a lease on the node's advertisements. The answer is a
     * {@link WorldNotice.Advertised}, which holds the whole directory if the node does not know {@code leaseId}.
     */
    @Tag(1)
    record RenewLease(long leaseId, Advertisement.Gateway gateway) implements DirectoryRequest {}

    /** Asks for a {@link WorldNotice.EchoReply}, which repeats {@code sentNs}, a time on the gateway's clock. */
    @Tag(2)
    record Echo(long sentNs) implements DirectoryRequest {}

    /** Tells a node of runs of servers that the gateway remembers and the nodes seem not to, so that they are superseded or suspected. */
    @Tag(3)
    record ReportRuns(List<Advertisement> advertisements) implements DirectoryRequest {}

    /** Asks for a {@link WorldNotice.ClockReading}, which a node sends only while its logical clock is settled. */
    @Tag(170)
    record ReadClock(long sentNs) implements DirectoryRequest {}
}
