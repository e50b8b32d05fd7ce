package dev.throng.loadtest.history;

import dev.throng.loadtest.history.HistoryRecord.DeadlineKind;
import dev.throng.protocol.game.Limits;
import dev.throng.protocol.game.Roster;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import org.jspecify.annotations.Nullable;

/**
 * The state of one login that its audits share. Only the bot's thread writes it. Bots on other threads read the
 * volatile fields and add to the queues, which is how an observer learns what it should have received.
 */
final class Session {
    static final long TICK_US = Limits.TICK_MS * 1000L;

    private static final int RETAINED_VERSIONS = 64;
    private static final int MAX_MISSED_DEADLINES_PER_SECOND = 8;

    final HistoryRecorder history;
    final int sessionId;
    final long avatarId;
    final boolean slowReader;

    /** Probes that wait for this bot's next input. Each observer adds them at its sampling rate, and only if online. */
    final Queue<LatencyProbe> latencyProbes = new ConcurrentLinkedQueue<>();

    final Queue<VoiceAudit.Probe> voiceProbes = new ConcurrentLinkedQueue<>();

    final Queue<GroupChatAudit.ConfirmedChat> confirmedChats = new ConcurrentLinkedQueue<>();

    /** Set after each addition to {@link #latencyProbes}, so that an input need not load the queue. */
    volatile boolean probed;

    volatile boolean online;
    volatile Roster roster = Roster.NONE;
    volatile long rosterChangedUs;
    volatile List<ChatAudit.Message> recentChats = List.of();
    volatile long lastChatVersion;
    volatile int x;
    volatile int y;
    volatile long teleportedUs = Long.MIN_VALUE;

    /** The own avatar's latest version. */
    volatile long version;

    /** The own avatar's version at the login. */
    volatile long firstVersion;

    /** By member that the roster has gained in this session, the own avatar's version that gained it. */
    final Map<Long, Long> joinVersionsById = new ConcurrentHashMap<>();

    long groupChangedUs;

    /** The current group, once the bot has asked to leave it, and otherwise 0. */
    long leavingGroupId;

    private volatile long absentUntilUs = Long.MIN_VALUE;
    private final long[] versionTimesUs = new long[RETAINED_VERSIONS];
    private @Nullable ClientView view;
    private long lastDueUs;
    private long lagUs;
    private long lagTimeUs;
    private long missedDeadlineSecond;
    private int unmarkedCount;
    private int lateUpdateCount;

    Session(HistoryRecorder history, int sessionId, long avatarId, boolean slowReader) {
        this.history = history;
        this.sessionId = sessionId;
        this.avatarId = avatarId;
        this.slowReader = slowReader;
    }

    long prefetchState() {
        return versionTimesUs[(int) ((version + 1) & (RETAINED_VERSIONS - 1))] + (view == null ? 0 : 1);
    }

    void setView(ClientView view) {
        this.view = view;
    }

    ClientView getView() {
        return Objects.requireNonNull(view, "BotRecorder.setView must precede the login's answer");
    }

    /** Call it before {@link #roster} changes to {@code nextRoster}. */
    void recordJoins(Roster nextRoster, long changeVersion) {
        joinVersionsById.keySet().retainAll(nextRoster.memberIds());
        for (Long memberId : nextRoster.memberIds()) {
            if (!roster.memberIds().contains(memberId)) {
                joinVersionsById.put(memberId, changeVersion);
            }
        }
    }

    void setVersion(long newVersion, long nowUs) {
        for (long next = Math.max(version + 1, newVersion - RETAINED_VERSIONS + 1); next <= newVersion; next++) {
            versionTimesUs[(int) (next & (RETAINED_VERSIONS - 1))] = nowUs;
        }
        version = newVersion;
    }

    /**
     * Returns a time by which the successor of {@code observedVersion} was committed, since this client had it then,
     * or {@link Long#MAX_VALUE}. A concurrent write can only make the result later.
     */
    long findSupersededTimeUs(long observedVersion) {
        long latest = version;
        if (latest <= observedVersion) {
            return Long.MAX_VALUE;
        }
        long successor = Math.max(observedVersion + 1, latest - RETAINED_VERSIONS + 1);
        return versionTimesUs[(int) (successor & (RETAINED_VERSIONS - 1))];
    }

    void setAbsent(boolean absent, long nowUs) {
        if (absent != (absentUntilUs == Long.MAX_VALUE)) {
            absentUntilUs = absent ? Long.MAX_VALUE : nowUs + Allowances.CATCH_UP_US;
            history.append(new HistoryRecord.AbsenceChanged(avatarId, absent));
        }
    }

    /** Returns whether the client was absent, or catching up, at any time from {@code timeUs} until now. */
    boolean wasAbsentSince(long timeUs) {
        return timeUs < absentUntilUs;
    }

    /** Notes that the bot ran at {@code nowUs} for its tick at {@code dueUs}. */
    void onTick(long dueUs, long nowUs) {
        lastDueUs = dueUs;
        if (nowUs - dueUs >= lagUs || nowUs - lagTimeUs > 1_000_000) {
            lagUs = Math.max(0, nowUs - dueUs);
            lagTimeUs = nowUs;
        }
    }

    /** Returns how long the bot's own thread may have stalled in the last second, which is not the server's delay. */
    long getStallUs(long nowUs) {
        return Allowances.getStallAllowanceUs(Math.max(lagUs, nowUs - lastDueUs - TICK_US));
    }

    @SuppressWarnings("AnnotateFormatMethod") // The annotation is not a dependency.
    void reportViolation(Promise promise, String format, Object... arguments) {
        history.reportViolation(promise, "client " + avatarId + " " + format.formatted(arguments));
    }

    @SuppressWarnings("AnnotateFormatMethod") // The annotation is not a dependency.
    void reportMissedDeadline(DeadlineKind kind, long subjectId, long startUs, String format, Object... arguments) {
        long second = history.getTimeUs() / 1_000_000;
        if (second != missedDeadlineSecond) {
            missedDeadlineSecond = second;
            unmarkedCount = 0;
            lateUpdateCount = 0;
        }
        // Each kind has its own limit, since a fault exempts a late update but no missing mark.
        int missedCount = switch (kind) {
            case UNMARKED_STALENESS -> ++unmarkedCount;
            case SECOND_TIER_RATE -> ++lateUpdateCount;
            default -> 0;
        };
        if (missedCount <= MAX_MISSED_DEADLINES_PER_SECOND) {
            history.append(
                    new HistoryRecord.MissedDeadline(kind, avatarId, subjectId, startUs, format.formatted(arguments)));
        }
    }
}
