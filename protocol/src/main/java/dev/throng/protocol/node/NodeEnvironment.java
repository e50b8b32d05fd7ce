package dev.throng.protocol.node;

import dev.throng.protocol.telemetry.StageRecorder;
import java.util.random.RandomGenerator;

/** What a {@link Component} receives from its driver. Node identifiers lie in 1..{@link ShardIds#MAX_NODE_ID}. */
public record NodeEnvironment(
        int nodeId, Clock clock, RandomGenerator random, Transport transport, StageRecorder stages) {
    public NodeEnvironment(int nodeId, Clock clock, RandomGenerator random, Transport transport) {
        this(nodeId, clock, random, transport, new StageRecorder());
    }
}
