package dev.throng.replication;

import dev.throng.protocol.node.Component;
import dev.throng.protocol.node.Directory;
import dev.throng.protocol.node.NodeDescriptor;
import dev.throng.protocol.node.NodeEnvironment;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;

/** All replicas of one node, with their shared write-ahead log. It receives {@code Service.REPLICATION}. */
public interface ShardHost extends Component {
    /**
     * Creates this node's replica, unless the definition names another boot nonce or this run has already hosted the
     * shard. Members that are told late, or never, are caught up or replaced by the others.
     */
    void createShard(ShardDefinition definition);

    /**
     * Creates the missing replicas of {@code definitions}, which name this run or an earlier one on this disk. Call it before the first
     * poll or message. The host sends and receives nothing until they are fsynced and {@code onStored} has returned.
     *
     * @param snapshots returns a shard's first state, which must be the same on every member, or no chunks for the initial state
     * @param onStored must durably prevent this call in all later runs, in which a missing replica may have lost acknowledged entries
     */
    void createInitialShards(List<ShardDefinition> definitions, IntFunction<List<byte[]>> snapshots, Runnable onStored);

    /**
     * Sets whether the disk is a copy whose original may be running elsewhere. Its replicas then take part in a recovery election only
     * together with all other voters, since the silent ones may form a quorum with the original. The default is false.
     */
    void setDiskCopied(boolean copied);

    /**
     * Returns a component for another thread, which takes all of {@code Service.REPLICATION} from then on. It replicates and sends
     * heartbeats while this host's thread is busy. The transport must be thread-safe, and the storage should wake that other thread.
     *
     * @param wakeWorld makes this host's thread call {@link #poll}
     * @param wakeIo makes the other thread poll the component
     */
    Component createIoComponent(Runnable wakeWorld, Runnable wakeIo);

    /** Returns whether this host's thread has recently polled long after the time that it was given, as without enough CPU time. */
    boolean isLate();

    /** Moves the next heartbeat to {@code delayNs} from now. The later ones follow at the usual interval. */
    void scheduleHeartbeat(long delayNs);

    /**
     * Sets whether polls may do work that no commit waits for: applying a follower's entries, and starting checkpoints.
     * One poll does one short step of it. The default is true.
     */
    void setBackgroundWorkAllowed(boolean allowed);

    /** Returns the shards of which this node stores a committed entry. */
    List<Integer> listStoredShardIds();

    /** Returns counters and gauges for metrics. */
    Map<String, Long> getCounters();

    /** Creates the state machine of a created, recovered or added replica, in its initial state. */
    interface StateMachineFactory {
        StateMachine createStateMachine(Replica replica);
    }

    /** Starts a host on a node's storage. It recovers the stored replicas in its first {@code poll}. */
    interface Factory {
        /**
         * Starts the host.
         *
         * @param directory the world thread's live directory: failure domains, liveness, load and draining nodes
         */
        ShardHost start(
                NodeEnvironment environment, NodeDescriptor node, Directory directory, StateMachineFactory factory);
    }
}
