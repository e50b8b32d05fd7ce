package dev.throng.world.admin;

import dev.throng.protocol.access.Roles;
import dev.throng.protocol.codec.RecordCodec;
import dev.throng.protocol.codec.Tag;
import dev.throng.protocol.game.Ids;
import dev.throng.protocol.game.Limits;
import java.nio.charset.StandardCharsets;
import java.util.List;

/** What an operator does to one avatar, online or offline. The components are also the fields of the JSON form. */
public sealed interface AvatarCommand {
    RecordCodec<AvatarCommand> CODEC = RecordCodec.of(AvatarCommand.class);

    /** A reason fits into a WebSocket close frame. */
    int MAX_REASON_BYTES = 120;

    /** Replaces the roles that earlier commands have set. The token's stay. */
    @Tag(1)
    record SetRoles(List<String> roles) implements AvatarCommand {
        public SetRoles {
            roles = Roles.normalizeNames("roles", roles);
            if (roles.contains(Roles.PERFORMER)) {
                throw new IllegalArgumentException("roles must not contain performer, which only a token gives");
            }
        }
    }

    @Tag(2)
    record Mute() implements AvatarCommand {}

    @Tag(3)
    record Unmute() implements AvatarCommand {}

    /** Ends the avatar's session for ever, also one that has expired and could be restored. */
    @Tag(4)
    record Kick(String reason) implements AvatarCommand {
        public Kick {
            requireReason(reason);
        }
    }

    /** As {@link Kick}, and refuses every login until {@link Unban}. */
    @Tag(5)
    record Ban(String reason) implements AvatarCommand {
        public Ban {
            requireReason(reason);
        }
    }

    @Tag(6)
    record Unban() implements AvatarCommand {}

    /** Destroys an item of the avatar's inventory. */
    @Tag(7)
    record RevokeItem(long itemId) implements AvatarCommand {
        public RevokeItem {
            Limits.requireRange("itemId", itemId, 1, Ids.MAX_ID);
        }
    }

    /** Takes the avatar out of its group, if it has one. A login with a party's token joins that party again. */
    @Tag(8)
    record RemoveFromGroup() implements AvatarCommand {}

    private static void requireReason(String reason) {
        Limits.requireRange("reason.byteLength", reason.getBytes(StandardCharsets.UTF_8).length, 0, MAX_REASON_BYTES);
    }

    /** As {@link Ban}, and destroys what the avatar has. {@link Unban} leaves an empty account. */
    @Tag(9)
    record Erase() implements AvatarCommand {}
}
