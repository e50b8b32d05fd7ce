package dev.throng.loadtest.history;

import dev.throng.client.ClientListener.CloseReason;
import dev.throng.loadtest.history.HistoryRecord.Activity;
import dev.throng.protocol.game.Action;
import dev.throng.protocol.game.ActionStatus;
import dev.throng.protocol.game.AvatarState;
import dev.throng.protocol.game.EntityEvent;
import dev.throng.protocol.game.Identity;
import dev.throng.protocol.game.Ids;
import dev.throng.protocol.game.Position;
import dev.throng.protocol.game.Roster;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.agrona.collections.Hashing;

/**
 * Writes the histories of a flawless run of any size, to time {@code ./throng check}. Dancers stand on a square grid
 * at 0.69 per m². Each kind of record has the rate of a real run, with pushes in place of trades.
 *
 * <p>Arguments: DIRECTORY AVATAR_COUNT SECONDS
 */
public final class LargeHistoryGenerator {
    private static final int BOTS_PER_PROCESS = 4_000;
    private static final int GROUP_SIZE = 12;
    private static final int SPACING = 120;
    private static final int OBSERVING_PROCESS_COUNT = 3;
    private static final int PUSHES_PER_MINUTE = 5;

    private static final List<Offset> NEAREST_OFFSETS = IntStream.rangeClosed(-36, 36)
            .boxed()
            .flatMap(row -> IntStream.rangeClosed(-36, 36).mapToObj(column -> new Offset(row, column)))
            .sorted(Comparator.comparingDouble(offset -> Math.hypot(offset.row, offset.column)))
            .toList();

    private record Offset(int row, int column) {}

    private final RunPlan plan;
    private final int columnCount;
    private final long[] avatarIds;
    private final SplittableRandom random;
    private final AtomicLong timeUs = new AtomicLong();
    private final HistoryWriter writer;

    private LargeHistoryGenerator(Path directory, RunPlan plan) {
        this.plan = plan;
        columnCount = (int) Math.ceil(Math.sqrt(plan.avatarCount()));
        avatarIds = LongStream.rangeClosed(1, plan.avatarCount())
                .filter(id -> getDistanceFromShard(id) == 0)
                .toArray();
        random = new SplittableRandom(plan.shardIndex());
        writer = new HistoryWriter(HistoryFile.create(directory, "bots-" + plan.shardIndex()), timeUs::get);
    }

    public static void main(String[] arguments) {
        int avatarCount = Integer.parseInt(arguments[1]);
        long durationMs = 1000 * Long.parseLong(arguments[2]);
        int shardCount = Math.ceilDiv(avatarCount, BOTS_PER_PROCESS);
        IntStream.range(0, shardCount)
                .parallel()
                .mapToObj(index -> new RunPlan(
                        "large",
                        1,
                        5_000,
                        durationMs,
                        avatarCount,
                        index,
                        shardCount,
                        0,
                        true,
                        List.of(),
                        List.of(),
                        List.of()))
                .forEach(plan -> new LargeHistoryGenerator(Path.of(arguments[0]), plan).writeHistory());
    }

    private void writeHistory() {
        writer.append(new HistoryRecord.RunStarted(plan));
        writer.flush();
        // As in a real run, the order of the logins is unrelated to the identifiers.
        for (long id : LongStream.of(avatarIds)
                .boxed()
                .sorted(Comparator.comparingInt(id -> Hashing.hash(getRoster(id).groupId())))
                .toList()) {
            timeUs.incrementAndGet();
            writer.append(
                    new HistoryRecord.LoginStarted((int) id, new Identity(id, false, getRoster(id)), "fans", false, 0));
            writer.append(new HistoryRecord.LoggedIn(
                    (int) id,
                    new AvatarState(
                            id,
                            1,
                            0,
                            new Position(getX(id), getY(id), 0),
                            0,
                            getRoster(id),
                            listItemIds(id),
                            List.of(),
                            List.of(),
                            new byte[0])));
            writer.append(new HistoryRecord.RouteChanged(id, 1, 1, 1, -1));
        }
        for (int second = 0; second < plan.durationMs() / 1000; second++) {
            timeUs.set(second * 1_000_000L + BOTS_PER_PROCESS + GROUP_SIZE);
            writeSamples(second);
            writeVersions(second);
            timeUs.set(second * 1_000_000L + 800_000);
            for (long id : avatarIds) {
                writer.append(new Activity(
                        id,
                        second,
                        List.of(getX(id), getY(id), 10, 0, -10, 0, 10, 0),
                        15,
                        20,
                        0,
                        60_000,
                        second * 1_000_000L,
                        2_000,
                        0,
                        20_000));
            }
        }
        for (long id : avatarIds) {
            writer.append(new HistoryRecord.SessionEnded(
                    (int) id, CloseReason.CLOSED_BY_APPLICATION, "", false, 1, 0, listItemIds(id)));
        }
        writer.close();
    }

    private void writeSamples(int second) {
        Sampling sampling = Sampling.create(plan.avatarCount());
        for (int count = 0; count < 5_000 / plan.shardCount(); count++) {
            long id = drawAvatarId();
            writer.append(new HistoryRecord.LatencySample(
                    id, getRoster(id).groupId(), timeUs.get(), 60_000, 0, 1, false, false, false));
        }
        for (int count = 0; count < avatarIds.length * 8.0 / sampling.voiceFrameInterval(); count++) {
            long id = drawAvatarId();
            writer.append(new HistoryRecord.VoiceSample(id, getRoster(id).groupId(), 20));
        }
        for (int count = 0; count < avatarIds.length * PUSHES_PER_MINUTE / 60; count++) {
            long id = drawAvatarId();
            long sequence = second * 1_000L + count;
            var push = new Action.Push(getRoster(id).groupId(), 0, 0);
            writer.append(new HistoryRecord.ActionSent(id, sequence, timeUs.get(), push));
            writer.append(
                    new HistoryRecord.OwnEvent(push.targetId(), sequence, new EntityEvent.Pushed(id, sequence, 0, 0)));
            writer.append(new HistoryRecord.ActionAnswered(id, sequence, push, ActionStatus.OK));
        }
        for (int index = plan.shardIndex();
                index < plan.avatarCount() * 1e6 / sampling.auditedGroupInterval() / sampling.viewIntervalUs();
                index += plan.shardCount()) {
            long id = drawAvatarId();
            List<Long> nearestIds = listNearestIds(id);
            int firstTierCount = Math.min(101, nearestIds.size());
            var slice = new ViewSlice(sampling.viewMask(), second & sampling.viewMask());
            writer.append(new HistoryRecord.ViewSample(
                    id,
                    slice,
                    nearestIds.subList(0, firstTierCount).stream()
                            .filter(other -> other == id || slice.contains(other))
                            .toList(),
                    nearestIds.subList(firstTierCount, nearestIds.size()).stream()
                            .filter(slice::contains)
                            .toList(),
                    List.of(),
                    List.of(),
                    List.of()));
        }
    }

    private void writeVersions(int second) {
        for (long id = 1; id <= plan.avatarCount(); id++) {
            long version = second * 20L + 1 + Math.floorMod(-id - second * 20L - 1, Sampling.BATCHED_VERSION_INTERVAL);
            if (version <= second * 20L + 20 && getDistanceFromShard(id) < OBSERVING_PROCESS_COUNT) {
                writer.appendBatched(new HistoryRecord.VersionSeen(id, version, 1, Hashing.hash(id << 20 | version)));
            }
        }
    }

    private List<Long> listNearestIds(long observerId) {
        long observerColumn = observerId % columnCount;
        return NEAREST_OFFSETS.stream()
                .filter(offset -> observerColumn + offset.column >= 0 && observerColumn + offset.column < columnCount)
                .map(offset -> observerId + (long) offset.row * columnCount + offset.column)
                .filter(id -> id >= 1 && id <= plan.avatarCount())
                .limit(1_001)
                .toList();
    }

    private long drawAvatarId() {
        return avatarIds[random.nextInt(avatarIds.length)];
    }

    private int getDistanceFromShard(long id) {
        return Math.floorMod((id - 1) / GROUP_SIZE - plan.shardIndex(), plan.shardCount());
    }

    /** A group's identifier is that of its first member. */
    private Roster getRoster(long id) {
        long firstId = id - (id - 1) % GROUP_SIZE;
        return new Roster(
                firstId,
                1,
                LongStream.range(firstId, Math.min(firstId + GROUP_SIZE, plan.avatarCount() + 1L))
                        .boxed()
                        .toList());
    }

    private int getX(long id) {
        return 1_000_000 + (int) (id % columnCount) * SPACING;
    }

    private int getY(long id) {
        return 1_000_000 + (int) (id / columnCount) * SPACING;
    }

    private static List<Long> listItemIds(long id) {
        return IntStream.range(0, Ids.STARTER_ITEM_COUNT)
                .mapToObj(index -> Ids.getStarterItemId(id, index))
                .toList();
    }
}
