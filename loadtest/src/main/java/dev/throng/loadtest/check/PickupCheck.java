package dev.throng.loadtest.check;

import dev.throng.loadtest.history.HistoryRecord.ActionAnswered;
import dev.throng.loadtest.history.HistoryRecord.ActionSent;
import dev.throng.loadtest.history.Promise;
import dev.throng.protocol.game.Action;
import dev.throng.protocol.game.ActionStatus;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/** Checks that a pickup is {@code NOT_FOUND} only if another pickup can have taken the object before (P5). */
final class PickupCheck implements Check {
    /** Covers the error of the processes' aligned clocks. */
    private static final long CLOCK_TOLERANCE_US = 100_000;

    private record Miss(ActionKey key, long timeUs) {}

    private final Run run;
    /** By object, when each pickup was sent that has not been rejected. */
    private final Map<Long, Map<ActionKey, Long>> claimsUs = new HashMap<>();
    /** By object, the first pickup that did not find it. */
    private final Map<Long, Miss> misses = new TreeMap<>();

    private final Set<Long> takenObjectIds = new HashSet<>();

    PickupCheck(Run run) {
        this.run = run;
    }

    @Override
    public void onEntry(Entry entry) {
        switch (entry.record()) {
            case ActionSent sent
            when sent.action() instanceof Action.Pickup pickup ->
                getClaims(pickup.targetId())
                        .putIfAbsent(new ActionKey(sent.avatarId(), sent.sequence()), entry.timeUs());
            case ActionAnswered(long _, long _, Action.Pickup pickup, ActionStatus status)
            when status == ActionStatus.OK -> takenObjectIds.add(pickup.targetId());
            case ActionAnswered answer
            when answer.action() instanceof Action.Pickup pickup -> {
                var key = new ActionKey(answer.avatarId(), answer.sequence());
                Long sentUs = getClaims(pickup.targetId()).remove(key);
                GroundObjects.GroundObject object = run.objects.find(pickup.targetId());
                if (answer.status() == ActionStatus.NOT_FOUND
                        && sentUs != null
                        && object != null
                        && object.seenUs <= sentUs) {
                    misses.putIfAbsent(pickup.targetId(), new Miss(key, entry.timeUs()));
                }
            }
            default -> {}
        }
    }

    @Override
    public void finish() {
        run.countEvidence("objectsNotFound", misses.size());
        misses.forEach((objectId, miss) -> {
            // Only a later pickup proves that the object was there: otherwise a player who is no bot may have taken it.
            if (takenObjectIds.contains(objectId)
                    && getClaims(objectId).values().stream()
                            .allMatch(sentUs -> sentUs > miss.timeUs + CLOCK_TOLERANCE_US)) {
                run.findings.reportSafety(
                        Promise.P5,
                        miss.timeUs,
                        "%s, a pickup of object %d, was rejected as NOT_FOUND before anybody took it",
                        miss.key,
                        objectId);
            }
        });
    }

    private Map<ActionKey, Long> getClaims(long objectId) {
        return claimsUs.computeIfAbsent(objectId, _ -> new HashMap<>());
    }
}
