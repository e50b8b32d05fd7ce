package dev.throng.protocol.game;

import java.util.List;

/**
 * Everything that an avatar's own client may know, as of {@code version}.
 *
 * @param recentResults the newest final results, oldest first: {@link Limits#MAX_UNRESOLVED_ACTIONS}, and among them up to as
 *     many that arrived after their session had ended
 * @param roles those of the token and those that a command has set, sorted
 * @param blockedIds the avatars that this one has blocked, oldest first
 */
public record AvatarState(
        long avatarId,
        long version,
        long lastInputSequence,
        Position position,
        int heading,
        Roster roster,
        List<Long> itemIds,
        List<Trade> openTrades,
        List<EntityEvent.ActionResult> recentResults,
        byte[] customState,
        List<String> roles,
        List<Long> blockedIds,
        boolean muted) {
    /** Creates the state of an avatar without roles, blocks or a mute. */
    public AvatarState(
            long avatarId,
            long version,
            long lastInputSequence,
            Position position,
            int heading,
            Roster roster,
            List<Long> itemIds,
            List<Trade> openTrades,
            List<EntityEvent.ActionResult> recentResults,
            byte[] customState) {
        this(
                avatarId,
                version,
                lastInputSequence,
                position,
                heading,
                roster,
                itemIds,
                openTrades,
                recentResults,
                customState,
                List.of(),
                List.of(),
                false);
    }

    public AvatarState {
        openTrades = openTrades.stream().map(Trade::toSafeIntegers).toList();
    }
}
