package dev.throng.world.entity;

import dev.throng.protocol.game.ActionStatus;
import dev.throng.rules.GameRules;
import dev.throng.world.admin.ObjectReport;
import java.util.List;
import java.util.function.BiConsumer;

/** Answers the messages for shared objects, in a region or in a home shard. */
public final class ObjectReplies {
    private final MessageSender sender;
    private BiConsumer<EntityMessage.ObjectCall, ObjectReport> reportListener = (_, _) -> {};

    public ObjectReplies(MessageSender sender) {
        this.sender = sender;
    }

    /** Sets the listener that gets the answer to each operator's call, on every replica. */
    public void setReportListener(BiConsumer<EntityMessage.ObjectCall, ObjectReport> listener) {
        reportListener = listener;
    }

    /** Answers for an object that never existed, or was {@code removed}. */
    public void rejectMessage(EntityMessage.ForObject message, int replyHint, boolean removed) {
        switch (message) {
            case EntityMessage.UseObject(GameRules.Use use, int _) -> rejectUse(use, replyHint, ActionStatus.NOT_FOUND);
            case EntityMessage.GrantOffer offer -> sender.sendGrantOutcome(offer.itemId(), false);
            case EntityMessage.ObjectCall call ->
                sendReport(
                        call,
                        new ObjectReport(
                                removed ? ObjectReport.Status.REMOVED : ObjectReport.Status.NOT_FOUND, List.of()));
            case EntityMessage.TimerExpired _ -> {}
        }
    }

    void rejectUse(GameRules.Use use, int replyHint, ActionStatus status) {
        sender.sendToEntity(
                use.avatarId(),
                replyHint,
                new EntityMessage.UseResult(
                        use.sequence(), status, use.itemId() == 0 ? List.of() : List.of(use.itemId())));
    }

    void sendReport(EntityMessage.ObjectCall call, ObjectReport report) {
        reportListener.accept(call, report);
    }
}
