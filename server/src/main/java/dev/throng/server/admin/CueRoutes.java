package dev.throng.server.admin;

import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.throng.protocol.game.Ids;
import dev.throng.protocol.game.Limits;
import dev.throng.protocol.settings.Cue;
import dev.throng.protocol.settings.VersionedSettings;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** Lists, schedules and cancels cues. They travel with the settings, and change by the same compare-and-set. */
final class CueRoutes {
    static final String PATH = "/api/cues";

    private static final int MAX_ATTEMPT_COUNT = 2 * Cue.MAX_COUNT;
    private static final int MIN_DURATION_MS = 1_000;
    private static final int MAX_DURATION_MS = (int) TimeUnit.DAYS.toMillis(1);

    /** The cue starts {@code delayMs} after {@code baseTimeMs}, or after its acceptance if that is 0. */
    record Request(
            String requestId,
            String name,
            String text,
            int minX,
            int minY,
            int maxX,
            int maxY,
            long baseTimeMs,
            int delayMs,
            int durationMs) {
        Request {

            Limits.requireRange("baseTimeMs", baseTimeMs, 0, Ids.MAX_ID / 2);
            Limits.requireRange("delayMs", delayMs, 0, MAX_DURATION_MS);
            Limits.requireRange("durationMs", durationMs, MIN_DURATION_MS, MAX_DURATION_MS);
        }

        Cue createCue(long nowMs) {
            long id = RequestIds.computeKey(requestId) & Ids.MAX_ID;
            long startTimeMs = (baseTimeMs == 0 ? nowMs : baseTimeMs) + delayMs;
            return new Cue(id, name, text, minX, minY, maxX, maxY, nowMs, startTimeMs, startTimeMs + durationMs);
        }
    }

    record Listing(long clusterTimeMs, List<Cue> cues) {}

    private static final ObjectNode DEFAULTS = StrictJson.MAPPER
            .<ObjectNode>valueToTree(
                    new Request("-", "announcement", "", 0, 0, Limits.WORLD_SIZE, Limits.WORLD_SIZE, 0, 3_000, 10_000))
            .without("requestId");

    private final NodeControl node;
    private final WaitingRequests waiting;

    CueRoutes(NodeControl node, WaitingRequests waiting) {
        this.node = node;
        this.waiting = waiting;
    }

    Map<String, AdminServer.Route> createRoutes() {
        AdminServer.IdRoute cancel = (cueId, _) -> Response.ofJson(waiting.waitForWorld(() -> cancelCue(cueId)));
        return Map.of(
                "GET " + PATH,
                _ -> Response.ofJson(waiting.waitForWorld(this::listCues)),
                "POST " + PATH,
                this::addCue,
                "POST " + PATH + "/ID/cancel",
                cancel);
    }

    private Listing listCues() {
        List<Cue> cues = node.readSettings().cues();
        long nowMs = node.readClusterTimeMs();
        return new Listing(
                nowMs, cues.stream().filter(cue -> !cue.hasEnded(nowMs)).toList());
    }

    private Response addCue(byte[] body) throws IOException {
        Request request =
                StrictJson.bindRecord(DEFAULTS.deepCopy().setAll(StrictJson.parseObject(body)), Request.class);
        long cueId = request.createCue(0).id();
        return Response.ofJson(waiting.waitForWorld(() -> changeCues(cueId, cues -> addCue(cues, request))));
    }

    private List<Cue> addCue(List<Cue> cues, Request request) {
        long nowMs = node.readClusterTimeMs();
        Cue cue = request.createCue(nowMs);
        Cue first = findCue(cues, cue.id());
        if (first != null) {
            if (!request.createCue(first.issueTimeMs())
                    .withEndBy(first.endTimeMs())
                    .equals(first)) {
                throw new IllegalArgumentException("requestId=%s belongs to another cue".formatted(request.requestId));
            }
            return cues;
        }
        Limits.requireRange(
                "baseTimeMs+delayMs", cue.startTimeMs(), nowMs - request.durationMs + 1, nowMs + MAX_DURATION_MS);
        List<Cue> newCues = new ArrayList<>(cues);
        if (cues.size() == Cue.MAX_COUNT) {
            newCues.remove(cues.stream()
                    .filter(other -> other.hasEnded(nowMs))
                    .findFirst()
                    .orElseThrow(() -> new ApiException(
                            ApiException.CONFLICT,
                            "maxCueCount=%d cues have not ended; cancel one".formatted(Cue.MAX_COUNT))));
        }
        newCues.add(cue);
        return newCues;
    }

    private Cue cancelCue(long cueId) {
        long nowMs = node.readClusterTimeMs();
        return changeCues(
                cueId,
                cues -> cues.stream()
                        .map(cue -> cue.id() == cueId ? cue.withEndBy(nowMs) : cue)
                        .toList());
    }

    /** Commits {@code change} until it has no further effect, and returns the cue with {@code cueId}. */
    private Cue changeCues(long cueId, UnaryOperator<List<Cue>> change) {
        VersionedSettings current = node.readSettings();
        for (int attemptIndex = 0; attemptIndex < MAX_ATTEMPT_COUNT; attemptIndex++) {
            List<Cue> changed = change.apply(current.cues());
            if (changed.equals(current.cues())) {
                Cue cue = findCue(changed, cueId);
                if (cue == null) {
                    throw new ApiException(
                            ApiException.NOT_FOUND, "cueId=%d is unknown, or ended over a minute ago".formatted(cueId));
                }
                return cue;
            }
            current = node.proposeSettings(current.createWithCues(cueId, changed));
        }
        throw new ApiException(
                ApiException.UNAVAILABLE, "the settings get too many changes at once; repeat the request");
    }

    private static @Nullable Cue findCue(List<Cue> cues, long cueId) {
        return cues.stream().filter(cue -> cue.id() == cueId).findFirst().orElse(null);
    }
}
