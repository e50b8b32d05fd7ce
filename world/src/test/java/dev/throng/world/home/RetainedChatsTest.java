package dev.throng.world.home;

import static org.assertj.core.api.Assertions.assertThat;

import dev.throng.protocol.codec.ByteReader;
import dev.throng.protocol.codec.ByteWriter;
import dev.throng.protocol.game.Roster;
import dev.throng.protocol.node.GroupChat;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class RetainedChatsTest {
    /** Longer than a real chat, so that few reach the limits. */
    private static final String TEXT = "x".repeat(100_000);

    private final List<GroupChat> expired = new ArrayList<>();
    private final RetainedChats chats = new RetainedChats(expired::add);

    @Test
    void floodOfOneGroupDisplacesOnlyItsOwnChats() {
        chats.addChat(createChat(1, 1));
        for (int sequence = 1; sequence <= 2 * RetainedChats.MAX_SHARD_BYTES / TEXT.length(); sequence++) {
            chats.addChat(createChat(2, sequence));
            chats.advanceTime(1);
        }

        assertThat(chats.listChats(1, 0, Integer.MAX_VALUE)).hasSize(1);
        assertThat(chats.listChats(2, 0, Integer.MAX_VALUE)).hasSize(RetainedChats.MAX_GROUP_BYTES / TEXT.length());
    }

    @Test
    void replicaFromSnapshotExpiresTheSameChatsAtShardLimit() {
        var random = new SplittableRandom(1);
        int maxCount = RetainedChats.MAX_SHARD_BYTES / TEXT.length();
        for (int sequence = 1; sequence <= maxCount; sequence++) {
            chats.addChat(createChat(random.nextInt(1, 50), sequence));
            chats.advanceTime(random.nextInt(2));
        }
        var snapshot = new ByteWriter();
        chats.write(snapshot);
        List<GroupChat> replicaExpired = new ArrayList<>();
        var replica = new RetainedChats(replicaExpired::add);
        replica.read(new ByteReader(snapshot.toByteArray()));
        for (int sequence = maxCount + 1; sequence <= maxCount + 100; sequence++) {
            GroupChat chat = createChat(random.nextInt(1, 50), sequence);
            for (RetainedChats copy : List.of(chats, replica)) {
                copy.addChat(chat);
                copy.advanceTime(1);
            }
        }

        assertThat(expired.stream().map(GroupChat::sequence))
                .hasSize(100)
                .containsExactlyElementsOf(
                        replicaExpired.stream().map(GroupChat::sequence).toList());
        assertThat(replica.getHash()).isEqualTo(chats.getHash());
    }

    private static GroupChat createChat(long groupId, long sequence) {
        return new GroupChat(sequence, 1, sequence, TEXT, new Roster(groupId, 1, List.of(1L)));
    }
}
