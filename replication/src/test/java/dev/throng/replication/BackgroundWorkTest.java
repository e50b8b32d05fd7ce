package dev.throng.replication;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class BackgroundWorkTest {
    private final SimulatedCluster cluster = new SimulatedCluster(1, 5);
    private final int shardId = cluster.createShard(1, true);
    private final SimulatedNode follower = cluster.getNode(2);

    @Test
    void followerAppliesOneLargeEntryPerPollAndOnlyWhenAllowed() {
        cluster.entryPaddingBytes = 20_000;
        cluster.runFor(500);
        CheckedStateMachine machine = follower.machines.get(shardId);
        follower.host.setBackgroundWorkAllowed(false);
        int entryCount = machine.entryCount;

        cluster.runFor(400);
        assertThat(machine.entryCount).isEqualTo(entryCount);

        follower.host.setBackgroundWorkAllowed(true);
        follower.host.poll();
        assertThat(machine.entryCount).isEqualTo(entryCount + 1);
    }

    @Test
    void withoutBackgroundWorkLagIsBoundedAndCheckpointsWait() {
        cluster.entryPaddingBytes = 20_000;
        follower.host.setBackgroundWorkAllowed(false);

        cluster.runFor(5000);
        assertThat(cluster.ledger.getEntryCount(shardId) - follower.machines.get(shardId).entryCount)
                .isLessThanOrEqualTo(16);
        assertThat(follower.getCounter("raftCheckpoints")).isZero();

        follower.host.setBackgroundWorkAllowed(true);
        cluster.runFor(100);
        assertThat(follower.getCounter("raftCheckpoints")).isOne();
    }
}
