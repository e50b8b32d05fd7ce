package dev.throng.world.migration;

import dev.throng.protocol.codec.ByteReader;
import dev.throng.protocol.codec.ByteWriter;
import dev.throng.protocol.codec.RecordCodec;
import dev.throng.protocol.game.Roster;
import dev.throng.protocol.node.FrameReference;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.BiConsumer;

/** A region's unsent chat notices in formats 4 and 5. */
final class LegacyChatNotices {
    private static final int INTERVAL_MS = 500;
    private static final int DELAY_MS = 1_000;

    record Key(long speakerId, long ownershipEpoch, Roster roster, long dueMs) {}

    private static final RecordCodec<Key> KEY_CODEC = RecordCodec.of(Key.class);
    private static final RecordCodec<LegacyChatNotice> NOTICE_CODEC = RecordCodec.of(LegacyChatNotice.class);

    private final LinkedHashMap<Key, LegacyChatNotice> notices = new LinkedHashMap<>();

    /** For each avatar with a chat action in the current entry, whether its group has received one. */
    private final Map<LegacyAvatar, Boolean> groupChatBySpeaker = new LinkedHashMap<>();

    boolean isEmpty() {
        return notices.isEmpty();
    }

    void addSpeaker(LegacyAvatar speaker, boolean groupChat) {
        groupChatBySpeaker.merge(speaker, groupChat, Boolean::logicalOr);
    }

    void recordChats(FrameReference frame, long nowMs) {
        long dueMs = nowMs - nowMs % INTERVAL_MS + INTERVAL_MS + DELAY_MS;
        groupChatBySpeaker.forEach((speaker, groupChat) -> {
            if (groupChat) {
                notices.compute(
                        new Key(speaker.id, speaker.ownershipEpoch, speaker.getRoster(), dueMs),
                        (_, earlier) -> new LegacyChatNotice(
                                speaker.id,
                                earlier == null ? speaker.version : earlier.firstVersion(),
                                speaker.version,
                                frame,
                                LegacyChatNotice.Status.NEW));
            }
        });
        groupChatBySpeaker.clear();
    }

    void sendDueNotices(long nowMs, BiConsumer<Long, LegacyEntityMessage> recipient) {
        while (!notices.isEmpty() && notices.firstEntry().getKey().dueMs <= nowMs) {
            var due = notices.pollFirstEntry();
            for (long memberId : due.getKey().roster.memberIds()) {
                if (memberId != due.getKey().speakerId) {
                    recipient.accept(memberId, new LegacyEntityMessage.GroupChatted(due.getValue()));
                }
            }
        }
    }

    void write(ByteWriter writer) {
        writer.writeVarint(notices.size());
        notices.forEach((key, notice) -> {
            KEY_CODEC.write(writer, key);
            NOTICE_CODEC.write(writer, notice);
        });
    }

    void read(ByteReader reader) {
        for (int remaining = reader.readLength(); remaining > 0; remaining--) {
            notices.put(KEY_CODEC.read(reader), NOTICE_CODEC.read(reader));
        }
    }
}
