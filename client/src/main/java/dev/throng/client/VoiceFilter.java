package dev.throng.client;

import dev.throng.protocol.client.GatewayMessage;
import dev.throng.protocol.game.Limits;
import java.util.Arrays;

/** Drops the voice frames that gateways repeat around a migration. */
final class VoiceFilter {
    private static final int MAX_SPEAKER_COUNT = 2 * Limits.MAX_GROUP_SIZE;

    // The offsets of a speaker's fields.
    private static final int SPEAKER_ID = 0;
    private static final int SESSION_EPOCH = 1;
    private static final int SEQUENCE = 2;
    private static final int FIELD_COUNT = 3;

    /** The latest frame of each speaker, the most recent first. */
    private long[] fields = {};

    boolean accept(GatewayMessage.Voice voice) {
        int offset = 0;
        while (offset < fields.length && fields[offset + SPEAKER_ID] != voice.speakerId()) {
            offset += FIELD_COUNT;
        }
        if (offset < fields.length) {
            long epoch = fields[offset + SESSION_EPOCH];
            if (voice.sessionEpoch() < epoch
                    || (voice.sessionEpoch() == epoch && voice.sequence() <= fields[offset + SEQUENCE])) {
                return false;
            }
        } else if (offset < MAX_SPEAKER_COUNT * FIELD_COUNT) {
            fields = Arrays.copyOf(fields, offset + FIELD_COUNT);
        } else {
            offset -= FIELD_COUNT;
        }
        System.arraycopy(fields, 0, fields, FIELD_COUNT, offset);
        fields[SPEAKER_ID] = voice.speakerId();
        fields[SESSION_EPOCH] = voice.sessionEpoch();
        fields[SEQUENCE] = voice.sequence();
        return true;
    }
}
