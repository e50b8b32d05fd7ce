package dev.throng.world.shard;

import dev.throng.protocol.node.GatewayRequest;
import dev.throng.protocol.telemetry.Stage;
import dev.throng.protocol.telemetry.StageRecorder;
import java.util.ArrayList;
import java.util.List;

/** Records the stages that inputs pass at a region's leader. Each duration counts once per input. */
final class TickTimer {
    /** Bounds the memory of a leader that cannot commit. */
    private static final int MAX_ARRIVAL_COUNT = 16_384;

    private record Arrival(long timeNs, int inputCount) {}

    private final StageRecorder stages;
    private final List<Arrival> arrivals = new ArrayList<>();
    private long proposedTickNs = Long.MIN_VALUE;
    private long oldestDueTickNs;

    TickTimer(StageRecorder stages, long startNs) {
        this.stages = stages;
        oldestDueTickNs = startNs;
    }

    void onInputs(GatewayRequest.Inputs batch, long nowNs) {
        if (arrivals.size() < MAX_ARRIVAL_COUNT) {
            arrivals.add(new Arrival(nowNs, batch.inputCount()));
        }
        if (batch.sendTimeNs() != GatewayRequest.Inputs.UNKNOWN_TIME_NS) {
            stages.recordDuration(Stage.TRANSIT, nowNs - batch.sendTimeNs(), batch.inputCount());
            if (batch.dueTimeNs() < proposedTickNs) {
                stages.recordDuration(Stage.MISSED_TICK, nowNs - batch.dueTimeNs(), batch.inputCount());
            }
        }
    }

    /** Takes the first tick since the previous proposal. */
    void onTickDue(long tickNs) {
        oldestDueTickNs = tickNs;
    }

    /** Returns the number of inputs in the entry. */
    int onProposal(long latestTickNs, long nowNs) {
        proposedTickNs = latestTickNs;
        int entryInputCount = 0;
        for (Arrival arrival : arrivals) {
            stages.recordDuration(Stage.TICK_WAIT, nowNs - arrival.timeNs, arrival.inputCount);
            entryInputCount += arrival.inputCount;
        }
        arrivals.clear();
        stages.recordDuration(Stage.PROPOSAL_DELAY, nowNs - oldestDueTickNs, entryInputCount);
        return entryInputCount;
    }

    void onCommitted(int entryInputCount, long proposedNs, long applyStartNs, long nowNs) {
        stages.recordDuration(Stage.COMMIT, nowNs - proposedNs, entryInputCount);
        stages.recordDuration(Stage.APPLY, nowNs - applyStartNs, entryInputCount);
    }
}
