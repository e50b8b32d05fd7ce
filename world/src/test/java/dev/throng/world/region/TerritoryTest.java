package dev.throng.world.region;

import static org.assertj.core.api.Assertions.assertThat;

import dev.throng.protocol.node.ClusterDefinition;
import dev.throng.protocol.node.LeafHistory;
import dev.throng.protocol.node.Rectangle;
import dev.throng.protocol.node.ShardIds;
import dev.throng.world.partition.Cut;
import dev.throng.world.partition.TreeLeaf;
import dev.throng.world.shard.ChannelMessage;
import dev.throng.world.shard.Command;
import dev.throng.world.shard.Outbox;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class TerritoryTest {
    private static final ClusterDefinition CLUSTER = new ClusterDefinition(1, List.of());

    /** Commands are planned, applied and delivered in random order, so many are outdated when they apply. */
    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4, 5})
    void leavesTileTheWorldAndCoalesceIntoTheRoot(long seed) {
        var random = new SplittableRandom(seed);
        List<Territory> regions = List.of(createTerritory(TreeLeaf.ROOT), createTerritory(), createTerritory());
        List<Command.TransferLeaves> planned = new ArrayList<>();
        List<TreeLeaf> inChannel = new ArrayList<>();
        int fencedCount = 0;
        for (int step = 0; step < 600; step++) {
            Territory region = regions.get(random.nextInt(regions.size()));
            int action = random.nextInt(4);
            if (action == 0 && !region.getLeaves().isEmpty()) {
                planned.add(createCommand(cutRandomly(
                        region.getLeaves().get(random.nextInt(region.getLeaves().size())), random)));
            } else if (action == 1 && !planned.isEmpty()) {
                Command.TransferLeaves command = planned.remove(random.nextInt(planned.size()));
                if (regions.stream().anyMatch(source -> source.releaseLeaves(command))) {
                    inChannel.add(command.leaves().getFirst().leaf());
                } else {
                    fencedCount++;
                }
            } else if (action == 2 && !inChannel.isEmpty()) {
                installLeaf(region, inChannel.remove(random.nextInt(inChannel.size())));
            } else {
                region.coalesceLeaves(Rectangle.WORLD);
            }
            assertTiling(
                    Stream.concat(inChannel.stream(), regions.stream().flatMap(owner -> owner.getLeaves().stream()))
                            .map(TreeLeaf::getBounds)
                            .toList());
        }
        Territory collector = createTerritory();
        inChannel.forEach(leaf -> installLeaf(collector, leaf));
        regions.forEach(region -> region.getLeaves().forEach(leaf -> installLeaf(collector, leaf)));
        assertThat(collector.getLeaves()).hasSizeGreaterThan(10);
        collector.coalesceLeaves(Rectangle.WORLD);

        assertThat(collector.getLeaves()).extracting(TreeLeaf::path).containsExactly(TreeLeaf.ROOT.path());
        assertThat(fencedCount).isPositive();
    }

    @Test
    void epochFencesCommandForLeafThatHasLeftAndReturned() {
        Territory region = createTerritory(TreeLeaf.ROOT);
        assertThat(region.releaseLeaves(createCommand(TreeLeaf.ROOT))).isTrue();
        installLeaf(region, TreeLeaf.ROOT);

        assertThat(region.releaseLeaves(createCommand(TreeLeaf.ROOT))).isFalse();
        assertThat(region.getLeaves()).extracting(TreeLeaf::epoch).containsExactly(1L);
    }

    private static void assertTiling(List<Rectangle> leaves) {
        assertThat(leaves.stream().mapToLong(Rectangle.WORLD::measureOverlap).sum())
                .isEqualTo(Rectangle.WORLD.measureOverlap(Rectangle.WORLD));
        assertThat(leaves)
                .allMatch(leaf -> leaves.stream().filter(leaf::intersects).count() == 1);
    }

    private static TreeLeaf cutRandomly(TreeLeaf leaf, RandomGenerator random) {
        Rectangle bounds = leaf.getBounds();
        boolean alongX = random.nextBoolean();
        int min = (alongX ? bounds.minX() : bounds.minY()) + 1;
        int max = alongX ? bounds.maxX() : bounds.maxY();
        if (min == max || random.nextBoolean()) {
            return leaf;
        }
        var cut = new Cut(alongX, random.nextInt(min, max));
        return cutRandomly(leaf.getChild(random.nextBoolean() ? cut.getLower(bounds) : cut.getUpper(bounds)), random);
    }

    private static Command.TransferLeaves createCommand(TreeLeaf leaf) {
        return new Command.TransferLeaves(
                1, ShardIds.of(2, 1), List.of(new ChannelMessage.MovedLeaf(leaf, LeafHistory.NONE)));
    }

    private static void installLeaf(Territory region, TreeLeaf leaf) {
        region.installLeaves(new ChannelMessage.InstallLeaves(
                1,
                List.of(new ChannelMessage.MovedLeaf(
                        new TreeLeaf(leaf.path(), leaf.epoch() + 1, 0), LeafHistory.NONE))));
    }

    private static Territory createTerritory(TreeLeaf... leaves) {
        return new Territory(List.of(leaves), new Outbox(ShardIds.of(1, 1), CLUSTER));
    }
}
