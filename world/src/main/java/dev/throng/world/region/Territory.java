package dev.throng.world.region;

import dev.throng.protocol.node.Leaf;
import dev.throng.protocol.node.Rectangle;
import dev.throng.world.shard.ChannelMessage;
import dev.throng.world.shard.Command;
import dev.throng.world.shard.Outbox;
import java.util.List;
import java.util.function.Supplier;

/** A region's replicated {@link Area}, and the protocol by which parent and child pass an area between them. */
final class Territory {
    private final Outbox outbox;
    private final Supplier<RegionObserver> observer;
    private Area area;
    private RectangleSet ownBounds;
    private boolean changed;

    Territory(Area area, Outbox outbox, Supplier<RegionObserver> observer) {
        this.area = area;
        this.ownBounds = new RectangleSet(area.listOwnBounds());
        this.outbox = outbox;
        this.observer = observer;
    }

    Area getArea() {
        return area;
    }

    RectangleSet getOwnBounds() {
        return ownBounds;
    }

    void split(Command.Split split) {
        var leaf = new Leaf(split.bounds(), area.regionId());
        if (!area.leaves().contains(leaf)) {
            observer.get().count("splitsAbandoned");
            return;
        }
        setArea(area.replace(leaf, split.parts(), split.mergeWindowMs()));
        for (Leaf part : split.parts()) {
            if (part.regionId() != area.regionId()) {
                outbox.send(part.regionId(), new ChannelMessage.AssignArea(part.bounds(), split.mergeWindowMs()));
                observer.get().onSplit(part);
            }
        }
    }

    void recall(Leaf child) {
        if (area.leaves().contains(child)) {
            outbox.send(child.regionId(), new ChannelMessage.RecallArea(child.bounds()));
        }
    }

    void onAssign(int parentId, ChannelMessage.AssignArea assign) {
        if (area.leaves().isEmpty()) {
            setArea(new Area(
                    area.regionId(),
                    parentId,
                    List.of(new Leaf(assign.bounds(), area.regionId())),
                    assign.mergeWindowMs()));
            observer.get().onAssigned();
        } else {
            outbox.send(parentId, new ChannelMessage.ReturnArea(assign.bounds()));
            observer.get().count("assignmentsDeclined");
        }
    }

    void onRecall(int parentId, Rectangle bounds) {
        if (parentId == area.parentId() && area.leaves().equals(List.of(new Leaf(bounds, area.regionId())))) {
            setArea(Area.createSpare(area.regionId()));
            outbox.send(parentId, new ChannelMessage.ReturnArea(bounds));
        }
    }

    void onReturn(int childId, Rectangle bounds) {
        var child = new Leaf(bounds, childId);
        if (!area.leaves().contains(child)) {
            throw new IllegalStateException("regionId=%d has no child=%s".formatted(area.regionId(), child));
        }
        setArea(area.replace(child, List.of(new Leaf(bounds, area.regionId())), area.mergeWindowMs()));
        observer.get().onMerged(child);
    }

    boolean takeChanged() {
        boolean result = changed;
        changed = false;
        return result;
    }

    void setArea(Area newArea) {
        changed = true;
        area = newArea;
        ownBounds = new RectangleSet(newArea.listOwnBounds());
        observer.get().onAreaChanged();
    }
}
