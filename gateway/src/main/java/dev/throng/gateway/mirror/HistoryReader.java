package dev.throng.gateway.mirror;

import dev.throng.gateway.stream.EntityState;
import dev.throng.gateway.stream.RegionFrame;
import dev.throng.gateway.stream.Step;
import dev.throng.gateway.stream.StreamRequest;
import dev.throng.gateway.stream.VersionRecord;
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
        /** A frame of {@link #getAwaitedRegionId} has not arrived, and has been requested. */
        PENDING,
        /** No replica retains the oldest version. */
        EXPIRED,
        /** The entity has been out of the world since the oldest version. */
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
    private int awaitedRegionId;

    public HistoryReader(Mirror mirror, DemandCollector demand) {
        this.mirror = mirror;
        this.demand = demand;
    }

    /** Finds the entity's last {@code versionCount} versions, at least one. */
    public Result findVersions(EntitySnapshot latest, int versionCount) {
        if (versionCount > MAX_VERSION_COUNT) {
            return Result.EXPIRED;
        }
        int regionId = latest.base.regionId;
        FrameRing ring = mirror.findRing(regionId);
        if (ring == null || ring.layoutId != latest.base.layoutId) {
            return awaitRegion(regionId);
        }
        long frameNumber = ring.getLatestFrameNumber();
        frameNumber -= (frameNumber - latest.frameBits) & EntityRows.FRAME_MASK;
        int slot = latest.base.slot;
        long inputSequence = latest.lastInputSequence;
        for (int age = 0; ; ) {
            RegionFrame frame = ring == null || frameNumber < 1 ? null : ring.findFrame(frameNumber);
            if (frame == null) {
                return requestFrames(regionId, ring, frameNumber, versionCount - age);
            }
            slot = slot < 0 ? frame.findDepartureSlot(latest.base.id) : slot;
            frameNumber--;
            int wordIndex = frame.findWordIndex(slot);
            if (wordIndex < 0) {
                continue;
            }
            frames[age] = frame;
            slots[age] = slot;
            words[age] = frame.getWord(wordIndex);
            VersionRecord found = versionCount == 1 ? null : findRecord(age);
            // An arrival does not know how many inputs it has applied.
            inputSequence = found == null || found.state == null ? inputSequence : found.state.lastInputSequence();
            inputSequences[age] = inputSequence;
            if (age + 1 == versionCount) {
                return Result.COMPLETE;
            }
            inputSequence -= found == null ? Step.getInputCount(words[age]) : found.inputCount;
            age++;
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

    private Result requestFrames(int regionId, @Nullable FrameRing ring, long frameNumber, int versionCount) {
        if (ring != null && frameNumber <= ring.getLatestFrameNumber()) {
            if (ring.isExpired(frameNumber)) {
                return Result.EXPIRED;
            }
            demand.addFetch(
                    new StreamRequest.Fetch(regionId, frameNumber - versionCount - EXTRA_FETCH_COUNT, frameNumber));
        }
        return awaitRegion(regionId);
    }

    private Result awaitRegion(int regionId) {
        awaitedRegionId = regionId;
        demand.addRegion(regionId);
        return Result.PENDING;
    }
}
