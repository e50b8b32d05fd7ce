package dev.throng.server;

import dev.throng.replication.Replica;
import dev.throng.replication.ShardHost;
import dev.throng.replication.StateMachine;
import dev.throng.rules.GameRules;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.function.LongFunction;

/**
 * Applies each log entry with the game rules that its leader ran, so that a replay after a change of the rules jar
 * repeats what clients saw. Only the world thread uses it. See journal/rules-versions.md.
 *
 * <pre>0 marker | 1 rulesId, big-endian | 9 the world's entry</pre>
 */
final class VersionedRules implements GameRules {
    /** A world's entry starts with its format version, which is never 0. One without the marker gets the node's rules. */
    private static final byte MARKER = 0;

    private static final int HEADER_BYTES = 1 + Long.BYTES;

    private final long nodeRulesId;
    private final LongFunction<GameRules> rulesById;
    private long selectedId;
    private GameRules selected;

    VersionedRules(long nodeRulesId, LongFunction<GameRules> rulesById) {
        this.nodeRulesId = nodeRulesId;
        this.rulesById = rulesById;
        selectedId = nodeRulesId;
        selected = rulesById.apply(nodeRulesId);
    }

    /** Returns a factory whose replicas add the header to each proposal, and select the rules by it. */
    ShardHost.Factory wrapFactory(ShardHost.Factory hosts) {
        return (environment, node, directory, stateMachines) -> hosts.start(
                environment,
                node,
                directory,
                replica -> new SelectingStateMachine(
                        this, stateMachines.createStateMachine(new PrefixingReplica(replica, nodeRulesId))));
    }

    @Override
    public byte[] createState(long avatarId) {
        return selected.createState(avatarId);
    }

    @Override
    public Optional<byte[]> applyAction(Actor actor, byte[] payload) {
        return selected.applyAction(actor, payload);
    }

    /** Selects the rules of {@code entry}, and returns it without its header. */
    byte[] selectRules(byte[] entry) {
        boolean marked = entry[0] == MARKER;
        long rulesId = marked ? ByteBuffer.wrap(entry).getLong(1) : nodeRulesId;
        if (rulesId != selectedId) {
            selected = rulesById.apply(rulesId);
            selectedId = rulesId;
        }
        return marked ? Arrays.copyOfRange(entry, HEADER_BYTES, entry.length) : entry;
    }

    private record PrefixingReplica(Replica replica, long rulesId) implements Replica {
        @Override
        public boolean propose(byte[] entry) {
            return replica.propose(ByteBuffer.allocate(HEADER_BYTES + entry.length)
                    .put(MARKER)
                    .putLong(rulesId)
                    .put(entry)
                    .array());
        }

        @Override
        public int getShardId() {
            return replica.getShardId();
        }

        @Override
        public void setPreferredLeader(int nodeId) {
            replica.setPreferredLeader(nodeId);
        }

        @Override
        public List<Integer> getMemberNodeIds() {
            return replica.getMemberNodeIds();
        }

        @Override
        public List<Integer> getHealthyNodeIds() {
            return replica.getHealthyNodeIds();
        }
    }

    private record SelectingStateMachine(VersionedRules rules, StateMachine stateMachine) implements StateMachine {
        @Override
        public void apply(byte[] entry) {
            stateMachine.apply(rules.selectRules(entry));
        }

        @Override
        public List<byte[]> takeSnapshot() {
            return stateMachine.takeSnapshot();
        }

        @Override
        public void restoreSnapshot(List<byte[]> chunks) {
            stateMachine.restoreSnapshot(chunks);
        }

        @Override
        public void onLeadershipAcquired(long term) {
            stateMachine.onLeadershipAcquired(term);
        }

        @Override
        public void onLeadershipLost() {
            stateMachine.onLeadershipLost();
        }

        @Override
        public void onClosed() {
            stateMachine.onClosed();
        }
    }
}
