package dev.throng.world.entity;

import dev.throng.protocol.access.Roles;
import dev.throng.protocol.codec.RecordCodec;
import java.util.List;
import java.util.stream.Stream;

/**
 * What an avatar may do. A login replaces only {@code tokenRoles}, so no token undoes a command.
 *
 * @param banReason what a banned avatar's player is told
 * @param erased whether the avatar is banned and keeps nothing
 * @param blockedIds the avatars that may not push it, trade with it or invite it
 */
public record Permissions(
        List<String> tokenRoles,
        List<String> commandRoles,
        boolean muted,
        boolean banned,
        String banReason,
        boolean erased,
        List<Long> blockedIds) {
    public static final Permissions NONE = new Permissions(List.of(), List.of(), false, false, "", false, List.of());

    static final Permissions ERASED = new Permissions(List.of(), List.of(), false, true, "", true, List.of());
    static final RecordCodec<Permissions> CODEC = RecordCodec.of(Permissions.class);

    /** Returns all roles, sorted. */
    public List<String> listRoles(boolean performer) {
        if (commandRoles.isEmpty() && !performer) {
            return tokenRoles;
        }
        return Stream.of(tokenRoles, commandRoles, performer ? List.of(Roles.PERFORMER) : List.<String>of())
                .flatMap(List::stream)
                .distinct()
                .sorted()
                .toList();
    }

    public Permissions withTokenRoles(List<String> roles) {
        return roles.equals(tokenRoles)
                ? this
                : new Permissions(roles, commandRoles, muted, banned, banReason, erased, blockedIds);
    }

    Permissions withCommandRoles(List<String> roles) {
        return new Permissions(tokenRoles, roles, muted, banned, banReason, erased, blockedIds);
    }

    Permissions withMuted(boolean newMuted) {
        return new Permissions(tokenRoles, commandRoles, newMuted, banned, banReason, erased, blockedIds);
    }

    Permissions withBan(boolean newBanned, String reason) {
        return new Permissions(tokenRoles, commandRoles, muted, newBanned, reason, erased && newBanned, blockedIds);
    }

    Permissions withBlock(long avatarId, boolean blocked) {
        Stream<Long> otherIds = blockedIds.stream().filter(otherId -> otherId != avatarId);
        return new Permissions(
                tokenRoles,
                commandRoles,
                muted,
                banned,
                banReason,
                erased,
                Stream.concat(otherIds, blocked ? Stream.of(avatarId) : Stream.empty())
                        .toList());
    }
}
