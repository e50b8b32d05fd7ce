package dev.throng.world.region;

import dev.throng.protocol.codec.ByteWriter;
import dev.throng.protocol.game.Ids;
import dev.throng.protocol.game.Input;
import dev.throng.protocol.node.InputRecords;
import dev.throng.replication.Replica;
import dev.throng.world.entity.Avatar;
import dev.throng.world.entity.EntityCursor;
import dev.throng.world.entity.EntityTable;
import dev.throng.world.entity.Movements;
import dev.throng.world.shard.Entry;
import dev.throng.world.shard.PackedInputs;
import dev.throng.world.shard.PackedSteps;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import org.agrona.collections.Hashing;
import org.agrona.collections.Long2ObjectHashMap;
import org.agrona.collections.LongArrayList;

/**
 * The inputs that a region's leader has received and not yet applied. An entry gets only those that it will apply, so repeats, inputs
 * after a gap and inputs above the speed limit cost the log and the followers nothing. When more are applicable than fit, every session
 * gets an equal number.
 *
 * <p>A punctual input without an action goes into the {@link StepTable} on arrival. The others wait in their {@link SessionInputs}, as all
 * do while an overdue commit leaves the state before the next entry unknown.
 */
final class InputBacklog {
    interface FenceListener {
        /** Reports that {@code gatewayNodeId} has sent inputs of another session than the avatar's. */
        void onInputFenced(int gatewayNodeId, Avatar avatar);
    }

    /** Each session gets this many records in any entry, so that it catches up however large the region is. */
    private static final int MIN_ROUND_COUNT = 2;

    /** No further round starts at this size, so a backlog slows no commit much. */
    private static final int TARGET_BYTES_PER_ENTRY = 256 << 10;

    /** The other half of a log entry holds up to 2.25 MiB of channel messages and 1 MiB of commands. */
    private static final int MAX_BYTES_PER_ENTRY = Replica.MAX_ENTRY_BYTES / 2;

    /** A session is dropped after this many entries without an applicable record. Its gateway resends what it still needs. */
    private static final int MAX_IDLE_ENTRY_COUNT = 20;

    /** Further batches do not wait for the commit, which bounds the memory of a leader that cannot commit. */
    private static final int MAX_DEFERRED_BYTES = 1 << 20;

    private static final byte[] NO_STEPS = {};
    private static final int AVATAR_ID_BITS = Long.bitCount(Ids.MAX_STUDIO_ID);

    private record Batch(int gatewayNodeId, byte[] records) {}

    private final EntityTable entities;
    private final StepTable steps = new StepTable();
    private final FenceListener fenceListener;
    private final Long2ObjectHashMap<SessionInputs> sessionsByKey = new Long2ObjectHashMap<>();
    private final List<SessionInputs> sessions = new ArrayList<>();
    private final List<SessionInputs> selectedSessions = new ArrayList<>();
    private final LongArrayList batchAvatarIds = new LongArrayList();
    private final ByteWriter writer = new ByteWriter();

    /** The batches that have arrived while {@link #stepsInFlight}. The commit will show which of their inputs are next. */
    private final List<Batch> deferredBatches = new ArrayList<>();

    private int deferredBytes;

    /** Whether {@link #steps} has been proposed, in the only entry in flight. */
    private boolean stepsInFlight;

    private long entryNumber;
    private long committedEntryNumber;
    private boolean batchReceived;
    private boolean sessionAdded;

    /** {@code entities} is the committed state. */
    InputBacklog(EntityTable entities, FenceListener fenceListener) {
        this.entities = entities;
        this.fenceListener = fenceListener;
    }

    /** Returns whether a batch has arrived since the latest entry. */
    boolean hasBatches() {
        return batchReceived;
    }

    /** {@code gatewayNodeId} is 0 for records that another region has forwarded. */
    void addBatch(int gatewayNodeId, byte[] records) {
        batchReceived = true;
        if (stepsInFlight && deferredBytes < MAX_DEFERRED_BYTES) {
            deferredBatches.add(new Batch(gatewayNodeId, records));
            deferredBytes += records.length;
        } else {
            addRecords(gatewayNodeId, records);
        }
    }

    /** Adds the inputs of the next entry. Each call is followed by one {@link #onCommitted}, in the same order. */
    void collectInputs(List<Entry.InputBatch> entryInputs) {
        if (stepsInFlight) {
            moveStepsToSessions();
            releaseSteps();
        }
        stepsInFlight = entryNumber == committedEntryNumber;
        entryNumber++;
        batchReceived = false;
        byte[] packedSteps = stepsInFlight ? steps.encodeSteps() : NO_STEPS;
        byte[] packedRecords = collectRecords();
        if (packedSteps.length + packedRecords.length > 0) {
            entryInputs.add(new Entry.InputBatch(packedSteps, packedRecords));
        }
    }

    void onCommitted() {
        committedEntryNumber++;
        if (stepsInFlight) {
            releaseSteps();
        }
    }

    private void addRecords(int gatewayNodeId, byte[] records) {
        boolean stateKnown = entryNumber == committedEntryNumber;
        if (stateKnown) {
            batchAvatarIds.clear();
            InputRecords.readRecords(records, (avatarId, _, _, _, _, _) -> batchAvatarIds.addLong(avatarId));
            entities.prefetchRows(batchAvatarIds);
        }
        EntityCursor row = entities.createCursor();
        InputRecords.readRecords(records, (avatarId, sessionEpoch, sequence, input, offset, length) -> {
            boolean matched = stateKnown
                    && Ids.isAvatar(avatarId)
                    && row.moveToEntity(avatarId)
                    && row.getSessionEpoch() == sessionEpoch;
            if (matched && input.action() == null && steps.tryAddStep(row, sequence, input)) {
                return;
            }
            if (!matched || sequence > row.lastInputSequence() + steps.countSteps(row)) {
                var record =
                        new SessionInputs.InputRecord(sequence, Movements.computeCost(input), records, offset, length);
                addRecord(gatewayNodeId, avatarId, sessionEpoch, record);
            }
        });
    }

    private void addRecord(int gatewayNodeId, long avatarId, int sessionEpoch, SessionInputs.InputRecord record) {
        SessionInputs session = getSession(avatarId, sessionEpoch);
        if (gatewayNodeId == 0) {
            session.discardEarlierStay();
        }
        if (session.isEmpty()) {
            session.activeEntryNumber = entryNumber;
        }
        session.addRecord(record);
        if (gatewayNodeId != 0) {
            session.gatewayNodeId = gatewayNodeId;
        }
    }

    /** Records the steps in flight like other proposed inputs, so that the next entry can continue after them. */
    private void moveStepsToSessions() {
        EntityCursor row = entities.createCursor();
        long sequence = 0;
        for (var proposed = new PackedSteps(steps.encodeSteps()); proposed.hasNextStep(); ) {
            int step = proposed.readStep();
            if (proposed.getRowIndex() != row.getRowIndex()) {
                row.moveToRow(proposed.getRowIndex());
                sequence = row.lastInputSequence();
            }
            Input input = PackedSteps.decodeStep(step);
            writer.clear();
            InputRecords.write(writer, row.id(), row.getSessionEpoch(), ++sequence, input, 0);
            var record = new SessionInputs.InputRecord(
                    sequence, Movements.computeCost(input), writer.toByteArray(), 0, writer.size());
            record.entryNumber = entryNumber;
            addRecord(0, row.id(), row.getSessionEpoch(), record);
        }
    }

    private void releaseSteps() {
        steps.clear();
        stepsInFlight = false;
        deferredBatches.forEach(batch -> addRecords(batch.gatewayNodeId, batch.records));
        deferredBatches.clear();
        deferredBytes = 0;
    }

    /** Returns the {@link PackedInputs} that follow the steps. */
    private byte[] collectRecords() {
        if (sessionAdded) {
            sessionAdded = false;
            sessions.sort(Comparator.comparingLong(session -> session.avatarId));
        }
        EntityCursor row = entities.createCursor();
        sessions.removeIf(session -> {
            boolean retained = selectRecords(session, row);
            if (!retained) {
                sessionsByKey.remove(computeKey(session.avatarId, session.sessionEpoch));
            } else if (!session.isEmpty() && session.hasSelectedRecord()) {
                selectedSessions.add(session);
            }
            return !retained;
        });
        // The order of avatars keeps the entry small. Its start varies, so that no avatar always wins a contested
        // action.
        Collections.rotate(selectedSessions, Hashing.hash(entryNumber));
        writer.clear();
        for (int roundCount = 0;
                !selectedSessions.isEmpty() && (roundCount < MIN_ROUND_COUNT || writer.size() < TARGET_BYTES_PER_ENTRY);
                roundCount++) {
            writeRound();
        }
        selectedSessions.clear();
        return PackedInputs.packRecords(writer);
    }

    /** Returns false if the session is to be dropped. */
    private boolean selectRecords(SessionInputs session, EntityCursor row) {
        if (!session.isEmpty()) {
            if (!row.moveToEntity(session.avatarId)) {
                session.selectSpeculative();
            } else if (row.getSessionEpoch() != session.sessionEpoch) {
                if (session.gatewayNodeId != 0) {
                    fenceListener.onInputFenced(session.gatewayNodeId, (Avatar) row.peekEntity());
                }
                return false;
            } else if (session.selectApplicable(
                    row.lastInputSequence() + steps.countSteps(row),
                    Movements.getBudget(row) - steps.getCost(row),
                    committedEntryNumber)) {
                session.activeEntryNumber = entryNumber;
            }
        }
        return !session.isEmpty() && entryNumber - session.activeEntryNumber <= MAX_IDLE_ENTRY_COUNT;
    }

    /** Writes one record of each selected session. */
    private void writeRound() {
        selectedSessions.removeIf(session -> {
            if (writer.size() < MAX_BYTES_PER_ENTRY) {
                session.writeSelectedRecord(writer, entryNumber);
            }
            return !session.hasSelectedRecord();
        });
    }

    private SessionInputs getSession(long avatarId, int sessionEpoch) {
        long key = computeKey(avatarId, sessionEpoch);
        SessionInputs session = sessionsByKey.get(key);
        if (session == null) {
            session = new SessionInputs(avatarId, sessionEpoch);
            sessionsByKey.put(key, session);
            sessions.add(session);
            sessionAdded = true;
        }
        return session;
    }

    /** The sessions of one avatar that send at the same time differ in the low bits of their epochs. */
    private static long computeKey(long avatarId, int sessionEpoch) {
        return (long) sessionEpoch << AVATAR_ID_BITS | avatarId;
    }
}
