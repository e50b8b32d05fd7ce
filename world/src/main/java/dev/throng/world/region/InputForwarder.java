package dev.throng.world.region;

import dev.throng.protocol.codec.ByteWriter;
import dev.throng.protocol.node.GatewayRequest;
import dev.throng.protocol.node.InputRecords;
import dev.throng.world.shard.WorldMessage;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.agrona.collections.Long2LongHashMap;

/**
 * Forwards the inputs that a gateway sent before it could know of their avatar's release. The gateway resends them too, but with a slow
 * commit or a slow gateway that takes several ticks longer. Otherwise no batch is that old, and none is read here.
 */
final class InputForwarder {
    private static final int NOT_RELEASED = -1;

    private final Consumer<WorldMessage.ForwardedInputs> sender;
    private final Long2LongHashMap targetsByAvatarId = new Long2LongHashMap(NOT_RELEASED);
    private long committedNs;

    InputForwarder(Consumer<WorldMessage.ForwardedInputs> sender) {
        this.sender = sender;
    }

    /** Forgets the releases of the previous planned entry. */
    void startEntry() {
        targetsByAvatarId.clear();
        committedNs = Long.MAX_VALUE;
    }

    void addRelease(long avatarId, int targetRegionId) {
        targetsByAvatarId.put(avatarId, targetRegionId);
    }

    void onCommitted(long nowNs) {
        committedNs = nowNs;
    }

    void onBatch(GatewayRequest.Inputs batch) {
        if (targetsByAvatarId.isEmpty()
                || batch.sendTimeNs() == GatewayRequest.Inputs.UNKNOWN_TIME_NS
                || batch.sendTimeNs() >= committedNs) {
            return;
        }
        Map<Integer, ByteWriter> writersByRegionId = new TreeMap<>();
        InputRecords.copyRecords(batch.records(), avatarId -> {
            int regionId = (int) targetsByAvatarId.get(avatarId);
            return regionId == NOT_RELEASED ? null : writersByRegionId.computeIfAbsent(regionId, _ -> new ByteWriter());
        });
        writersByRegionId.forEach(
                (regionId, writer) -> sender.accept(new WorldMessage.ForwardedInputs(regionId, writer.toByteArray())));
    }
}
