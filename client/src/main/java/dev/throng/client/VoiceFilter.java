package dev.throng.client;

import dev.throng.protocol.client.GatewayMessage;
import dev.throng.protocol.game.Limits;
import java.util.LinkedHashMap;

/** Drops the voice frames that gateways repeat around a migration. */
final class VoiceFilter {
    private static final int MAX_SPEAKER_COUNT = 2 * Limits.MAX_GROUP_SIZE;

    private final LinkedHashMap<Long, GatewayMessage.Voice> latestBySpeaker = new LinkedHashMap<>();

    boolean accept(GatewayMessage.Voice voice) {
        GatewayMessage.Voice latest = latestBySpeaker.get(voice.speakerId());
        if (latest != null
                && (voice.sessionEpoch() < latest.sessionEpoch()
                        || (voice.sessionEpoch() == latest.sessionEpoch() && voice.sequence() <= latest.sequence()))) {
            return false;
        }
        latestBySpeaker.putLast(voice.speakerId(), voice);
        if (latestBySpeaker.size() > MAX_SPEAKER_COUNT) {
            latestBySpeaker.pollFirstEntry();
        }
        return true;
    }
}
