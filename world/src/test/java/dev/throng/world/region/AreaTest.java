package dev.throng.world.region;

import static org.assertj.core.api.Assertions.assertThat;

import dev.throng.protocol.node.Leaf;
import dev.throng.protocol.node.Rectangle;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class AreaTest {
    private static final int REGION_ID = 65;
    private static final Leaf WHOLE = new Leaf(new Rectangle(0, 0, 100, 100), REGION_ID);
    private static final Leaf KEPT = new Leaf(new Rectangle(0, 0, 50, 50), REGION_ID);
    private static final Leaf SIBLING = new Leaf(new Rectangle(0, 50, 50, 100), 129);
    private static final Leaf LOWER_RIGHT = new Leaf(new Rectangle(50, 0, 100, 30), 193);
    private static final Leaf UPPER_RIGHT = new Leaf(new Rectangle(50, 30, 100, 100), 257);

    private final Area split = new Area(REGION_ID, 0, List.of(WHOLE), Area.MIN_MERGE_WINDOW_MS)
            .replace(WHOLE, List.of(KEPT, SIBLING, LOWER_RIGHT, UPPER_RIGHT), Area.MIN_MERGE_WINDOW_MS);

    @Test
    void separatesOwnLeavesFromChildren() {
        assertThat(split.listOwnBounds()).containsExactly(KEPT.bounds());
        assertThat(split.listChildren()).containsExactly(SIBLING, LOWER_RIGHT, UPPER_RIGHT);
    }

    @Test
    void joinsReturnedLeafOnlyIfUnionIsRectangle() {
        assertThat(merge(split, SIBLING).listOwnBounds()).containsExactly(new Rectangle(0, 0, 50, 100));
        assertThat(merge(split, LOWER_RIGHT).listOwnBounds())
                .containsExactlyInAnyOrder(KEPT.bounds(), LOWER_RIGHT.bounds());
    }

    @Test
    void restoresWholeAreaInAnyMergeOrder() {
        List<Leaf> children = new ArrayList<>(split.listChildren());
        for (int seed = 0; seed < 20; seed++) {
            Collections.shuffle(children, new SplittableRandom(seed));
            Area area = split;
            for (Leaf child : children) {
                area = merge(area, child);
            }
            assertThat(area.leaves()).containsExactly(WHOLE);
        }
    }

    private static Area merge(Area area, Leaf child) {
        return area.replace(child, List.of(new Leaf(child.bounds(), REGION_ID)), area.mergeWindowMs());
    }
}
