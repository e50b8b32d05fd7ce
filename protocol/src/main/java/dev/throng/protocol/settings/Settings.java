package dev.throng.protocol.settings;

import dev.throng.protocol.access.AccessArea;
import dev.throng.protocol.access.AccessMap;
import dev.throng.protocol.access.Roles;
import dev.throng.protocol.game.Limits;
import java.util.List;

/**
 * What a studio can change while its cluster runs. The components are also the fields of the JSON form. Entries and snapshots store
 * this record, so a change to its components or to {@link #DEFAULT} needs a new world format.
 *
 * @param groundObjectLifetimeSeconds the time after which a dropped item returns to the avatar that dropped it
 * @param feedRetentionSeconds for how long a shard keeps the events of its feed
 * @param feedRetentionBytes the most that a shard keeps of them
 * @param chatsPerMinute an avatar's lasting rate of chat, to all audiences together
 * @param chatBurst the chats that an avatar can send at once
 * @param unpushableRoles an avatar with one of these cannot be pushed
 */
public record Settings(
        int groundObjectLifetimeSeconds,
        int feedRetentionSeconds,
        int feedRetentionBytes,
        int chatsPerMinute,
        int chatBurst,
        List<String> unpushableRoles,
        List<AccessArea> accessAreas,
        AdmissionSettings admission) {
    public static final Settings DEFAULT =
            new Settings(600, 600, 4 << 20, 60, 20, List.of(Roles.PERFORMER), List.of(), AdmissionSettings.DEFAULT);

    public static final int MAX_CHATS_PER_MINUTE = 60_000;
    public static final int MAX_CHAT_BURST = 10_000;

    private static final int MAX_LIFETIME_SECONDS = 7 * 24 * 3_600;
    private static final int MAX_FEED_RETENTION_BYTES = 64 << 20;

    public Settings {
        Limits.requireRange("groundObjectLifetimeSeconds", groundObjectLifetimeSeconds, 1, MAX_LIFETIME_SECONDS);
        Limits.requireRange("feedRetentionSeconds", feedRetentionSeconds, 0, MAX_LIFETIME_SECONDS);
        Limits.requireRange("feedRetentionBytes", feedRetentionBytes, 0, MAX_FEED_RETENTION_BYTES);
        Limits.requireRange("chatsPerMinute", chatsPerMinute, 1, MAX_CHATS_PER_MINUTE);
        Limits.requireRange("chatBurst", chatBurst, 1, MAX_CHAT_BURST);
        unpushableRoles = Roles.normalizeNames("unpushableRoles", unpushableRoles);
        accessAreas = List.copyOf(accessAreas);
        var _ = AccessMap.listRoleNames(accessAreas);
    }

    public Settings withGroundObjectLifetimeSeconds(int seconds) {
        return new Settings(
                seconds,
                feedRetentionSeconds,
                feedRetentionBytes,
                chatsPerMinute,
                chatBurst,
                unpushableRoles,
                accessAreas,
                admission);
    }

    public Settings withChatRate(int perMinute, int burst) {
        return new Settings(
                groundObjectLifetimeSeconds,
                feedRetentionSeconds,
                feedRetentionBytes,
                perMinute,
                burst,
                unpushableRoles,
                accessAreas,
                admission);
    }

    public Settings withAccessAreas(List<AccessArea> areas) {
        return new Settings(
                groundObjectLifetimeSeconds,
                feedRetentionSeconds,
                feedRetentionBytes,
                chatsPerMinute,
                chatBurst,
                unpushableRoles,
                areas,
                admission);
    }

    public Settings withFeedRetention(int seconds, int byteCount) {
        return new Settings(
                groundObjectLifetimeSeconds,
                seconds,
                byteCount,
                chatsPerMinute,
                chatBurst,
                unpushableRoles,
                accessAreas,
                admission);
    }

    public Settings withAdmission(AdmissionSettings newAdmission) {
        return new Settings(
                groundObjectLifetimeSeconds,
                feedRetentionSeconds,
                feedRetentionBytes,
                chatsPerMinute,
                chatBurst,
                unpushableRoles,
                accessAreas,
                newAdmission);
    }
}
