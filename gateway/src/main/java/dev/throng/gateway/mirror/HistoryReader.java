package dev.throng.gateway.mirror;

import dev.throng.gateway.stream.EntityState;
import dev.throng.gateway.stream.RegionFrame;
import dev.throng.gateway.stream.Step;
import dev.throng.gateway.stream.StreamRequest;
import dev.throng.gateway.stream.VersionRecord;
import dev.throng.protocol.game.Limits;
import dev.throng.protocol.node.ShardIds;
import org.jspecify.annotations.Nullable;

/**
 * Finds an entity's recent versions in the retained frames. It goes back from the latest one through the entity's slot, and
 * from an arrival to the frame of the departure, which the arrival names. One instance serves one thread.
 */
public final class HistoryReader {
    /** The most versions that can be read. The retained frames have some more. */
    public static final int MAX_VERSION_COUNT = StreamRequest.RETAINED_FRAME_COUNT - 10;

    /** An entity has no version in some frames, so a fetch asks for this many frames more than versions. */
    private static final int EXTRA_FETCH_COUNT = 8;

    public enum Result {
        COMPLETE,
        /** A frame of {@link #getAwaitedRegionId} has not arrived or does not cover the entity, and has been requested. */
        PENDING,
        /** No replica retains the oldest version. */
        EXPIRED,
        /** The oldest found version is a login. {@link LogoutTable} leads to the earlier ones. */
        DISCONTINUED
    }

    private final Mirror mirror;
    private final DemandCollector demand;
    private final VersionRecord record = new VersionRecord();
    private final EntityAttributes attributes = new EntityAttributes();

    // By age: index 0 is the latest version.
    private final RegionFrame[] frames = new RegionFrame[MAX_VERSION_COUNT];
    private final int[] slots = new int[MAX_VERSION_COUNT];
    private final int[] words = new int[MAX_VERSION_COUNT];
    private final long[] inputSequences = new long[MAX_VERSION_COUNT];
    private long entityId;
    private int foundCount;
    private long readCount;
    private long searchedSinceMs;
    private int awaitedRegionId;
    private StreamRequest.@Nullable Fetch missingFrames;

    public HistoryReader(Mirror mirror, DemandCollector demand) {
        this.mirror = mirror;
        this.demand = demand;
    }

    /** Finds the entity's last {@code versionCount} versions, at least one. */
    public Result findVersions(EntitySnapshot latest, int versionCount) {
        return versionCount > MAX_VERSION_COUNT
                ? Result.EXPIRED
                : findVersionsSince(latest, versionCount, Mirror.NEVER_MS);
    }

    /** Like {@link #searchMirroredFrames}, and requests the frames that the mirror lacks. */
    public Result findVersionsSince(EntitySnapshot latest, long maxVersionCount, long sinceMs) {
        Result result = searchMirroredFrames(latest, maxVersionCount, sinceMs);
        if (result == Result.PENDING) {
            demand.addRegion(awaitedRegionId);
            if (missingFrames != null) {
                demand.addFetch(missingFrames);
            }
        }
        return result;
    }

    /**
     * Finds up to {@code maxVersionCount} versions, at least one, that were committed at or after {@code sinceMs}, and the departure
     * before an arrival among them. Whatever the result, {@link #getFoundCount} of them are readable.
     */
    public Result searchMirroredFrames(EntitySnapshot latest, long maxVersionCount, long sinceMs) {
        entityId = latest.base.id;
        foundCount = 0;
        missingFrames = null;
        searchedSinceMs = Long.MAX_VALUE;
        int regionId = latest.base.regionId;
        FrameRing ring = mirror.findRing(regionId);
        if (ring == null || ring.layoutId != latest.base.layoutId) {
            awaitedRegionId = regionId;
            return Result.PENDING;
        }
        long frameNumber = latest.findFrameNumber(ring);
        int slot = latest.base.slot;
        long inputSequence = latest.lastInputSequence;
        while (foundCount < MAX_VERSION_COUNT) {
            RegionFrame frame = ring == null || frameNumber < 1 ? null : ring.findFrame(frameNumber);
            searchedSinceMs = frame == null ? findLatestTimeMs(ring, frameNumber) : mirror.toMs(frame.publishTimeNs);
            if (searchedSinceMs < sinceMs && slot >= 0) {
                return Result.COMPLETE;
            }
            slot = slot < 0 && frame != null ? frame.findDepartureSlot(latest.base.id) : slot;
            if (frame == null || !frame.coversSlot(slot)) {
                long frameCount = Math.min(
                        maxVersionCount - foundCount,
                        (Math.min(searchedSinceMs, mirror.getNowMs()) - sinceMs) / Limits.TICK_MS);
                return onMissingFrame(regionId, ring, frameNumber, Math.clamp(frameCount, 1, MAX_VERSION_COUNT));
            }
            frameNumber--;
            int wordIndex = frame.findWordIndex(slot);
            if (wordIndex < 0) {
                continue;
            }
            int age = foundCount++;
            readCount++;
            frames[age] = frame;
            slots[age] = slot;
            words[age] = frame.getWord(wordIndex);
            VersionRecord found = maxVersionCount == 1 ? null : findRecord(age);
            // An arrival does not know how many inputs it has applied.
            inputSequence = found == null || found.state == null ? inputSequence : found.state.lastInputSequence();
            inputSequences[age] = inputSequence;
            if (foundCount >= maxVersionCount) {
                return Result.COMPLETE;
            }
            inputSequence -= found == null ? Step.getInputCount(words[age]) : found.inputCount;
            if (found != null && found.source != null) {
                if (ShardIds.isHome(found.source.shardId())) {
                    return Result.DISCONTINUED;
                }
                regionId = found.source.shardId();
                frameNumber = found.source.frameNumber();
                ring = mirror.findRing(regionId);
                slot = -1;
            }
        }
        return Result.EXPIRED;
    }

    /** Returns the entity of the latest search. */
    public long getEntityId() {
        return entityId;
    }

    public int getFoundCount() {
        return foundCount;
    }

    /** Returns a time after which the latest search has missed no version. */
    public long getSearchedSinceMs() {
        return searchedSinceMs;
    }

    /** Returns how many versions the searches have found since the previous call. */
    public long takeReadCount() {
        long count = readCount;
        readCount = 0;
        return count;
    }

    /** Returns when a found version was committed. */
    public long getTimeMs(int age) {
        return mirror.toMs(frames[age].publishTimeNs);
    }

    /** Returns false if {@link #getTimeMs} can be far too late: a follower dates a frame when it applies, replays or restores it. */
    public boolean isTimeExact(int age) {
        RegionMirror region = mirror.findRegion(frames[age].regionId);
        return region != null && frames[age].frameNumber >= region.firstLedFrameNumber;
    }

    public int getAwaitedRegionId() {
        return awaitedRegionId;
    }

    /** Returns the record of a found version, which is valid until the next call, or null if it is only {@link #getStep}. */
    public @Nullable VersionRecord findRecord(int age) {
        if (!Step.isRecordOffset(words[age])) {
            return null;
        }
        record.read(frames[age], slots[age], words[age]);
        return record;
    }

    /** Returns the attributes of a record's state, which are valid until the next call. */
    public EntityAttributes getAttributes(EntityState state) {
        attributes.setState(state);
        return attributes;
    }

    public int getStep(int age) {
        return words[age];
    }

    public long getLastInputSequence(int age) {
        return inputSequences[age];
    }

    /** Returns the latest time at which a frame that the ring lacks can have been committed, since frames are a tick apart. */
    private long findLatestTimeMs(@Nullable FrameRing ring, long frameNumber) {
        return ring == null ? searchedSinceMs : Math.min(searchedSinceMs, estimateLatestTimeMs(ring, frameNumber));
    }

    private long estimateLatestTimeMs(FrameRing ring, long frameNumber) {
        long latestFrameNumber = ring.getLatestFrameNumber();
        RegionFrame latest = ring.findFrame(latestFrameNumber);
        long latestMs = latest == null ? mirror.getNowMs() : mirror.toMs(latest.publishTimeNs);
        return latestMs - (latestFrameNumber - frameNumber - 1) * Limits.TICK_MS;
    }

    private Result onMissingFrame(int regionId, @Nullable FrameRing ring, long frameNumber, int frameCount) {
        if (ring != null && frameNumber <= ring.getLatestFrameNumber()) {
            if (ring.isExpired(frameNumber)) {
                return Result.EXPIRED;
            }
            missingFrames =
                    new StreamRequest.Fetch(regionId, frameNumber - frameCount - EXTRA_FETCH_COUNT, frameNumber);
        }
        awaitedRegionId = regionId;
        return Result.PENDING;
    }
}
