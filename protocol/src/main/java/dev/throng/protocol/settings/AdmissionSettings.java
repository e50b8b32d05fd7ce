package dev.throng.protocol.settings;

import dev.throng.protocol.access.Roles;
import dev.throng.protocol.game.Limits;
import java.util.Collections;
import java.util.List;

/**
 * Who enters a full world.
 *
 * @param maxQueuedAvatars how many refused avatars may wait for a login, and how many for a teleport
 * @param priorityRoles an entry with one of these passes the queue, and may use the capacity that others must leave free
 * @param reservedAvatars the capacity that other logins leave free in addition to the usual margins
 */
public record AdmissionSettings(int maxQueuedAvatars, List<String> priorityRoles, int reservedAvatars) {
    public static final AdmissionSettings DEFAULT = new AdmissionSettings(0, List.of(Roles.PERFORMER), 0);

    private static final int MAX_AVATAR_COUNT = 200_000;

    public AdmissionSettings {
        Limits.requireRange("maxQueuedAvatars", maxQueuedAvatars, 0, MAX_AVATAR_COUNT);
        Limits.requireRange("reservedAvatars", reservedAvatars, 0, MAX_AVATAR_COUNT);
        priorityRoles = Roles.normalizeNames("priorityRoles", priorityRoles);
    }

    public boolean hasPriority(List<String> roles) {
        return !Collections.disjoint(priorityRoles, roles);
    }
}
