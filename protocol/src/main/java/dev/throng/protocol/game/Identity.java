package dev.throng.protocol.game;

/**
 * The claims of a login token.
 *
 * @param party a group that the studio's lobby formed, or {@link Roster#NONE}. The first member's login creates the
 *     group and reserves seats for all of it; from then on the world's roster counts.
 */
public record Identity(long avatarId, boolean performer, Roster party) {
    public Identity {
        Limits.requireRange("avatarId", avatarId, 1, Ids.MAX_STUDIO_ID);
        Limits.requireRange("partyId", party.groupId(), 0, Ids.MAX_STUDIO_ID);
        party.memberIds().forEach(memberId -> Limits.requireRange("memberId", memberId, 1, Ids.MAX_STUDIO_ID));
        if (party.groupId() != 0 && !party.memberIds().contains(avatarId)) {
            throw new IllegalArgumentException(
                    "partyId=%d does not list avatarId=%d".formatted(party.groupId(), avatarId));
        }
    }
}
