package dev.throng.gateway.view;

import dev.throng.gateway.mirror.EntitySnapshot;
import dev.throng.gateway.mirror.EventCodes;
import dev.throng.gateway.mirror.HistoryReader;
import dev.throng.gateway.mirror.StepCodes;
import dev.throng.gateway.stream.EntityState;
import dev.throng.gateway.stream.PackedPosition;
import dev.throng.gateway.stream.VersionRecord;
import dev.throng.protocol.client.PoseCode;
import dev.throng.protocol.client.ViewFormat;
import dev.throng.protocol.codec.BitWriter;
import dev.throng.protocol.game.EntityEvent;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.agrona.collections.Long2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/**
 * The versions that one thread's late views have read from the retained frames, encoded for all of them. Reading a version costs several
 * times as much as a punctual view's entry, so a thread whose views each read their own would only become later.
 */
final class CatchUpCache {
    /** Even the longest run of steps to or from a position this near stays within the range of a stranger. */
    private static final int MAX_DISTANCE = 15_000;

    /** The longest {@link PoseCode#STEP}. */
    private static final int MAX_STEP_BYTES = 5;

    /** Lets a history grow until every view has had its turn. */
    private static final int SPARE_VERSION_COUNT = 8;

    /** A version with a state or with events for other clients. */
    private record Detail(long version, @Nullable EntityState state, boolean teleport, long @Nullable [] events) {}

    /** A ring of one entity's consecutive versions. */
    private static final class History {
        final int[] steps;

        /** The {@link BitWriter} field of each step, for a client that has the two steps before it. */
        final long[] fields;

        /** Oldest first. */
        final List<Detail> details = new ArrayList<>();

        long lastDetailVersion;
        long lastVersion;
        int versionCount;

        /** The consecutive steps up to {@link #lastVersion}, and the change of heading in the last. */
        int stepCount;

        int turn;
        boolean used;

        History(int minCapacity, long lastVersion) {
            int capacity = Integer.highestOneBit(2 * minCapacity - 1);
            steps = new int[capacity];
            fields = new long[capacity];
            this.lastVersion = lastVersion;
        }

        int getIndex(long version) {
            return (int) version & (steps.length - 1);
        }

        /** Returns the details from {@code firstVersion} on. */
        List<Detail> listDetails(long firstVersion) {
            if (lastDetailVersion < firstVersion) {
                return List.of();
            }
            int index = details.size() - 1;
            while (index > 0 && details.get(index - 1).version >= firstVersion) {
                index--;
            }
            return details.subList(index, details.size());
        }

        /** Returns whether it has all versions after {@code sentVersion} once it has been extended to {@code latestVersion}. */
        boolean canCover(long sentVersion, long latestVersion) {
            return sentVersion >= lastVersion - versionCount
                    && sentVersion <= lastVersion
                    && latestVersion >= lastVersion
                    && latestVersion - sentVersion <= steps.length;
        }

        void addVersion(int step, @Nullable Detail detail) {
            int previousStep = steps[getIndex(lastVersion)];
            int index = getIndex(++lastVersion);
            versionCount = Math.min(versionCount + 1, steps.length);
            steps[index] = step;
            long code = stepCount < 2
                    ? StepCodes.encodeUnpredicted(step)
                    : StepCodes.encodePredicted(step, previousStep, turn);
            fields[index] = StepCodes.createField(code);
            if (detail != null) {
                details.removeIf(earlier -> earlier.version <= lastVersion - steps.length);
                details.add(detail);
                lastDetailVersion = lastVersion;
            }
            turn = StepCodes.getTurn(step, previousStep);
            stepCount = detail != null && detail.state != null ? 0 : stepCount + 1;
        }
    }

    private final HistoryReader reader;
    private final FrameBuffer frame;
    private final Long2ObjectHashMap<History> historiesById = new Long2ObjectHashMap<>();
    private final EventCodes eventCodes = new EventCodes();

    CatchUpCache(HistoryReader reader, FrameBuffer frame) {
        this.reader = reader;
        this.frame = frame;
    }

    /**
     * Writes the last {@code gap} versions of {@code latest}, which is another live entity, if they fit {@code maxBytes} and
     * all are near {@code ownPosition}.
     */
    boolean tryWriteEntry(
            FirstTierList list, int index, EntitySnapshot latest, int gap, int maxBytes, long ownPosition) {
        if (gap > HistoryReader.MAX_VERSION_COUNT
                || gap * MAX_STEP_BYTES > maxBytes
                || !PackedPosition.isWithin(latest.position, ownPosition, MAX_DISTANCE)) {
            return false;
        }
        History history = loadHistory(latest, gap);
        if (history == null) {
            return false;
        }
        long firstVersion = latest.version - gap + 1;
        List<Detail> details = history.listDetails(firstVersion);
        if (!areDetailsAllowed(details, maxBytes - gap * MAX_STEP_BYTES, ownPosition)) {
            return false;
        }
        frame.writeVersionCount(gap);
        writeVersions(latest, history, firstVersion, details);
        list.setFlag(index, FirstTierList.PREDICTED, history.stepCount > 0);
        list.addSentVersions(index, gap);
        return true;
    }

    /** Removes the histories that no view has used since the previous call. */
    void removeUnusedHistories() {
        historiesById.values().removeIf(history -> !history.used);
        historiesById.values().forEach(history -> history.used = false);
    }

    /** Returns a history that ends with the last {@code gap} versions of {@code latest}, or null if the mirror lacks one. */
    private @Nullable History loadHistory(EntitySnapshot latest, int gap) {
        History history = historiesById.get(latest.base.id);
        if (history == null || !history.canCover(latest.version - gap, latest.version)) {
            history = new History(gap + SPARE_VERSION_COUNT, latest.version - gap);
            historiesById.put(latest.base.id, history);
        }
        history.used = true;
        int missingCount = (int) (latest.version - history.lastVersion);
        if (missingCount > 0 && reader.findVersions(latest, missingCount) != HistoryReader.Result.COMPLETE) {
            return null;
        }
        for (int age = missingCount - 1; age >= 0; age--) {
            VersionRecord record = reader.findRecord(age);
            if (record == null) {
                history.addVersion(reader.getStep(age), null);
            } else {
                history.addVersion(record.step, createDetail(latest.version - age, record, age));
            }
        }
        return history;
    }

    private @Nullable Detail createDetail(long version, VersionRecord record, int age) {
        long[] events = eventCodes.encodeSharedEvents(record.reader);
        if (events == null) {
            return record.state == null ? null : new Detail(version, record.state, false, null);
        }
        boolean teleport = record.state != null
                && !Objects.requireNonNull(reader.findRecord(age))
                        .readEvents(EntityEvent.Teleported.class)
                        .isEmpty();
        return new Detail(version, record.state, teleport, events);
    }

    private static boolean areDetailsAllowed(List<Detail> details, int maxBytes, long ownPosition) {
        int byteCount = 0;
        for (Detail detail : details) {
            if (detail.teleport
                    || (detail.state != null
                            && !PackedPosition.isWithin(packPosition(detail.state), ownPosition, MAX_DISTANCE))) {
                return false;
            }
            byteCount +=
                    StateEncoder.MAX_VERSION_BYTES + (detail.events == null ? 0 : detail.events.length * Long.BYTES);
        }
        return byteCount <= maxBytes;
    }

    private void writeVersions(EntitySnapshot latest, History history, long firstVersion, List<Detail> details) {
        long nextVersion = firstVersion;
        for (Detail detail : details) {
            writeSteps(history, firstVersion, nextVersion, detail.version);
            nextVersion = detail.version;
            if (detail.events != null) {
                EventCodes.writeSharedEvents(detail.events, frame.bits);
            }
            if (detail.state != null) {
                frame.writeHeader(ViewFormat.STATE);
                frame.states.writeState(
                        reader.getAttributes(detail.state),
                        packPosition(detail.state),
                        detail.state.heading(),
                        !latest.hasSameAttributes((int) (history.lastVersion - detail.version) + 1));
                nextVersion++;
            }
        }
        writeSteps(history, firstVersion, nextVersion, history.lastVersion + 1);
    }

    /** Writes the steps from {@code fromVersion} up to {@code endVersion}. The client cannot predict the first two from {@code firstVersion}. */
    private void writeSteps(History history, long firstVersion, long fromVersion, long endVersion) {
        long version = fromVersion;
        for (; version < Math.min(endVersion, firstVersion + 2); version++) {
            frame.writeStep(StepCodes.encodeUnpredicted(history.steps[history.getIndex(version)]));
        }
        while (version < endVersion) {
            int index = history.getIndex(version);
            int count = (int) Math.min(endVersion - version, history.fields.length - index);
            frame.bits.writeFields(history.fields, index, index + count);
            version += count;
        }
    }

    private static long packPosition(EntityState state) {
        return PackedPosition.pack(state.x(), state.y(), state.z());
    }
}
