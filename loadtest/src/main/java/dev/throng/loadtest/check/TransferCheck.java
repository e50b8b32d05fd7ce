package dev.throng.loadtest.check;

import dev.throng.loadtest.history.HistoryRecord.ActionAnswered;
import dev.throng.loadtest.history.HistoryRecord.ActionSent;
import dev.throng.loadtest.history.HistoryRecord.OwnEvent;
import dev.throng.loadtest.history.Promise;
import dev.throng.protocol.game.Action;
import dev.throng.protocol.game.ActionStatus;
import dev.throng.protocol.game.EntityEvent;
import dev.throng.protocol.game.Trade;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * Matches each push, teleport and trade with its effects on other clients: an accepted one takes effect exactly once
 * (P5), a rejected one never (P2), and a group teleports whole (P6).
 */
final class TransferCheck implements Check {
    /** An answered action is judged when no effect can still be on its way. */
    private static final long SETTLING_US = 120_000_000;

    /** One action, or the effects that name it: clocks may order an effect before its cause. */
    private static final class Transfer {
        final List<OwnEvent> effects = new ArrayList<>(1);

        @Nullable
        Action action;

        @Nullable
        ActionStatus status;

        List<Avatar> travellers = List.of();
        long sentUs;
        long updatedUs;
        int acceptedCount;
        int unansweredAcceptCount;
        boolean reused;
    }

    private final Run run;
    private final Map<ActionKey, Transfer> transfers = new LinkedHashMap<>();

    TransferCheck(Run run) {
        this.run = run;
    }

    @Override
    public void onEntry(Entry entry) {
        switch (entry.record()) {
            case ActionSent sent -> onSent(sent, entry.timeUs());
            case ActionAnswered answer
            when answer.status() != ActionStatus.PENDING -> onAnswered(answer, entry.timeUs());
            case OwnEvent effect -> onEffect(effect, entry.timeUs());
            default -> {}
        }
    }

    @Override
    public void onSlot(Snapshot snapshot) {
        long settledUs = snapshot.getTimeUs() - SETTLING_US;
        if (snapshot.slot % 64 == 0 && !run.exemptions.isSuspended(new Interval(settledUs, snapshot.getTimeUs()))) {
            transfers.entrySet().removeIf(entry -> {
                boolean settled = entry.getValue().status != null && entry.getValue().updatedUs < settledUs;
                if (settled) {
                    judge(entry.getKey(), entry.getValue());
                }
                return settled;
            });
        }
    }

    @Override
    public void finish() {
        transfers.forEach(this::judge);
    }

    private void onSent(ActionSent sent, long timeUs) {
        var key = new ActionKey(sent.avatarId(), sent.sequence());
        switch (sent.action()) {
            case Action.Push _, Action.Teleport _, Action.OfferTrade _ -> {
                Transfer transfer = getTransfer(key, timeUs);
                // Sessions of one avatar share numbers, and only an answer shows whose action was applied.
                if (transfer.action == null) {
                    transfer.action = sent.action();
                    transfer.sentUs = timeUs;
                } else {
                    transfer.reused = transfer.status == null;
                }
            }
            case Action.AcceptTrade accept -> getOffer(accept, timeUs).unansweredAcceptCount++;
            default -> {}
        }
    }

    private void onAnswered(ActionAnswered answer, long timeUs) {
        switch (answer.action()) {
            case Action.Push _, Action.Teleport _, Action.OfferTrade _ -> {
                Transfer transfer = getTransfer(new ActionKey(answer.avatarId(), answer.sequence()), timeUs);
                transfer.action = answer.action();
                transfer.status = answer.status();
                transfer.reused = false;
            }
            case Action.AcceptTrade accept -> {
                Transfer offer = getOffer(accept, timeUs);
                offer.unansweredAcceptCount--;
                offer.acceptedCount += answer.status() == ActionStatus.OK ? 1 : 0;
            }
            default -> {}
        }
    }

    private Transfer getOffer(Action.AcceptTrade accept, long timeUs) {
        return getTransfer(new ActionKey(accept.offererId(), accept.offerSequence()), timeUs);
    }

    private void onEffect(OwnEvent effect, long timeUs) {
        ActionKey key = switch (effect.event()) {
            case EntityEvent.Pushed push -> new ActionKey(push.actorId(), push.actorSequence());
            case EntityEvent.Teleported teleport -> new ActionKey(teleport.actorId(), teleport.actorSequence());
            case EntityEvent.TradeOpened(Trade trade) -> new ActionKey(trade.offererId(), trade.offerSequence());
            case EntityEvent.TradeClosed closed -> new ActionKey(closed.offererId(), closed.offerSequence());
            default -> null;
        };
        if (key == null || run.avatars.find(key.avatarId()) == null) {
            return;
        }
        Transfer transfer = getTransfer(key, timeUs);
        transfer.effects.add(effect);
        if (transfer.action instanceof Action.Teleport teleport
                && teleport.withGroup()
                && effect.avatarId() == key.avatarId()) {
            transfer.travellers = GroupCheck.findStandingWith(run, run.avatars.get(key.avatarId()), timeUs);
        }
    }

    private Transfer getTransfer(ActionKey key, long timeUs) {
        Transfer transfer = transfers.computeIfAbsent(key, _ -> new Transfer());
        transfer.updatedUs = timeUs;
        return transfer;
    }

    private void judge(ActionKey key, Transfer transfer) {
        if (transfer.reused) {
            return;
        }
        if (transfer.action == null) {
            if (!transfer.effects.isEmpty()) {
                report(
                        Promise.P5,
                        transfer,
                        "%s names %s, which was never sent or took effect long ago"
                                .formatted(transfer.effects.getFirst(), key));
            }
            return;
        }
        var distinctEffects = new HashSet<List<Object>>();
        for (OwnEvent effect : transfer.effects) {
            if (!distinctEffects.add(List.of(effect.avatarId(), effect.event().getClass()))) {
                report(
                        Promise.P5,
                        transfer,
                        "%s took effect twice on avatar %d, again in version %d"
                                .formatted(key, effect.avatarId(), effect.version()));
            }
        }
        if (transfer.action instanceof Action.Targeted targeted
                && transfer.status == ActionStatus.NOT_FOUND
                && targeted.targetId() != key.avatarId()
                && sawAllVersions(targeted.targetId(), transfer)) {
            report(
                    Promise.P5,
                    transfer,
                    "%s, %s, was rejected as NOT_FOUND, but its target was online".formatted(key, targeted));
        }
        switch (transfer.action) {
            case Action.Push push -> judgePush(key, transfer, push);
            case Action.OfferTrade offer -> judgeTrade(key, transfer, offer);
            default -> judgeTeleport(key, transfer);
        }
    }

    private void judgePush(ActionKey key, Transfer transfer, Action.Push push) {
        run.countEvidence("pushes", 1);
        judgeOutcome(key, transfer, push.targetId());
        var expected = new EntityEvent.Pushed(key.avatarId(), key.sequence(), push.dx(), push.dy());
        for (OwnEvent effect : transfer.effects) {
            if (effect.avatarId() != push.targetId() || !effect.event().equals(expected)) {
                report(Promise.P5, transfer, "%s, %s, took effect as %s".formatted(key, push, effect));
            }
        }
    }

    private void judgeTeleport(ActionKey key, Transfer transfer) {
        run.countEvidence("teleports", 1);
        judgeOutcome(key, transfer, key.avatarId());
        for (Avatar member : transfer.travellers) {
            if (!sawAllVersions(member.id, transfer)) {
                continue;
            }
            run.countEvidence("groupTeleportMembers", 1);
            if (transfer.effects.stream().noneMatch(effect -> effect.avatarId() == member.id)) {
                report(
                        Promise.P6,
                        transfer,
                        "the group teleport of %s left out avatar %d, which stood with it".formatted(key, member.id));
            }
        }
    }

    private void judgeOutcome(ActionKey key, Transfer transfer, long targetId) {
        if (transfer.status == ActionStatus.OK) {
            if (transfer.effects.stream().noneMatch(effect -> effect.avatarId() == targetId)
                    && sawAllVersions(targetId, transfer)) {
                report(
                        Promise.P5,
                        transfer,
                        "%s, %s, was accepted, but had no effect on avatar %d"
                                .formatted(key, transfer.action, targetId));
            }
        } else if (transfer.status != null && !transfer.effects.isEmpty()) {
            report(
                    Promise.P2,
                    transfer,
                    "%s was rejected as %s, but took effect as %s"
                            .formatted(key, transfer.status, transfer.effects.getFirst()));
        }
    }

    private void judgeTrade(ActionKey key, Transfer transfer, Action.OfferTrade offer) {
        run.countEvidence("trades", 1);
        var outcomes = new TreeSet<Boolean>();
        if (transfer.status != null) {
            outcomes.add(transfer.status == ActionStatus.OK);
        }
        for (OwnEvent effect : transfer.effects) {
            if (effect.event() instanceof EntityEvent.TradeClosed closed) {
                outcomes.add(closed.status() == ActionStatus.OK);
            }
        }
        if (transfer.acceptedCount > 0
                || (transfer.unansweredAcceptCount == 0 && run.avatars.find(offer.targetId()) != null)) {
            outcomes.add(transfer.acceptedCount > 0);
        }
        if (outcomes.size() > 1 || transfer.acceptedCount > 1) {
            report(
                    Promise.P5,
                    transfer,
                    "the parties disagree on the trade in %s: its result is %s, but avatar %d accepted it %d times; events: %s"
                            .formatted(
                                    key, transfer.status, offer.targetId(), transfer.acceptedCount, transfer.effects));
        }
    }

    private boolean sawAllVersions(long avatarId, Transfer transfer) {
        Avatar avatar = run.avatars.find(avatarId);
        return avatar != null && avatar.sawAllVersions(transfer.sentUs - Run.SECOND_US / 2, transfer.updatedUs);
    }

    private void report(Promise promise, Transfer transfer, String message) {
        run.findings.reportSafety(promise, 1, transfer.updatedUs, message);
    }
}
