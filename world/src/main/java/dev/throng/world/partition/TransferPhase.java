package dev.throng.world.partition;

import java.util.Set;

/** The phases of a {@link Transfer}, as its source sees them. Only the two commits change who owns a leaf. */
enum TransferPhase {
    /** The target node has been asked to set capacity aside. */
    OFFERED,
    /** It has agreed, and the command waits for its commit in the source's log. */
    PROPOSED,
    /** The command has committed, so the leaves are in the channel with their next epoch. Nothing reverses that. */
    RELEASED,
    /** The target has committed and advertised the leaves. */
    INSTALLED,
    /** The offer was declined or timed out, or the epoch fenced the command. The source keeps the leaves. */
    ABORTED,
    /** The source's leader changed after the proposal. The log decides the outcome, and the next leader plans from it. */
    SUPERSEDED;

    Set<TransferPhase> getSuccessors() {
        return switch (this) {
            case OFFERED -> Set.of(PROPOSED, ABORTED);
            case PROPOSED -> Set.of(RELEASED, ABORTED, SUPERSEDED);
            case RELEASED -> Set.of(INSTALLED);
            case INSTALLED, ABORTED, SUPERSEDED -> Set.of();
        };
    }

    TransferPhase transitionTo(TransferPhase next) {
        if (!getSuccessors().contains(next)) {
            throw new IllegalStateException("a transfer in phase=%s cannot enter phase=%s".formatted(this, next));
        }
        return next;
    }
}
