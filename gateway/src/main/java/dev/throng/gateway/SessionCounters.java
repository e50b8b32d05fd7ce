package dev.throng.gateway;

import java.util.Locale;
import java.util.Map;

/** Totals since the gateway started. */
final class SessionCounters {
    enum Counter {
        CONNECTIONS_ACCEPTED,
        CONNECTIONS_REFUSED,
        CONNECTION_TIMEOUTS,
        TOKENS_REFUSED,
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
        INPUTS_RELAYED,
        INPUT_BATCHES,
        HANDOFF_RESENDS,
        LEADER_CHANGE_RESENDS,
        STALL_RESENDS,
        VOICE_FRAMES,
        VOICE_FRAMES_DROPPED;

        private String getMetricName() {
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

    private final long[] values = new long[Counter.values().length];

    @SuppressWarnings("EnumOrdinal") // Some counters grow with each input.
    void increment(Counter counter) {
        values[counter.ordinal()]++;
    }

    /** Adds each counter under its name in camel case. */
    void export(Map<String, Long> target) {
        Counter[] counters = Counter.values();
        for (int index = 0; index < counters.length; index++) {
            target.put(counters[index].getMetricName(), values[index]);
        }
    }
}
