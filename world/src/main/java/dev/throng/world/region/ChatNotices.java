package dev.throng.world.region;

import dev.throng.protocol.codec.ByteReader;
import dev.throng.protocol.codec.ByteWriter;
import dev.throng.protocol.codec.RecordCodec;
import dev.throng.protocol.game.EntityEvent;
import dev.throng.protocol.node.ChatNotice;
import dev.throng.protocol.node.ChatNotice.Key;
import dev.throng.protocol.node.FrameReference;
import dev.throng.world.entity.Avatar;
import dev.throng.world.entity.EntityMessage;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Set;
import java.util.function.BiConsumer;

/** The replicated queue of a region's unsent {@link ChatNotice}s. Each goes to the speaker's roster, even if the speaker has gone. */
final class ChatNotices {
    private static final RecordCodec<Key> KEY_CODEC = RecordCodec.of(Key.class);

    /** In order of {@link Key#dueMs}. */
    private final LinkedHashMap<Key, ChatNotice> notices = new LinkedHashMap<>();

    /** The avatars with a chat action in the current entry. It is empty between entries. */
    private final Set<Avatar> speakers = new LinkedHashSet<>();

    boolean isEmpty() {
        return notices.isEmpty();
    }

    void addSpeaker(Avatar speaker) {
        speakers.add(speaker);
    }

    /** Call it once the versions of {@code frame} are final. */
    void recordChats(FrameReference frame, long nowMs) {
        for (Avatar speaker : speakers) {
            if (speaker.events().stream()
                    .anyMatch(event -> event instanceof EntityEvent.Chatted chat && chat.groupId() != 0)) {
                notices.compute(
                        Key.of(speaker, nowMs),
                        (_, earlier) -> new ChatNotice(
                                speaker.id(),
                                earlier == null ? speaker.version() : earlier.firstVersion(),
                                speaker.version(),
                                frame));
            }
        }
        speakers.clear();
    }

    /** Passes each due notice to {@code recipient}, once for each member other than the speaker. */
    void sendDueNotices(long nowMs, BiConsumer<Long, EntityMessage> recipient) {
        while (!notices.isEmpty() && notices.firstEntry().getKey().dueMs() <= nowMs) {
            var due = notices.pollFirstEntry();
            for (long memberId : due.getKey().roster().memberIds()) {
                if (memberId != due.getKey().speakerId()) {
                    recipient.accept(memberId, new EntityMessage.GroupChatted(due.getValue()));
                }
            }
        }
    }

    void write(ByteWriter writer) {
        writer.writeVarint(notices.size());
        notices.forEach((key, notice) -> {
            KEY_CODEC.write(writer, key);
            ChatNotice.CODEC.write(writer, notice);
        });
    }

    void read(ByteReader reader) {
        notices.clear();
        for (int remaining = reader.readLength(); remaining > 0; remaining--) {
            notices.put(KEY_CODEC.read(reader), ChatNotice.CODEC.read(reader));
        }
    }
}
