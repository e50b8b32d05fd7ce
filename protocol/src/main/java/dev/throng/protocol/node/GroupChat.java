package dev.throng.protocol.node;

import dev.throng.protocol.codec.RecordCodec;
import dev.throng.protocol.game.Roster;

/**
 * A chat in a group's stream.
 *
 * @param sequence its position in the stream
 * @param inputSequence the speaker's input
 * @param audience the group's stored roster at that position. No other avatar may receive the chat
 */
public record GroupChat(long sequence, long speakerId, long inputSequence, String text, Roster audience) {
    public static final RecordCodec<GroupChat> CODEC = RecordCodec.of(GroupChat.class);
}
