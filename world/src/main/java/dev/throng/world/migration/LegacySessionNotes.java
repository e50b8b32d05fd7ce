package dev.throng.world.migration;

import dev.throng.protocol.codec.ByteReader;
import dev.throng.protocol.codec.ByteWriter;
import dev.throng.protocol.codec.RecordCodec;
import dev.throng.protocol.game.Roster;
import java.util.ArrayList;
import java.util.List;

/** What an avatar of formats 4 and 5 stored for the views of its session: changes of its roster, and chat notices. */
final class LegacySessionNotes {
    private static final int RETAINED_VERSION_COUNT = 200;
    private static final int MAX_NOTICE_COUNT = 2_048;

    record Change(long memberId, long version, long previousGroupId) {}

    record TrackedNotice(LegacyChatNotice notice, long version) {}

    record Changes(List<Change> changes) {}

    record Notices(List<TrackedNotice> notices) {}

    private static final RecordCodec<Changes> CHANGES_CODEC = RecordCodec.of(Changes.class);
    private static final RecordCodec<Notices> NOTICES_CODEC = RecordCodec.of(Notices.class);

    List<Change> changes = new ArrayList<>();
    List<TrackedNotice> notices = new ArrayList<>();

    void clear() {
        changes = new ArrayList<>();
        notices = new ArrayList<>();
    }

    void addChanges(Roster previous, Roster next, long version) {
        previous.memberIds().stream()
                .filter(id -> previous.groupId() != next.groupId()
                        || !next.memberIds().contains(id))
                .forEach(id -> changes.add(new Change(id, version, previous.groupId())));
        next.memberIds().stream()
                .filter(id -> !previous.memberIds().contains(id))
                .forEach(id -> changes.add(new Change(id, version, 0)));
    }

    void trackNotice(LegacyAvatar avatar, LegacyChatNotice notice) {
        int index = notices.stream()
                .map(tracked -> tracked.notice.withStatus(notice.status()))
                .toList()
                .indexOf(notice);
        if (index < 0 && notices.size() < MAX_NOTICE_COUNT) {
            avatar.markChanged();
            notices.add(new TrackedNotice(notice, avatar.version));
        } else if (index >= 0 && notices.get(index).notice.status() != notice.status()) {
            avatar.markChanged();
            notices.set(index, new TrackedNotice(notice, avatar.version));
        }
    }

    void removeExpired(long version) {
        long minVersion = version - RETAINED_VERSION_COUNT;
        changes.removeIf(change -> change.version < minVersion);
        notices.removeIf(
                tracked -> tracked.notice.status() != LegacyChatNotice.Status.DEFERRED && tracked.version < minVersion);
    }

    void writeChanges(ByteWriter writer) {
        CHANGES_CODEC.write(writer, new Changes(changes));
    }

    void readChanges(ByteReader reader) {
        changes.addAll(CHANGES_CODEC.read(reader).changes);
    }

    void writeNotices(ByteWriter writer) {
        NOTICES_CODEC.write(writer, new Notices(notices));
    }

    void readNotices(ByteReader reader) {
        notices.addAll(NOTICES_CODEC.read(reader).notices);
    }
}
