package dev.throng.gateway.stream;

import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import java.util.function.Predicate;
import org.agrona.collections.Int2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/** A region's subscribers in the order of their updates, with an index of their cells, so that a step tests only the filters near it. */
final class Subscribers {
    private final SequencedMap<Integer, Subscriber> byNodeId = new LinkedHashMap<>();
    private final Int2ObjectHashMap<List<Subscriber>> byBlock = new Int2ObjectHashMap<>();

    Collection<Subscriber> getAll() {
        return byNodeId.values();
    }

    @Nullable
    Subscriber find(int nodeId) {
        return byNodeId.get(nodeId);
    }

    /** Returns the subscribers whose filter has a cell in the block of {@code cell}. */
    List<Subscriber> listNearCell(int cell) {
        return byBlock.getOrDefault(CellSet.getBlock(cell), List.of());
    }

    /** Replaces the gateway's earlier attempt. {@code subscriber} must have no filter yet. */
    void add(Subscriber subscriber) {
        removeFromIndex(byNodeId.put(subscriber.nodeId, subscriber));
    }

    void setFilter(Subscriber subscriber, StreamRequest.Subscribe request, FrameLog log) {
        CellSet previousCells = subscriber.getCells();
        if (subscriber.setFilter(request.filterVersion(), request.filter(), log)) {
            removeBlocks(subscriber, previousCells);
            subscriber
                    .getCells()
                    .forEachBlock(block -> byBlock.computeIfAbsent(block, _ -> new ArrayList<>())
                            .add(subscriber));
        }
    }

    void remove(int nodeId) {
        removeFromIndex(byNodeId.remove(nodeId));
    }

    void removeIf(Predicate<Subscriber> condition) {
        byNodeId.values().stream().filter(condition).toList().forEach(subscriber -> remove(subscriber.nodeId));
    }

    void clear() {
        byNodeId.clear();
        byBlock.clear();
    }

    void sortForSending() {
        SendOrder.sortSubscribers(byNodeId.values())
                .forEach(subscriber -> byNodeId.putLast(subscriber.nodeId, subscriber));
    }

    private void removeFromIndex(@Nullable Subscriber subscriber) {
        if (subscriber != null) {
            removeBlocks(subscriber, subscriber.getCells());
        }
    }

    private void removeBlocks(Subscriber subscriber, CellSet cells) {
        cells.forEachBlock(block -> {
            List<Subscriber> subscribers = byBlock.getOrDefault(block, List.of());
            subscribers.remove(subscriber);
            if (subscribers.isEmpty()) {
                byBlock.remove(block);
            }
        });
    }
}
