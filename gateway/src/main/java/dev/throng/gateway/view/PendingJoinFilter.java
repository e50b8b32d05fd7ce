package dev.throng.gateway.view;

import dev.throng.gateway.mirror.EarlyGroupChats;
import dev.throng.gateway.mirror.EntityAttributes;
import dev.throng.gateway.mirror.EntitySnapshot;
import dev.throng.gateway.mirror.Mirror;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;

/**
 * Finds the avatars whose latest version can follow a chat to a group that one view's avatar has joined in a version that the view has
 * not read. The client would drop a chat in a version that it has passed, so these avatars wait for that own version.
 */
final class PendingJoinFilter {
    /** The speakers whose roster listed the avatar at a time up to which the view has not read the own versions. */
    private Set<Long> speakerIds = Set.of();

    /** The group that the avatar has in the mirror and not yet in the view, or 0. */
    private long groupId;

    /** Call it in each frame, after the own entry, whose version has the low bits {@code sentOwnVersion}. */
    void updateSpeakers(ViewContext context, Interests interests, int sentOwnVersion) {
        EntitySnapshot own = context.ownSnapshot;
        boolean behind = (int) own.version - sentOwnVersion > 0;
        groupId = behind && own.base.groupId != interests.getGroupId() ? own.base.groupId : 0;
        speakerIds = Set.of();
        Map<Long, EarlyGroupChats.Chat> chatsBySpeakerId =
                context.mirror.earlyGroupChats.findChats(interests.getAvatarId());
        if (chatsBySpeakerId.isEmpty() || !own.isInWorld()) {
            return;
        }
        long confirmedMs = behind ? Mirror.NEVER_MS : context.regions.getRegion(own.getNextShardId()).confirmedMs;
        speakerIds = new HashSet<>();
        chatsBySpeakerId.forEach((speakerId, chat) -> {
            if (context.mirror.toMs(chat.publishTimeNs()) >= confirmedMs && !interests.members.contains(speakerId)) {
                speakerIds.add(speakerId);
            }
        });
    }

    boolean isActive() {
        return groupId != 0 || !speakerIds.isEmpty();
    }

    boolean isHeld(EntityAttributes entity) {
        return isActive() && ((groupId != 0 && entity.groupId == groupId) || speakerIds.contains(entity.id));
    }
}
