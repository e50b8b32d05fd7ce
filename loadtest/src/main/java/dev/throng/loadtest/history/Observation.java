package dev.throng.loadtest.history;

import java.util.List;

/** One client's knowledge of one entity, attached to its {@link EntityView}. */
final class Observation {
    final SharedEntity entity;
    boolean firstTier;
    long version;
    long fingerprint;
    long updatedUs;

    /** The number of unfinished {@link LatencyProbe}s of this entity. */
    int probeCount;

    /** The index in the list of first-tier avatars, or -1. */
    int firstTierIndex = -1;

    boolean marked;

    /** The version whose missed deadline was already recorded, or -1. */
    long reportedVersion = -1;

    /** The chats of all versions up to this one have been compared with the speaker's. */
    long chatCheckedVersion;

    long lastChatSequence;
    List<ChatAudit.Message> uncheckedChats = List.of();

    Observation(SharedEntity entity) {
        this.entity = entity;
    }
}
