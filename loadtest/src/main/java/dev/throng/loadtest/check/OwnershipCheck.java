package dev.throng.loadtest.check;

import dev.throng.loadtest.check.Avatar.Login;
import dev.throng.loadtest.history.HistoryRecord;
import dev.throng.loadtest.history.HistoryRecord.VersionSeen;
import dev.throng.loadtest.history.Promise;
import dev.throng.loadtest.history.VersionColumns;
import dev.throng.protocol.game.AvatarState;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.agrona.collections.Long2LongHashMap;

/** Compares versions between processes (P1), and each login with the avatar's earlier sessions (P1, P2). */
final class OwnershipCheck implements Check {
    /** Sightings are kept for one to two periods, which is longer than any client may lag. */
    private static final long PERIOD_SLOTS = 15 * HistoryRecord.Activity.SLOTS_PER_SECOND;

    private static final long ABSENT = -1;

    private final Run run;
    /** The owner and digest of each version's first sighting, by {@link #toKey}. */
    private Long2LongHashMap recentSightings = new Long2LongHashMap(ABSENT);

    private Long2LongHashMap olderSightings = new Long2LongHashMap(ABSENT);
    private long comparisonCount;

    /** By avatar: the final state of each ended session, and the state of the latest login. */
    private final Map<Long, List<LoginState>> endedSessions = new HashMap<>();

    private final Map<Long, LoginState> lastLogins = new HashMap<>();

    private record LoginState(Login login, long version, long lastInputSequence) {}

    OwnershipCheck(Run run) {
        this.run = run;
    }

    static long toKey(VersionSeen seen) {
        return seen.entityId() * 0x9E3779B97F4A7C15L + seen.version();
    }

    @Override
    public void onEntry(Entry entry) {
        switch (entry.record()) {
            case VersionSeen seen -> compareSighting(toKey(seen), seen, entry.timeUs());
            // Their digests are shorter, so they have keys of their own.
            case HistoryRecord.VersionBatch batch ->
                VersionColumns.decodeBatch(batch, seen -> compareSighting(~toKey(seen), seen, entry.timeUs()));
            case HistoryRecord.Violation violation ->
                run.findings.reportSafety(violation.promise(), violation.count(), entry.timeUs(), violation.message());
            case HistoryRecord.LoggedIn loggedIn ->
                onLoggedIn(run.avatars.getLogin(entry, loggedIn.sessionId()), loggedIn.state());
            case HistoryRecord.SessionEnded ended ->
                onSessionEnded(run.avatars.getLogin(entry, ended.sessionId()), ended);
            default -> {}
        }
    }

    @Override
    public void onSlot(Snapshot snapshot) {
        if (snapshot.slot % PERIOD_SLOTS == 0) {
            Long2LongHashMap expired = olderSightings;
            expired.clear();
            olderSightings = recentSightings;
            recentSightings = expired;
        }
    }

    @Override
    public void finish() {
        if (comparisonCount > 0) {
            run.countEvidence("versionsComparedBetweenProcesses", comparisonCount);
        }
    }

    private void compareSighting(long key, VersionSeen seen, long timeUs) {
        long value = (long) seen.ownerNodeId() << Integer.SIZE | Integer.toUnsignedLong(seen.digest());
        long first = recentSightings.get(key);
        first = first == ABSENT ? olderSightings.get(key) : first;
        if (first == ABSENT) {
            recentSightings.put(key, value);
            return;
        }
        comparisonCount++;
        if (first != value) {
            run.findings.reportSafety(
                    Promise.P1,
                    timeUs,
                    "two bot processes saw different owners or values of entity %d version %d, from nodes %d and %d",
                    seen.entityId(),
                    seen.version(),
                    first >> Integer.SIZE,
                    seen.ownerNodeId());
        }
    }

    private void onLoggedIn(Login login, AvatarState state) {
        lastLogins.put(login.avatar.id, new LoginState(login, state.version(), state.lastInputSequence()));
        // Of two logins that overlap in time, either may have been applied first.
        LoginState previous = endedSessions.getOrDefault(login.avatar.id, List.of()).stream()
                .filter(ended -> ended.login.loggedInUs <= login.dueUs)
                .filter(ended ->
                        state.version() < ended.version() || state.lastInputSequence() < ended.lastInputSequence())
                .findFirst()
                .orElse(null);
        if (previous != null) {
            run.findings.reportSafety(
                    Promise.P2,
                    login.loggedInUs,
                    "avatar %d logged in at version %d with input %d, but an earlier session saw version %d with input %d",
                    login.avatar.id,
                    state.version(),
                    state.lastInputSequence(),
                    previous.version(),
                    previous.lastInputSequence());
        }
    }

    private void onSessionEnded(Login login, HistoryRecord.SessionEnded ended) {
        if (login.loggedInUs == Avatar.NEVER) {
            return;
        }
        endedSessions
                .computeIfAbsent(login.avatar.id, _ -> new ArrayList<>())
                .add(new LoginState(login, ended.version(), ended.acknowledgedSequence()));
        LoginState newer = lastLogins.get(login.avatar.id);
        if (newer != null
                && newer.login.dueUs > login.loggedInUs
                && ended.acknowledgedSequence() > newer.lastInputSequence) {
            run.findings.reportSafety(
                    Promise.P1,
                    login.endedUs,
                    "two sessions controlled avatar %d: the older had input %d acknowledged, and the newer began after"
                            + " input %d at version %d",
                    login.avatar.id,
                    ended.acknowledgedSequence(),
                    newer.lastInputSequence,
                    newer.version);
        }
    }
}
