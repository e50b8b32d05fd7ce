package dev.throng.gateway.view;

import dev.throng.gateway.stream.EntityRecord;
import dev.throng.protocol.client.ViewFormat;
import dev.throng.protocol.codec.ByteWriter;
import dev.throng.protocol.game.AvatarState;
import dev.throng.protocol.node.WorldNotice;
import java.util.function.LongSupplier;
import org.agrona.collections.IntArrayList;
import org.jspecify.annotations.Nullable;

/** Sends one client every version of its first tier in order, and marks the entries for which it cannot. */
final class FirstTierSender {

    /** After a resume, entries are not marked for this long while the mirror finds them; the client's timer runs on. */
    private static final long RESUME_GRACE_MS = 150;
    /** Regions retain 200 ticks, so older versions cannot be replayed. */
    private static final int MAX_VERSION_GAP = 190;

    private static final long REPLAY_TIMEOUT_MS = 3_000;
    /** A client that catches up gets the remaining versions in later frames once a frame has this size. */
    private static final int MAX_FRAME_BYTES = 32 << 10;

    private final Mirror mirror;
    private final SlotTable table;
    private final EntityResolver resolver;
    private final ByteWriter writer;
    private final ViewLists lists;
    private final FirstTierList list;
    private final Interests interests;
    private final LongSupplier runningMs;
    private final long openedMs;

    /** Entries that cannot continue because their entity logged out and in again, in ascending order. */
    private final IntArrayList discontinuedIndexes = new IntArrayList();
    /** The missing version that has been awaited longest, with its entity and the running time of its first request. */
    private @Nullable MirrorEntity awaitedEntity;

    private long awaitedVersion;
    private long awaitedSinceMs;
    private boolean awaitedInFrame;
    /** Whether the last update brought every entry to the mirror's version. */
    private boolean allCurrent;

    private boolean resetRequired;
    private long neededMask;

    FirstTierSender(ViewContext context, ViewLists lists, Interests interests, long nowMs) {
        this.mirror = context.mirror();
        this.table = mirror.table;
        this.resolver = context.resolver();
        this.writer = context.writer();
        this.lists = lists;
        this.list = lists.first;
        this.interests = interests;
        this.runningMs = context.runningMs();
        this.openedMs = nowMs;
    }

    /** Returns whether a version that the client needs can no longer be obtained. */
    boolean isResetRequired() {
        return resetRequired;
    }

    /** Returns the {@link SendScheduler} mask as of the last {@link #writeMarks}. */
    long getNeededMask() {
        return neededMask;
    }

    /** Enters the own avatar in {@code state}, and returns false if the mirror does not yet know its owner. */
    boolean enterOwnAvatar(MirrorEntity own, WorldNotice.Attached attached, long nowMs) {
        AvatarState state = attached.state();
        long gap = own.head.version - state.version();
        resetRequired = gap > MAX_VERSION_GAP;
        if (gap < 0 || resetRequired) {
            return false;
        }
        var record = new EntityRecord();
        record.ownerNodeId = own.getOrCreateHistory().findOwnerNodeId(state.version());
        if (record.ownerNodeId == 0) {
            resetRequired |= !awaitVersion(own, state.version(), nowMs);
            return false;
        }
        record.id = state.avatarId();
        record.version = state.version();
        record.regionId = attached.regionId();
        record.x = state.position().x();
        record.y = state.position().y();
        record.z = state.position().z();
        record.heading = state.heading();
        record.groupId = state.roster().groupId();
        record.performer = own.head.performer;
        record.customState = state.customState();
        lists.enterOwnAvatar(own, record);
        writer.writeVarint(state.lastInputSequence());
        return true;
    }

    void writeUpdate(long nowMs) {
        writer.writeByte(ViewFormat.UPDATE);
        writer.writeByte(ViewFormat.FIRST_TIER_LIST);
        awaitedInFrame = false;
        allCurrent = true;
        long ownEncoding = table.encodings[2 * list.slots[0]];
        int index = 0;
        if (SlotTable.getVersionBits(ownEncoding) - list.sentVersions[0] == 1
                && (int) ownEncoding != EntryEncoding.NO_STEP) {
            list.sentVersions[0]++;
            EntryEncoding.writeStep(writer, (int) ownEncoding);
            writer.writeVarint(mirror.getEntity(list.slots[0]).head.lastInputSequence);
            index = EntryEncoding.writeSteps(writer, table.encodings, list, 1);
        }
        for (; index < list.size; index = EntryEncoding.writeSteps(writer, table.encodings, list, index + 1)) {
            // The own avatar's versions have an extra field.
            if (index == 0 || !EntryEncoding.tryWriteRun(writer, table, list, index)) {
                writeVersions(index, nowMs);
                allCurrent &= isCurrent(index);
            }
        }
        if (!awaitedInFrame) {
            awaitedEntity = null;
        }
        while (!allCurrent && !discontinuedIndexes.isEmpty()) {
            removeEntry(discontinuedIndexes.removeAt(discontinuedIndexes.size() - 1));
        }
    }

    /** Removes an entry whose entity has left the world, and may have returned. */
    private void removeEntry(int index) {
        interests.onLeftWorld(mirror.getEntity(list.slots[index]));
        lists.leaveList(ViewFormat.FIRST_TIER_LIST, index);
    }

    /** Writes an entry from the entity's history, as far as that has no gap. */
    private void writeVersions(int index, long nowMs) {
        MirrorEntity entity = mirror.getEntity(list.slots[index]);
        int gap = entity.hasState() ? (int) entity.head.version - list.sentVersions[index] : 0;
        resetRequired |= gap > MAX_VERSION_GAP || resolver.isExpiredObject(entity);
        if (gap <= 0 || resetRequired || writer.size() > MAX_FRAME_BYTES) {
            writer.writeByte(ViewFormat.UNCHANGED);
            return;
        }
        VersionHistory history = entity.getOrCreateHistory();
        long firstVersion = entity.head.version - gap + 1;
        int count = 0;
        int byteCount = writer.size();
        for (; count < gap && byteCount <= MAX_FRAME_BYTES && history.hasVersion(firstVersion + count); count++) {
            byteCount += history.getEventBytes(firstVersion + count);
        }
        if (count == 0) {
            writer.writeByte(ViewFormat.UNCHANGED);
        } else if (count > 1) {
            writer.writeByte(ViewFormat.RUN);
            writer.writeVarint(count);
        }
        for (long version = firstVersion; version < firstVersion + count; version++) {
            history.writeVersion(writer, version, interests, index == 0);
            if (index == 0) {
                writer.writeVarint(history.getLastInputSequence(version, entity.head));
            }
        }
        list.sentVersions[index] += count;
        if (count < gap && byteCount <= MAX_FRAME_BYTES && !awaitVersion(entity, firstVersion + count, nowMs)) {
            resetRequired |= index == 0;
            if (index != 0) {
                discontinuedIndexes.addInt(index);
            }
        }
    }

    /** Asks for a missing version, and returns false if no region can have it. */
    private boolean awaitVersion(MirrorEntity entity, long version, long nowMs) {
        resetRequired |= version <= entity.expiredVersion;
        if (awaitedEntity == null) {
            awaitedEntity = entity;
            awaitedVersion = version;
            awaitedSinceMs = runningMs.getAsLong();
        }
        if (awaitedEntity == entity && awaitedVersion == version) {
            awaitedInFrame = true;
            resetRequired |= runningMs.getAsLong() - awaitedSinceMs > REPLAY_TIMEOUT_MS;
        }
        return resolver.requestVersions(entity, version, nowMs);
    }

    /**
     * Returns whether the age of an unmarked entry is still unknown after a resume. The client then times the first
     * tier from its previous gateway's last frame, so no entity may enter it or lose its mark.
     */
    boolean isInResumeGrace(long nowMs) {
        if (nowMs - openedMs >= RESUME_GRACE_MS) {
            return false;
        }
        list.applyCommonFreshMs();
        for (int index = 0; index < list.size; index++) {
            int slot = list.slots[index];
            boolean known = isCurrent(index) && table.sources[slot].freshMs != Source.NEVER_MS;
            if (!known && !list.marks[index] && list.freshTimesMs[index] == Source.NEVER_MS) {
                return true;
            }
        }
        return false;
    }

    private boolean isCurrent(int index) {
        return table.getVersionBits(list.slots[index]) - list.sentVersions[index] <= 0;
    }

    /** Removes the entities that have left the world, updates the stale marks, and returns the frame's age. */
    int writeMarks(long nowMs) {
        if (allCurrent && list.markCount == 0) {
            // The usual case needs no per-entry state: the oldest source bounds every entry.
            long mask = 0;
            long oldestFreshMs = nowMs;
            boolean allActive = true;
            Source[] sources = table.sources;
            int[] slots = list.slots;
            Source previous = null;
            for (int index = 0, size = list.size; index < size; index++) {
                Source source = sources[slots[index]];
                if (source != previous) {
                    previous = source;
                    mask |= source.regionBit;
                    oldestFreshMs = Math.min(oldestFreshMs, source.freshMs);
                    allActive &= source.active;
                }
            }
            if (allActive && nowMs - oldestFreshMs < Source.STALENESS_TIMEOUT_MS) {
                list.setCommonFreshMs(oldestFreshMs);
                neededMask = mask;
                return (int) (nowMs - oldestFreshMs);
            }
        }
        return writeMarksByEntry(nowMs);
    }

    private int writeMarksByEntry(long nowMs) {
        list.applyCommonFreshMs();
        boolean resumeGrace = isInResumeGrace(nowMs);
        long mask = 0;
        long oldestFreshMs = nowMs;
        for (int index = list.size - 1; index >= 0; index--) {
            int slot = list.slots[index];
            Source source = table.sources[slot];
            boolean current = isCurrent(index);
            if (source.gone && current && index != 0) {
                removeEntry(index);
                continue;
            }
            long freshMs = current ? Math.max(list.freshTimesMs[index], source.freshMs) : list.freshTimesMs[index];
            list.freshTimesMs[index] = freshMs;
            mask |= source.regionBit | (current && source.regionBit != 0 ? 0 : SendScheduler.REPAIR_BIT);
            boolean stale = nowMs - freshMs >= Source.STALENESS_TIMEOUT_MS;
            if (resumeGrace) {
                stale = list.marks[index] || (stale && freshMs != Source.NEVER_MS);
            }
            if (stale != list.marks[index]) {
                list.setMark(index, stale);
                writer.writeByte(stale ? ViewFormat.MARK_STALE : ViewFormat.MARK_FRESH);
                writer.writeVarint(index);
            }
            oldestFreshMs = stale ? oldestFreshMs : Math.min(oldestFreshMs, freshMs);
        }
        neededMask = mask;
        return (int) Math.min(nowMs - oldestFreshMs, ViewFormat.UNKNOWN_AGE);
    }
}
