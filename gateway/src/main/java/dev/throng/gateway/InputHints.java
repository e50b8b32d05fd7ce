package dev.throng.gateway;

import static dev.throng.gateway.GatewayTiming.DIRECTORY_FILL_NS;

import dev.throng.gateway.view.ClientView;
import dev.throng.protocol.game.Action;
import dev.throng.protocol.game.Ids;
import dev.throng.protocol.game.Position;
import dev.throng.protocol.node.InputRecords;
import dev.throng.protocol.node.ShardIds;
import org.jspecify.annotations.Nullable;

/** Derives the hint that accompanies an action to its region: where its target is, or that a teleport joins the avatar's group. */
final class InputHints {
    /** A teleport to within the first tier's range of a group member counts as joining it. */
    private static final int STRAGGLER_DISTANCE = 10_000;

    private InputHints() {}

    static int findHint(SessionContext context, @Nullable ClientView view, Action action) {
        return switch (action) {
            case Action.Targeted targeted -> findRegionHint(context, targeted.targetId());
            case Action.Teleport(Position destination, boolean _)
            when view != null && view.isNearGroupMember(destination.x(), destination.y(), STRAGGLER_DISTANCE) ->
                InputRecords.STRAGGLER_HINT;
            default -> 0;
        };
    }

    /** A ground object that the mirror lacks, as just after a resume, is found from the region that created it. */
    private static int findRegionHint(SessionContext context, long entityId) {
        int regionId = context.views().findRegionId(entityId);
        int creatorId = Ids.getAllocatingRegionId(entityId);
        if (regionId != 0 || ShardIds.isHome(creatorId)) {
            return regionId;
        }
        if (context.shared().shardIds.contains(creatorId)) {
            return creatorId;
        }
        return !context.shared().directoryComplete
                        && context.runningClock().nanoTime() - context.startNs() < DIRECTORY_FILL_NS
                ? InputRelay.HINT_NOT_READY
                : 0;
    }
}
