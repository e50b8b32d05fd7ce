package dev.throng.loadtest.check;

import dev.throng.loadtest.history.HistoryRecord;
import dev.throng.protocol.game.Action;
import dev.throng.protocol.game.ActionStatus;
import dev.throng.protocol.settings.Settings;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.DoubleStream;
import org.agrona.collections.Long2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/** The ground objects that any client saw. */
final class GroundObjects {
    /** The checker assumes the default setting. A region's clock can stop, but it gains at most a few ticks on the run's. */
    static final long MIN_LIFETIME_US = (Settings.DEFAULT.groundObjectLifetimeSeconds() - 5) * Run.SECOND_US;

    /** Objects return to their droppers within this time of {@link #MIN_LIFETIME_US}, unless their region's clock stops. */
    private static final long MAX_EXPIRY_DELAY_US = 10 * Run.SECOND_US;

    private static final int CELL_SIZE = 10_000;

    /** An object never moves. It certainly exists from {@code seenUs} until a pickup that may succeed is sent, or until {@code minExpiryUs}. */
    static final class GroundObject {
        final HistoryRecord.ObjectSeen sighting;
        final long seenUs;
        final long minExpiryUs;
        int claimCount;
        long maxRemovalUs;

        GroundObject(HistoryRecord.ObjectSeen sighting, long seenUs, long dropUs) {
            this.sighting = sighting;
            this.seenUs = seenUs;
            this.minExpiryUs = dropUs + MIN_LIFETIME_US;
            this.maxRemovalUs = minExpiryUs + MAX_EXPIRY_DELAY_US;
        }
    }

    private final Long2ObjectHashMap<GroundObject> objects = new Long2ObjectHashMap<>();
    private final Long2ObjectHashMap<Set<GroundObject>> unclaimedByCell = new Long2ObjectHashMap<>();
    private final Map<Long, Long> dropUsByItemId = new HashMap<>();
    private final Map<ActionKey, GroundObject> unansweredPickups = new HashMap<>();

    @Nullable
    GroundObject find(long objectId) {
        return objects.get(objectId);
    }

    Collection<GroundObject> getAll() {
        return objects.values();
    }

    /** Passes each object that nobody is picking up, in the cells within {@code distance} of the point. */
    void forEachUnclaimed(int x, int y, int distance, Consumer<GroundObject> consumer) {
        for (int row = Math.max(0, y - distance) / CELL_SIZE; row <= (y + distance) / CELL_SIZE; row++) {
            for (int column = Math.max(0, x - distance) / CELL_SIZE; column <= (x + distance) / CELL_SIZE; column++) {
                unclaimedByCell
                        .getOrDefault((long) row << 32 | column, Set.of())
                        .forEach(consumer);
            }
        }
    }

    /** Returns the distance of the {@code rank}-th nearest object that can have existed in {@code interval}, or infinity. */
    double findRankDistance(int x, int y, int rank, Interval interval) {
        // Concurrent callers cannot share the map's cached iterator.
        var distances = DoubleStream.builder();
        objects.forEachLong((_, object) -> {
            if (object.seenUs <= interval.endUs() && object.maxRemovalUs >= interval.startUs()) {
                distances.add(Math.hypot(object.sighting.x() - x, object.sighting.y() - y));
            }
        });
        return distances.build().sorted().skip(rank - 1).findFirst().orElse(Double.POSITIVE_INFINITY);
    }

    void learn(Entry entry) {
        switch (entry.record()) {
            case HistoryRecord.ObjectSeen seen
            when !objects.containsKey(seen.objectId()) -> {
                var object = new GroundObject(
                        seen, entry.timeUs(), dropUsByItemId.getOrDefault(seen.itemId(), entry.timeUs()));
                objects.put(seen.objectId(), object);
                getCell(object).add(object);
            }
            case HistoryRecord.ActionSent sent
            when sent.action() instanceof Action.Pickup pickup -> {
                GroundObject object = find(pickup.targetId());
                if (object != null) {
                    object.claimCount++;
                    getCell(object).remove(object);
                    unansweredPickups.put(new ActionKey(sent.avatarId(), sent.sequence()), object);
                }
            }
            case HistoryRecord.ActionSent sent
            when sent.action() instanceof Action.Drop drop -> dropUsByItemId.put(drop.itemId(), entry.timeUs());
            case HistoryRecord.ActionAnswered answer
            when answer.status() != ActionStatus.PENDING -> {
                GroundObject object = unansweredPickups.remove(new ActionKey(answer.avatarId(), answer.sequence()));
                boolean gone = answer.status() == ActionStatus.OK || answer.status() == ActionStatus.NOT_FOUND;
                if (object != null && !gone && --object.claimCount == 0) {
                    getCell(object).add(object);
                } else if (object != null && gone) {
                    object.maxRemovalUs = Math.min(object.maxRemovalUs, entry.timeUs());
                }
            }
            default -> {}
        }
    }

    private Set<GroundObject> getCell(GroundObject object) {
        long key = (long) (object.sighting.y() / CELL_SIZE) << 32 | object.sighting.x() / CELL_SIZE;
        return unclaimedByCell.computeIfAbsent(key, (long _) -> new LinkedHashSet<>());
    }
}
