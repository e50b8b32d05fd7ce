package dev.throng.world.home;

import dev.throng.protocol.codec.ByteReader;
import dev.throng.protocol.codec.ByteWriter;
import dev.throng.protocol.codec.RecordCodec;
import dev.throng.world.shard.Command;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The recent admissions and refusals of groups. They are replicated, so that members whose logins a fault has separated
 * get the same answer from any leader.
 */
final class GroupVerdicts {
    record RefusedLogin(long avatarId, long sessionId) {}

    /** A refusal lists the logins that it has answered; an admission lists none. */
    record Verdict(long groupId, List<RefusedLogin> refusedLogins) {
        boolean isAdmission() {
            return refusedLogins.isEmpty();
        }

        /** Returns the session of {@code avatarId} that was refused, or 0. */
        long findRefusedSessionId(long avatarId) {
            return refusedLogins.stream()
                    .filter(login -> login.avatarId == avatarId)
                    .mapToLong(RefusedLogin::sessionId)
                    .findFirst()
                    .orElse(0);
        }
    }

    private static final RecordCodec<Verdict> CODEC = RecordCodec.of(Verdict.class);

    private final Map<Long, Verdict> verdicts = new LinkedHashMap<>();

    @Nullable
    Verdict find(long groupId) {
        return verdicts.get(groupId);
    }

    Set<Long> getGroupIds() {
        return Collections.unmodifiableSet(verdicts.keySet());
    }

    void admit(long groupId) {
        verdicts.put(groupId, new Verdict(groupId, List.of()));
    }

    void refuse(Command.RefuseGroup refusal) {
        Verdict known = verdicts.get(refusal.groupId());
        if (known != null && known.isAdmission()) {
            return;
        }
        List<RefusedLogin> logins =
                new ArrayList<>(known == null || refusal.newDecision() ? List.of() : known.refusedLogins);
        logins.removeIf(login -> login.avatarId == refusal.avatarId());
        logins.add(new RefusedLogin(refusal.avatarId(), refusal.sessionId()));
        verdicts.put(refusal.groupId(), new Verdict(refusal.groupId(), List.copyOf(logins)));
    }

    void forget(long groupId) {
        verdicts.remove(groupId);
    }

    void write(ByteWriter writer) {
        writer.writeVarint(verdicts.size());
        verdicts.values().forEach(verdict -> CODEC.write(writer, verdict));
    }

    void read(ByteReader reader) {
        verdicts.clear();
        for (int remaining = reader.readLength(); remaining > 0; remaining--) {
            Verdict verdict = CODEC.read(reader);
            verdicts.put(verdict.groupId, verdict);
        }
    }
}
