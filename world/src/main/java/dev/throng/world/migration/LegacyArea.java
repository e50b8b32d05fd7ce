package dev.throng.world.migration;

import dev.throng.protocol.codec.ByteReader;
import dev.throng.protocol.codec.ByteWriter;
import dev.throng.protocol.codec.RecordCodec;
import dev.throng.protocol.node.Rectangle;
import java.util.ArrayList;
import java.util.List;

/** A region's part of the split tree of format 2, which decided what teleports were pending. Later formats store it unchanged. */
final class LegacyArea {
    record Part(Rectangle bounds, int regionId) {}

    record Stored(int regionId, int parentId, List<Part> parts, int mergeWindowMs) {}

    private static final RecordCodec<Stored> CODEC = RecordCodec.of(Stored.class);

    private final LegacyOutbox outbox;
    private final int regionId;
    private final List<Part> parts;
    private int parentId;

    LegacyArea(Stored initial, LegacyOutbox outbox) {
        this.outbox = outbox;
        this.regionId = initial.regionId;
        this.parentId = initial.parentId;
        this.parts = new ArrayList<>(initial.parts);
    }

    boolean contains(int x, int y) {
        return parts.stream().anyMatch(part -> part.regionId == regionId && part.bounds.contains(x, y));
    }

    void applySplit(LegacyCommand.Format2Split split) {
        if (parts.remove(new Part(split.bounds(), regionId))) {
            addParts(split.parts());
            split.parts().stream()
                    .filter(part -> part.regionId != regionId)
                    .forEach(part -> outbox.send(
                            part.regionId, new LegacyChannelMessage.Format2Assign(part.bounds, split.mergeWindowMs())));
        }
    }

    void applyMerge(Part child) {
        if (parts.contains(child)) {
            outbox.send(child.regionId, new LegacyChannelMessage.Format2Recall(child.bounds));
        }
    }

    void onAssign(int sourceId, Rectangle bounds) {
        if (parts.isEmpty()) {
            parentId = sourceId;
            parts.add(new Part(bounds, regionId));
        } else {
            outbox.send(sourceId, new LegacyChannelMessage.Format2Return(bounds));
        }
    }

    void onRecall(int sourceId, Rectangle bounds) {
        if (sourceId == parentId && parts.equals(List.of(new Part(bounds, regionId)))) {
            parentId = 0;
            parts.clear();
            outbox.send(sourceId, new LegacyChannelMessage.Format2Return(bounds));
        }
    }

    void onReturn(int childId, Rectangle bounds) {
        parts.remove(new Part(bounds, childId));
        addParts(List.of(new Part(bounds, regionId)));
    }

    void write(ByteWriter writer) {
        CODEC.write(writer, new Stored(regionId, parentId, parts, 0));
    }

    void read(ByteReader reader) {
        Stored stored = CODEC.read(reader);
        parentId = stored.parentId;
        parts.clear();
        parts.addAll(stored.parts);
    }

    private void addParts(List<Part> added) {
        parts.addAll(added);
        List<Rectangle> own = parts.stream()
                .filter(part -> part.regionId == regionId)
                .map(Part::bounds)
                .toList();
        parts.removeIf(part -> part.regionId == regionId);
        List<Rectangle> joined =
                parts.isEmpty() ? own.stream().reduce(Rectangle::union).stream().toList() : joinRectangles(own);
        joined.forEach(bounds -> parts.add(new Part(bounds, regionId)));
    }

    private static List<Rectangle> joinRectangles(List<Rectangle> rectangles) {
        for (Rectangle first : rectangles) {
            for (Rectangle second : rectangles) {
                Rectangle union = first.union(second);
                if (!first.equals(second)
                        && union.measureOverlap(union) == union.measureOverlap(first) + union.measureOverlap(second)) {
                    List<Rectangle> joined = new ArrayList<>(rectangles);
                    joined.removeAll(List.of(first, second));
                    joined.add(union);
                    return joinRectangles(joined);
                }
            }
        }
        return rectangles;
    }
}
