package dev.throng.gateway.view;

import dev.throng.gateway.stream.EntityRecord;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What the {@link Mirror} knows of one entity. Until its first record it has no state, only an identifier. */
final class MirrorEntity {
    final int slot;
    /** The latest version. */
    final EntityRecord head = new EntityRecord();

    Source source;
    /** The shard that should produce the next version, or 0 if that is unknown. */
    int shardId;
    /** Kept only for an entity that has been in a first tier. */
    @Nullable
    VersionHistory history;
    /** The views of which this is the own avatar. Replaced, not modified, since a view can close in a callback. */
    List<ClientView> ownViews = List.of();

    /** The views that need the entity wherever it is. */
    int interestCount;
    /** How many of the latest versions were steps, and how many kept z; both stop at the longest sample gap. */
    int stepCount;

    int constantZCount;

    /** The entity's index in the latest frame that listed it. */
    int frameIndex;

    /** A running time; see {@link Mirror#getUntrackedDurationMs}. */
    long untrackedSinceMs;
    /** Whether the entity is in the {@link EntityResolver}'s queue. */
    boolean resolving;

    /** How often a live region was asked for this object while the mirror had no state of it. */
    int futileRequestCount;

    long nextTrackMs;
    long nextLocateMs;
    long nextReplayMs;
    long requestedMinVersion;
    /** The greatest version that its region is known to retain no longer. */
    long expiredVersion;

    MirrorEntity(long id, int slot, Source source, long runningMs) {
        this.head.id = id;
        this.slot = slot;
        this.source = source;
        this.untrackedSinceMs = runningMs;
    }

    long getId() {
        return head.id;
    }

    boolean hasState() {
        return head.version != 0;
    }

    /** Returns whether a subscription will deliver the next version. */
    boolean isTracked() {
        return source.active;
    }

    boolean isVisible() {
        return hasState() && !source.gone;
    }

    VersionHistory getOrCreateHistory() {
        if (history == null) {
            history = new VersionHistory();
            history.storeKeyframe(head);
        }
        return history;
    }
}
