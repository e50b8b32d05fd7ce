package dev.throng.world.partition;

import dev.throng.protocol.node.Rectangle;
import dev.throng.world.region.DemandSink;
import java.util.ArrayList;
import java.util.List;

/** A systematic sample of demand, which bounds the time that planning a split takes from the tick thread. */
final class DemandSample implements DemandSink {
    private static final int POINTS_PER_PART = 256;
    private static final int MAX_POINT_COUNT = 4096;

    private final List<CutPlanner.Point> points = new ArrayList<>();
    private final float pointWeight;
    private float unsampledWeight;

    DemandSample(int expectedDemand, int partCount) {
        pointWeight = Math.max(1, (float) expectedDemand / Math.min(MAX_POINT_COUNT, POINTS_PER_PART * partCount));
    }

    @Override
    public void add(int x, int y, float weight) {
        unsampledWeight += weight;
        int count = (int) (unsampledWeight / pointWeight);
        if (count > 0) {
            points.add(new CutPlanner.Point(x, y, count * pointWeight));
            unsampledWeight -= count * pointWeight;
        }
    }

    List<CutPlanner.Point> listWithin(Rectangle bounds) {
        return CutPlanner.listWithin(points, bounds);
    }

    double sumWithin(Rectangle bounds) {
        return CutPlanner.sumWeights(listWithin(bounds));
    }
}
