package dev.throng.replication.raft;

import dev.throng.protocol.node.Component;
import dev.throng.protocol.node.Service;

/**
 * The part of replication that a node's I/O thread does, so that it waits for neither a tick nor a state machine: it stores and
 * acknowledges entries, counts acknowledgements, and sends the heartbeats that the world thread is late for.
 *
 * <p>It changes no role, term or membership, and uses neither the directory nor a state machine. The first message that needs more stays
 * in the {@link Inbox}, with all later ones, for the world thread. It stops once that thread makes no progress, so a node with a hung
 * world thread falls silent and is replaced. On a starved node the heartbeats continue for longer.
 */
final class RaftIo implements Component {
    private final HostContext context;
    private final Inbox inbox;
    private final Runnable wakeWorld;
    private long dueNs;
    private boolean worldNeeded;

    RaftIo(HostContext context, Inbox inbox, Runnable wakeWorld) {
        this.context = context;
        this.inbox = inbox;
        this.wakeWorld = wakeWorld;
    }

    @Override
    public void onMessage(int senderNodeId, Service service, byte[] batch) {
        inbox.addBatch(senderNodeId, batch);
    }

    @Override
    public long poll() {
        long clockNs = context.readClock();
        if (!context.isWorldProgressing(clockNs)) {
            wakeWorld.run();
            boolean polled = !context.isWorldHung(clockNs) && context.lock.tryRunOnIoThread(this::runHeartbeatsOnly);
            return polled ? dueNs : clockNs + Timing.HEARTBEAT_INTERVAL_NS;
        }
        if (!context.lock.tryRunOnIoThread(this::runDueWork)) {
            return clockNs + Timing.HEARTBEAT_INTERVAL_NS;
        }
        if (worldNeeded) {
            wakeWorld.run();
        }
        return dueNs;
    }

    private void runDueWork() {
        context.previewTime();
        Inbox.Received received;
        while ((received = inbox.peekMessage()) != null && tryHandleMessage(received)) {
            inbox.takeMessage();
        }
        context.storage.poll();
        boolean heartbeat = queueDueHeartbeats();
        context.wal.flushRecords();
        context.outbox.flushBatches(heartbeat);
        worldNeeded = received != null || context.lock.hasDeferredActions() || isAnyPollUrgent();
        dueNs = Math.min(getHeartbeatDueNs(), context.getStorageDueNs());
    }

    /** It counts no acknowledgement, so a leader whose quorum has not been checked commits nothing. */
    private void runHeartbeatsOnly() {
        context.previewTime();
        context.outbox.flushBatches(queueDueHeartbeats());
        dueNs = getHeartbeatDueNs();
    }

    private boolean queueDueHeartbeats() {
        boolean heartbeat = context.getClockNs() >= getHeartbeatDueNs();
        if (heartbeat) {
            context.heartbeatClockNs = context.getClockNs() - Timing.LATE_HEARTBEAT_DELAY_NS;
            context.countEvent(Counter.LATE_HEARTBEATS);
            context.replicas.values().forEach(RaftReplica::sendHeartbeats);
        }
        return heartbeat;
    }

    private boolean tryHandleMessage(Inbox.Received received) {
        RaftReplica replica = context.replicas.get(received.message().shardId());
        if (replica == null || !replica.keepsRole(received.senderNodeId(), received.message())) {
            return false;
        }
        replica.requestPoll();
        replica.onMessage(received.senderNodeId(), received.senderDomain(), received.message());
        return true;
    }

    private boolean isAnyPollUrgent() {
        for (RaftReplica replica : context.replicas.values()) {
            if (replica.isPollDue() && replica.isPollUrgent()) {
                return true;
            }
        }
        return false;
    }

    private long getHeartbeatDueNs() {
        return context.heartbeatClockNs + Timing.HEARTBEAT_INTERVAL_NS + Timing.LATE_HEARTBEAT_DELAY_NS;
    }
}
