package dev.throng.loadtest.check;

import dev.throng.loadtest.history.HistoryRecord.ActionAnswered;
import dev.throng.loadtest.history.HistoryRecord.ActionSent;
import dev.throng.loadtest.history.HistoryRecord.OwnEvent;
import dev.throng.loadtest.history.Promise;
import dev.throng.protocol.game.Action;
import dev.throng.protocol.game.ActionStatus;
import dev.throng.protocol.game.EntityEvent;
import dev.throng.protocol.game.Limits;
import dev.throng.protocol.game.Trade;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Times the results of pushes, pickups, drops and trade steps, and their effects on the other party (P5). */
final class ActionDeadlineCheck implements Check {
    /** An action involves two owners, and each may delay it by 500 ms. */
    private static final long MAX_WAIT_US = 2 * LatencyCheck.MAX_INPUT_DELAY_US;

    /** A step that is still incomplete after this long counts with the time that it has waited. */
    private static final long RETAINED_US = 60_000_000;

    private enum Stage {
        RESULT,
        EFFECT,
        /** The offerer's sight of an acceptance. Its key is that of the offer. */
        ACCEPTANCE
    }

    private record Step(ActionKey key, Stage stage) {}

    /** {@code target} is null for an object, and for an avatar that is no bot's. */
    private record Request(Avatar actor, @Nullable Avatar target, Action action, long dueUs) {}

    private final Run run;
    private final LatencyCheck latency;
    private final Map<Step, Request> incompleteSteps = new LinkedHashMap<>();
    private long latestUs;

    ActionDeadlineCheck(Run run, LatencyCheck latency) {
        this.run = run;
        this.latency = latency;
    }

    @Override
    public void onEntry(Entry entry) {
        latestUs = entry.timeUs();
        switch (entry.record()) {
            case ActionSent sent
            when !(sent.action() instanceof Action.Teleport) -> onSent(sent, entry.toRunTimeUs(sent.dueUs()));
            case ActionAnswered answer when answer.status() != ActionStatus.PENDING -> onAnswered(answer);
            case OwnEvent(long _, long _, EntityEvent.Pushed push) ->
                completeStep(new Step(new ActionKey(push.actorId(), push.actorSequence()), Stage.EFFECT));
            case OwnEvent(long avatarId, long _, EntityEvent.TradeOpened(Trade trade))
            when avatarId == trade.receiverId() ->
                completeStep(new Step(new ActionKey(trade.offererId(), trade.offerSequence()), Stage.EFFECT));
            case OwnEvent(long avatarId, long _, EntityEvent.TradeClosed closed)
            when avatarId == closed.offererId() ->
                completeStep(new Step(new ActionKey(avatarId, closed.offerSequence()), Stage.ACCEPTANCE));
            default -> {}
        }
    }

    @Override
    public void onSlot(Snapshot snapshot) {
        if (snapshot.isStartOfSecond()) {
            judgeIncompleteSteps(snapshot.getTimeUs() - RETAINED_US);
        }
    }

    @Override
    public void finish() {
        judgeIncompleteSteps(Long.MAX_VALUE);
    }

    /** An effect is timed only within one process: between two, the aligned clocks may order it before its cause. */
    private void onSent(ActionSent sent, long dueUs) {
        var key = new ActionKey(sent.avatarId(), sent.sequence());
        Avatar target = switch (sent.action()) {
            case Action.AcceptTrade accept -> run.avatars.find(accept.offererId());
            case Action.Targeted targeted -> run.avatars.find(targeted.targetId());
            default -> null;
        };
        var request = new Request(run.avatars.get(sent.avatarId()), target, sent.action(), dueUs);
        incompleteSteps.put(new Step(key, Stage.RESULT), request);
        if (target != null && target.historyIndex == request.actor.historyIndex) {
            incompleteSteps.put(getEffectStep(key, sent.action()), request);
        }
    }

    private void onAnswered(ActionAnswered answer) {
        var key = new ActionKey(answer.avatarId(), answer.sequence());
        completeStep(new Step(key, Stage.RESULT));
        boolean expiredOffer = answer.action() instanceof Action.OfferTrade && answer.status() == ActionStatus.EXPIRED;
        if (answer.status() != ActionStatus.OK && !expiredOffer) {
            incompleteSteps.remove(getEffectStep(key, answer.action()));
        }
    }

    private static Step getEffectStep(ActionKey key, Action action) {
        return action instanceof Action.AcceptTrade accept
                ? new Step(new ActionKey(accept.offererId(), accept.offerSequence()), Stage.ACCEPTANCE)
                : new Step(key, Stage.EFFECT);
    }

    private static Avatar getObserver(Step step, Request request) {
        return (step.stage == Stage.RESULT || request.target == null) ? request.actor : request.target;
    }

    private void completeStep(Step step) {
        Request request = incompleteSteps.remove(step);
        if (request != null) {
            judgeStep(step, request, new Interval(request.dueUs, latestUs));
        }
    }

    /** A client waits until its session ends, and a reset may have replaced the version with the effect. */
    private void judgeIncompleteSteps(long dueBeforeUs) {
        incompleteSteps.entrySet().removeIf(entry -> {
            Request request = entry.getValue();
            if (request.dueUs >= dueBeforeUs) {
                return false;
            }
            Avatar observer = getObserver(entry.getKey(), request);
            long offlineUs =
                    Math.min(request.actor.findSessionEndUs(request.dueUs), observer.findSessionEndUs(request.dueUs));
            long resetUs =
                    entry.getKey().stage == Stage.RESULT ? Avatar.NEVER : observer.findVersionLossUs(request.dueUs);
            var wait = new Interval(request.dueUs, Math.min(latestUs, Math.min(offlineUs, resetUs)));
            if (wait.getDurationUs() > MAX_WAIT_US) {
                judgeStep(entry.getKey(), request, wait);
            }
            return true;
        });
    }

    private void judgeStep(Step step, Request request, Interval wait) {
        Avatar observer = getObserver(step, request);
        run.countEvidence("actionSteps", 1);
        if (step.stage != Stage.RESULT && !(request.action instanceof Action.Push)) {
            latency.recordTradeStep(observer, request.actor, wait);
        }
        boolean awaitsPlayer = step.stage == Stage.RESULT && request.action instanceof Action.OfferTrade;
        long limitUs = MAX_WAIT_US + (awaitsPlayer ? Limits.TRADE_TIMEOUT_MS * 1000L : 0) + run.getRoundTripUs();
        if (wait.getDurationUs() > limitUs && isOverdue(request, observer, wait, limitUs)) {
            run.findings.reportTiming(
                    Promise.P5,
                    request.dueUs,
                    "avatar %d waited %d ms for the %s of %s by avatar %d; the limit is %d ms",
                    observer.id,
                    wait.getDurationUs() / 1000,
                    step.stage == Stage.RESULT ? "result" : "effect",
                    request.action,
                    request.actor.id,
                    limitUs / 1000);
        }
    }

    private boolean isOverdue(Request request, Avatar observer, Interval wait, long limitUs) {
        if (request.action instanceof Action.Pickup || request.action instanceof Action.Drop) {
            return run.exemptions.isPlacementOverdue(wait, limitUs, request.actor, null);
        }
        return (request.target != null && request.target.wasOnline(wait.startUs(), wait.endUs()))
                ? run.exemptions.isActionOverdue(wait, limitUs, request.actor, request.target, observer)
                : run.exemptions.isRequestOverdue(wait, limitUs, request.actor);
    }
}
