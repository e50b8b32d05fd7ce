package dev.throng.world.migration;

import dev.throng.protocol.node.FrameReference;

/** The notice of a group chat that formats 4 and 5 sent to each member. Its only lasting effects are versions and sequence numbers. */
record LegacyChatNotice(long speakerId, long firstVersion, long lastVersion, FrameReference lastFrame, Status status) {
    enum Status {
        NEW,
        DEFERRED,
        CLOSED,
        SENT
    }

    LegacyChatNotice withStatus(Status newStatus) {
        return new LegacyChatNotice(speakerId, firstVersion, lastVersion, lastFrame, newStatus);
    }
}
