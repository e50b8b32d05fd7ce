package dev.throng.world.shard;

import dev.throng.protocol.node.Advertisement;
import dev.throng.protocol.node.Clock;
import dev.throng.protocol.node.Directory;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;

/** A summary of the available nodes. It is computed on demand and at most ten times a second, however many requests read it. */
public final class ClusterLoad {
    private static final long MAX_AGE_NS = TimeUnit.MILLISECONDS.toNanos(100);

    private final Directory directory;
    private final Clock clock;
    private List<Advertisement.Node> nodes = List.of();

    private long avatarCount;
    private int absentMemberCount;
    private long capacity;
    private long load;
    private long usableCapacity;
    private long refreshedNs;

    ClusterLoad(Directory directory, Clock clock) {
        this.directory = directory;
        this.clock = clock;
        this.refreshedNs = clock.nanoTime() - MAX_AGE_NS;
    }

    /**
     * Returns whether {@code requestedCount} more avatars would fill more than {@code fraction} of the cluster. Reservations do not
     * count, since a teleporting avatar would be counted twice.
     */
    public boolean isFull(int requestedCount, double fraction) {
        return countAvatars() + requestedCount > sumCapacity() * fraction;
    }

    /** Returns the offline members of the groups that are inside. A login competes with them for capacity, and a teleport does not. */
    public int countAbsentMembers() {
        refresh();
        return absentMemberCount;
    }

    /** Returns how many more avatars fit below {@code fraction} of the cluster's capacity. */
    public long countFreeCapacity(double fraction) {
        return (long) (sumCapacity() * fraction) - countAvatars();
    }

    /** Returns the fraction of the cluster's capacity that its avatars fill. */
    public double getFilledFraction() {
        return (double) countAvatars() / Math.max(1, sumCapacity());
    }

    /** Returns the fraction of the nodes' usable capacity that their load fills. It rises if all nodes are slow or their avatars are costly. */
    public double getMeanLoad() {
        refresh();
        return (double) Math.max(load, avatarCount) / Math.max(1, usableCapacity);
    }

    /** Returns the region of a node that is {@code eligible}, searching from a random one, or 0. */
    public int chooseRegionId(RandomGenerator random, Predicate<Advertisement.Node> eligible) {
        refresh();

        int startIndex = random.nextInt(Math.max(1, nodes.size()));
        for (int offset = 0; offset < nodes.size(); offset++) {
            Advertisement.Node node = nodes.get((startIndex + offset) % nodes.size());
            if (node.regionId() != 0 && eligible.test(node)) {
                return node.regionId();
            }
        }
        return 0;
    }

    /** Returns whether any available node is {@code eligible}. */
    public boolean hasNode(Predicate<Advertisement.Node> eligible) {
        refresh();
        return nodes.stream().anyMatch(eligible);
    }

    public long countAvatars() {
        refresh();
        return avatarCount;
    }

    long sumCapacity() {
        refresh();
        return capacity;
    }

    private void refresh() {
        if (clock.nanoTime() - refreshedNs >= MAX_AGE_NS) {
            refreshedNs = clock.nanoTime();
            nodes = directory.listAvailableNodes();

            avatarCount =
                    nodes.stream().mapToLong(Advertisement.Node::avatarCount).sum();
            load = nodes.stream().mapToLong(Advertisement.Node::load).sum();
            usableCapacity =
                    nodes.stream().mapToLong(Advertisement.Node::usableCapacity).sum();
            absentMemberCount = directory.getShards().stream()
                    .mapToInt(Advertisement.Shard::absentMemberCount)
                    .sum();
            capacity = nodes.stream()
                    .mapToLong(node -> node.descriptor().capacity())
                    .sum();
        }
    }
}
