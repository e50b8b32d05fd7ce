package dev.throng.world.admin;

import dev.throng.protocol.game.Position;
import java.util.List;

/**
 * The answer to an {@link AvatarCall}.
 *
 * @param commandCount the commands that the avatar has ever applied
 * @param avatars the avatar after the call, or none if it does not exist
 */
public record AvatarReport(CommandStatus status, long commandCount, List<Description> avatars) {
    public static final AvatarReport NOT_FOUND = new AvatarReport(CommandStatus.UNKNOWN, 0, List.of());

    public static final int MAX_LISTED_ITEM_COUNT = 1_024;

    /**
     * An avatar as the admin API shows it.
     *
     * @param position where it stands, or last stood
     * @param roles all of its roles, {@code commandRoles} among them
     * @param itemIds the first {@link #MAX_LISTED_ITEM_COUNT} of its {@code itemCount} items
     * @param feedOrder at least the order of the move that brought each of those items, and less than that of its next move
     */
    public record Description(
            long avatarId,
            boolean online,
            Position position,
            long groupId,
            List<String> roles,
            List<String> commandRoles,
            boolean muted,
            boolean banned,
            String banReason,
            boolean erased,
            int itemCount,
            List<Long> itemIds,
            long feedOrder) {}
}
