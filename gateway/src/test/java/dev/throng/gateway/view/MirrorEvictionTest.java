package dev.throng.gateway.view;

import static org.assertj.core.api.Assertions.assertThat;

import dev.throng.protocol.node.ClusterDefinition;
import dev.throng.protocol.node.Directory;
import dev.throng.protocol.node.NodeDescriptor;
import dev.throng.protocol.node.NodeEnvironment;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Drives a mirror whose requests no shard answers, as during an outage. */
class MirrorEvictionTest {
    private long nowMs;

    private final NodeEnvironment environment = new NodeEnvironment(
            1, () -> TimeUnit.MILLISECONDS.toNanos(nowMs), new SplittableRandom(1), (_, _, _) -> {});
    private final Directory directory = new Directory(
            new ClusterDefinition(1, List.of(new NodeDescriptor(1, 1, "domain", "", "", "", 1))), environment.clock());
    private final ViewCounters counters = new ViewCounters();
    private final SendScheduler scheduler = new SendScheduler();
    private final Mirror mirror = new Mirror(scheduler, () -> nowMs);
    private final Subscriptions subscriptions =
            new Subscriptions(environment, directory, mirror, scheduler, new SpatialIndex(mirror), counters);
    private final EntityResolver resolver = new EntityResolver(environment, directory, mirror, subscriptions, counters);

    /** Covers the phases of the release between two sweeps. */
    static LongStream listReleaseTimesMs() {
        return LongStream.iterate(2_000, timeMs -> timeMs < 2_500, timeMs -> timeMs + 25);
    }

    @ParameterizedTest
    @MethodSource("listReleaseTimesMs")
    void anEvictedEntityDoesNotChangeTheNextEntityInItsSlot(long releaseTimeMs) {
        // The resolver's retries start out of phase with the sweeps.
        pollUntil(30);
        MirrorEntity released = mirror.getOrCreateEntity(1);
        mirror.retainSlot(released.slot);
        pollUntil(releaseTimeMs);
        mirror.releaseSlot(released.slot);
        while (mirror.getEntityCount() > 0 && nowMs < 5_000) {
            pollUntil(nowMs + 1);
        }

        MirrorEntity successor = mirror.getOrCreateEntity(2);
        mirror.addInterest(successor);
        pollUntil(15_000);

        assertThat(successor.slot).isEqualTo(released.slot);
        assertThat(mirror.table.sources[successor.slot]).isSameAs(successor.source);
    }

    private void pollUntil(long endMs) {
        for (; nowMs < endMs; nowMs++) {
            resolver.poll(nowMs);
            subscriptions.poll(nowMs);
        }
    }
}
