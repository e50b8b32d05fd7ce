package dev.throng.gateway.metrics;

import java.util.Locale;

/** A gateway's totals since it started, and its gauges. The metric's name is the constant's, in camel case. */
public enum Counter {
    CONNECTIONS_ACCEPTED,
    CONNECTIONS_REFUSED,
    CONNECTION_TIMEOUTS,
    TOKENS_REFUSED,
    TICKETS_ISSUED,
    TICKETS_REFUSED,
    TICKET_CONNECTIONS,
    PROTOCOL_ERRORS,
    RATE_LIMIT_CLOSURES,
    LOGINS,
    LOGINS_REFUSED,
    RESUMES,
    RESETS,
    SESSIONS_FENCED,
    SESSIONS_EXPIRED,
    LOGOUTS,
    REDIRECTS,
    AREA_REDIRECTS,
    PINGS,
    INPUTS_RELAYED,
    INPUT_BATCHES,
    HANDOFF_RESENDS,
    LEADER_CHANGE_RESENDS,
    STALL_RESENDS,
    VOICE_FRAMES,
    VOICE_FRAMES_DROPPED,
    /** Messages with voice frames that this gateway has sent to other gateways. */
    VOICE_BATCHES,
    VIEW_FRAMES,
    /** The frames that needed only the record of a punctual view. */
    VIEW_FAST_FRAMES,
    VIEW_FRAME_BYTES,
    VIEW_UNWRITABLE_FRAMES,
    /** The versions that views have read from the retained frames. */
    VIEW_HISTORY_READS,
    VIEW_SELECTIONS,
    VIEW_RESETS,
    STREAM_BYTES,
    STREAM_UPDATES,
    STREAM_GAPS,
    STREAM_LEADER_CHANGES,
    STREAM_KEYFRAMES,
    STREAM_REPLAYED_RANGES,

    // Gauges.
    DELAY_MS,
    WORK_MS,
    MEASURED_CAPACITY,
    USABLE_CAPACITY,
    SHEDDING_SUSPENDED,
    VIEWS,
    /** The avatars that the mirror follows. */
    MIRRORED_AVATARS,
    MIRROR_ENTITIES,
    MIRROR_HANDLES,
    STREAM_SUBSCRIPTIONS;

    String getMetricName() {
        var metricName = new StringBuilder();
        boolean wordStart = false;
        for (char letter : name().toLowerCase(Locale.ROOT).toCharArray()) {
            if (letter != '_') {
                metricName.append(wordStart ? Character.toUpperCase(letter) : letter);
            }
            wordStart = letter == '_';
        }
        return metricName.toString();
    }
}
