package dev.throng.world.shard;

import dev.throng.protocol.node.Advertisement;
import dev.throng.protocol.node.GatewayRequest;
import dev.throng.protocol.node.WorldStatus;
import dev.throng.replication.Replica;
import java.util.List;

/** The soft state of one term as leader. It changes the shard only by adding commands and inputs to entries. */
public interface ShardLeader {
    void onRequest(int gatewayNodeId, GatewayRequest request);

    void onMessage(int senderNodeId, WorldMessage.ForShard message);

    /** Runs after each batch of messages. */
    default void poll() {}

    /** Returns whether there is a reason to propose an entry. */
    boolean hasPendingWork();

    /** Returns whether a home shard has the commands of a whole entry, so that waiting would not save one. */
    default boolean hasFullEntry() {
        return false;
    }

    /** Returns whether {@link #poll} has left work that should continue at once. */
    default boolean isPollDue() {
        return false;
    }

    /** Returns whether the shard is a region without entities, which proposes no entry on most ticks. */
    default boolean isEmptyRegion() {
        return false;
    }

    /** Adds the content of the next planned entry. The state includes every earlier command. */
    void collect(List<Command> commands, List<Entry.InputBatch> inputs);

    /** Runs after the commit of the entry that {@link #collect} filled. */
    void onCommitted();

    /** Adds the content of an entry that a region proposes while its planned entry is in flight. */
    default void collectInputs(List<Entry.InputBatch> inputs) {}

    /** Runs after the commit of an entry that {@link #collectInputs} filled. */
    default void onInputsCommitted() {}

    /** Reports that the shard has applied no entry for {@code outageNs}, which may be {@link Replica#UNKNOWN_OUTAGE_NS}. */
    default void onOutageEnded(long outageNs) {}

    /** Runs once a tick, whether or not the shard proposes. */
    void onTick();

    /** Returns the shard's advertisement, with the given position in the order of advertisements. */
    Advertisement.Shard createAdvertisement(long term, long sequence);

    WorldStatus.ShardStatus getStatus(Replica replica);

    default void close() {}
}
