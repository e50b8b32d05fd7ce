package dev.throng.loadtest.check;

import dev.throng.loadtest.check.Avatar.Login;
import dev.throng.loadtest.history.HistoryRecord;
import dev.throng.loadtest.history.Promise;
import dev.throng.protocol.game.AvatarState;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Reports the bots' own findings, and compares each login with the avatar's earlier sessions (P1, P2). */
final class OwnershipCheck implements Check {

    private final Run run;

    /** By avatar: the final state of each ended session, and the state of the latest login. */
    private final Map<Long, List<LoginState>> endedSessions = new HashMap<>();

    private final Map<Long, LoginState> lastLogins = new HashMap<>();

    private record LoginState(Login login, long version, long lastInputSequence) {}

    OwnershipCheck(Run run) {
        this.run = run;
    }

    @Override
    public void onEntry(Entry entry) {
        switch (entry.record()) {
            case HistoryRecord.Violation violation ->
                run.findings.reportSafety(violation.promise(), violation.count(), entry.timeUs(), violation.message());
            case HistoryRecord.LoggedIn loggedIn ->
                onLoggedIn(run.avatars.getLogin(entry, loggedIn.sessionId()), loggedIn.state());
            case HistoryRecord.SessionEnded ended ->
                onSessionEnded(run.avatars.getLogin(entry, ended.sessionId()), ended);
            default -> {}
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
