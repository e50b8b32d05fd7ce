package dev.throng.world.entity;

import static dev.throng.world.entity.EntityRow.FLAGS;
import static dev.throng.world.entity.EntityRow.ROLE_MASK_SHIFT;
import static dev.throng.world.entity.EntityRow.ROLE_MASK_VALID_FLAG;

import dev.throng.protocol.access.AccessMap;
import dev.throng.protocol.access.ActionKind;
import dev.throng.protocol.game.Action;
import dev.throng.protocol.game.ActionStatus;
import dev.throng.protocol.game.Limits;
import dev.throng.protocol.game.Position;
import dev.throng.protocol.settings.Settings;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Binds a shard's avatars to its settings: access areas, protection from pushes, and the rate of chat. */
public final class AccessControl {
    private static final int MINUTE_MS = (int) TimeUnit.MINUTES.toMillis(1);

    private Settings settings = Settings.DEFAULT;
    private AccessMap map = AccessMap.EMPTY;

    /** A region must then call {@link #invalidateRoleMask} for each of its avatars. */
    public void setSettings(Settings newSettings) {
        if (!newSettings.accessAreas().equals(settings.accessAreas())) {
            map = new AccessMap(newSettings.accessAreas());
        }
        settings = newSettings;
    }

    public static void invalidateRoleMask(EntityRow avatar) {
        avatar.setFlags(-ROLE_MASK_VALID_FLAG, false);
    }

    public boolean hasAreas() {
        return !map.isEmpty();
    }

    /** Applies a step or a push. */
    void moveAvatar(EntityRow avatar, int dx, int dy, int dz) {
        if (map.isEmpty()) {
            avatar.move(dx, dy, dz);
        } else {
            avatar.moveTo(map.constrainMove(avatar.x(), avatar.y(), avatar.z(), dx, dy, dz, getRoleMask(avatar)));
        }
    }

    /** Returns OK if {@code actor} may do {@code action} where it stands, and then counts a chat against its rate. */
    ActionStatus admitAction(Avatar actor, Action action) {
        ActionKind kind = ActionKind.findKind(action);
        if (kind != null && !map.isAllowed(actor.x(), actor.y(), getRoleMask(actor), kind)) {
            return ActionStatus.FORBIDDEN;
        }
        return action instanceof Action.Chat ? admitChat(actor) : ActionStatus.OK;
    }

    public static void advanceTime(EntityRow avatar, int elapsedMs) {
        int debtMs = avatar.getInt(EntityRow.CHAT_DEBT_MS);
        if (debtMs > 0) {
            avatar.setInt(EntityRow.CHAT_DEBT_MS, Math.max(0, debtMs - elapsedMs));
            // The debt is stored with the fields outside the row.
            avatar.setFlags(EntityRow.DETAILS_HASHED_FLAG, false);
        }
    }

    boolean canBePushed(Avatar target) {
        return Collections.disjoint(settings.unpushableRoles(), target.listRoles())
                && !map.isProtectedFromPushes(target.x(), target.y());
    }

    /** Returns where {@code traveller} lands if it teleports to the point, which is first clamped to the world, or null if it may not. */
    public @Nullable Position findLanding(Avatar traveller, int x, int y, int z) {
        int landingX = Math.clamp(x, 0, Limits.WORLD_SIZE);
        int landingY = Math.clamp(y, 0, Limits.WORLD_SIZE);
        return map.isAllowed(landingX, landingY, getRoleMask(traveller), ActionKind.TELEPORT)
                ? new Position(landingX, landingY, map.constrainHeight(landingX, landingY, z))
                : null;
    }

    /** See {@link AccessMap#findSpawn}. {@code savedPosition} is null for an avatar that has never been online. */
    public @Nullable Position findSpawn(Position requested, List<String> roles, @Nullable Position savedPosition) {
        return map.isEmpty()
                ? requested
                : map.findSpawn(requested, map.computeRoleMask(roles), requested.equals(savedPosition));
    }

    private ActionStatus admitChat(Avatar speaker) {
        if (speaker.getPermissions().muted()) {
            return ActionStatus.FORBIDDEN;
        }
        int intervalMs = MINUTE_MS / settings.chatsPerMinute();
        int maxDebtMs = settings.chatBurst() * intervalMs;
        int debtMs = speaker.getInt(EntityRow.CHAT_DEBT_MS);
        boolean admitted = debtMs + intervalMs <= maxDebtMs;
        speaker.setInt(EntityRow.CHAT_DEBT_MS, admitted ? debtMs + intervalMs : Math.min(debtMs, maxDebtMs));
        return admitted ? ActionStatus.OK : ActionStatus.RATE_LIMITED;
    }

    /** The row caches the mask, so that a step loads no {@link Avatar}. */
    private int getRoleMask(EntityRow row) {
        if (!row.hasFlag(ROLE_MASK_VALID_FLAG)) {
            var avatar = (Avatar) (row instanceof EntityCursor cursor ? cursor.peekEntity() : row);
            row.setFlags(ROLE_MASK_VALID_FLAG | map.computeRoleMask(avatar.listRoles()) << ROLE_MASK_SHIFT, true);
        }
        return row.getInt(FLAGS) >>> ROLE_MASK_SHIFT;
    }
}
