package dev.throng.protocol.game;

import dev.throng.protocol.access.Roles;
import java.util.List;

/**
 * The claims of a login token.
 *
 * @param party a group that the studio's lobby formed, or {@link Roster#NONE}. It is admitted or refused whole.
 * @param issuedAtMs the token's {@code iat} in Unix milliseconds, or 0 if it has none
 * @param expiresAtMs the token's {@code exp} in Unix milliseconds
 * @param roles sorted, and without {@link Roles#PERFORMER}, which sets {@code performer} instead
 */
public record Identity(
        long avatarId, boolean performer, Roster party, long issuedAtMs, long expiresAtMs, List<String> roles) {
    /** The end of the year 9999. A later {@code exp} is not in seconds. */
    public static final long MAX_EXPIRES_AT_MS = 253_402_300_800_000L;

    /** Claims without times, as they are before a token is issued. */
    public Identity(long avatarId, boolean performer, Roster party) {
        this(avatarId, performer, party, 0, 0);
    }

    public Identity(long avatarId, boolean performer, Roster party, long issuedAtMs, long expiresAtMs) {
        this(avatarId, performer, party, issuedAtMs, expiresAtMs, List.of());
    }

    public Identity {
        roles = Roles.normalizeNames("roles", roles);
        if (roles.contains(Roles.PERFORMER)) {
            performer = true;
            roles = roles.stream().filter(role -> !role.equals(Roles.PERFORMER)).toList();
        }
        Limits.requireRange("avatarId", avatarId, 1, Ids.MAX_STUDIO_ID);
        Limits.requireRange("partyId", party.groupId(), 0, Ids.MAX_STUDIO_ID);
        party.memberIds().forEach(memberId -> Limits.requireRange("memberId", memberId, 1, Ids.MAX_STUDIO_ID));
        if (party.groupId() != 0 && !party.memberIds().contains(avatarId)) {
            throw new IllegalArgumentException(
                    "partyId=%d does not list avatarId=%d".formatted(party.groupId(), avatarId));
        }
    }

    public Identity withRoles(List<String> newRoles) {
        return new Identity(avatarId, performer, party, issuedAtMs, expiresAtMs, newRoles);
    }
}
