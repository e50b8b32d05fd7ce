package dev.throng.world.migration;

import dev.throng.world.home.HashedTable;
import java.util.ArrayList;
import java.util.List;

/** The admissions and refusals of groups in formats 2 to 5. */
final class LegacyGroupVerdicts {
    record RefusedLogin(long avatarId, long sessionId) {}

    record Verdict(long groupId, List<RefusedLogin> refusedLogins) {
        boolean isAdmission() {
            return refusedLogins.isEmpty();
        }
    }

    private final HashedTable<Verdict> verdicts = HashedTable.of(Verdict.class, Verdict::groupId);

    boolean isAdmitted(long groupId) {
        Verdict verdict = verdicts.get(groupId);
        return verdict != null && verdict.isAdmission();
    }

    HashedTable<?> getTable() {
        return verdicts;
    }

    void admit(long groupId) {
        verdicts.put(new Verdict(groupId, List.of()));
    }

    void refuse(LegacyCommand.RefuseGroup refusal, boolean unadmitted) {
        Verdict known = verdicts.get(refusal.groupId());
        if (known != null && known.isAdmission() && !unadmitted) {
            return;
        }
        List<RefusedLogin> logins =
                new ArrayList<>(known == null || refusal.newDecision() ? List.of() : known.refusedLogins);
        logins.removeIf(login -> login.avatarId == refusal.avatarId());
        logins.add(new RefusedLogin(refusal.avatarId(), refusal.sessionId()));
        verdicts.put(new Verdict(refusal.groupId(), List.copyOf(logins)));
    }

    void forget(long groupId) {
        verdicts.remove(groupId);
    }
}
