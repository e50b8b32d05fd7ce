package dev.throng.simulation.invariant;

import dev.throng.replication.StateMachine;
import java.util.List;

/** Passes every call to another state machine. An invariant overrides the calls that it observes. */
class ForwardingStateMachine implements StateMachine {
    private final StateMachine machine;

    ForwardingStateMachine(StateMachine machine) {
        this.machine = machine;
    }

    @Override
    public void apply(byte[] entry) {
        machine.apply(entry);
    }

    @Override
    public List<byte[]> takeSnapshot() {
        return machine.takeSnapshot();
    }

    @Override
    public void restoreSnapshot(List<byte[]> chunks) {
        machine.restoreSnapshot(chunks);
    }

    @Override
    public void onLeadershipAcquired(long term) {
        machine.onLeadershipAcquired(term);
    }

    @Override
    public void onLeadershipLost() {
        machine.onLeadershipLost();
    }

    @Override
    public void onClosed() {
        machine.onClosed();
    }
}
