package dev.throng.loadtest.check;

/** A column of the report's time series. */
enum Metric {
    AVATARS("avatars"),
    REGIONS("regions"),
    LEAVES("leaves"),
    ACTIVE_NODES("activeNodes"),
    VIOLATIONS("violations"),
    REFUSED_GROUPS("refusedGroups"),
    P50_MS("p50Ms"),
    P99_MS("p99Ms"),
    MAX_MS("maxMs"),
    WINDOW_P99_MS("windowP99Ms"),
    CROSS_BORDER_P99_MS("crossBorderP99Ms"),
    HANDOFF_P99_MS("handoffP99Ms"),
    TRADE_P99_MS("tradeP99Ms"),
    VOICE_P99_MS("voiceP99Ms"),
    BOT_LAG_P99_MS("botLagP99Ms"),
    MAX_INPUT_DELAY_MS("maxInputDelayMs"),
    MAX_RECOVERY_MS("maxRecoveryMs"),
    STALE_FRACTION("staleFraction"),
    HANDOFFS("handoffs"),
    REPARTITION_MOVES("repartitionMoves"),
    SPLITS("splits"),
    MERGES("merges"),
    TICK_OVERRUNS("tickOverruns"),
    MAX_TICK_MS("maxTickMs"),
    MAX_NEIGHBOUR_SKEW_MS("maxNeighbourSkewMs"),
    SERVER_CPU_SECONDS("serverCpuSeconds"),
    MAX_RESIDENT_BYTES("maxResidentBytes"),
    MAX_MIRRORED_AVATARS("maxMirroredAvatars"),
    BYTES_ACROSS_ZONES("bytesAcrossZones"),
    BYTES_PER_CLIENT("bytesPerClientPerSecond"),
    INPUTS("inputs"),
    LATE_INPUTS("lateInputs");

    final String key;

    Metric(String key) {
        this.key = key;
    }
}
