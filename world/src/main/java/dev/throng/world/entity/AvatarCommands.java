package dev.throng.world.entity;

import dev.throng.protocol.game.EntityEvent;
import dev.throng.protocol.game.Position;
import dev.throng.world.admin.AvatarCall;
import dev.throng.world.admin.AvatarCommand;
import dev.throng.world.admin.AvatarReport;
import dev.throng.world.admin.CommandStatus;
import dev.throng.world.feed.FeedEvent;
import dev.throng.world.shard.StateHash;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Applies operators' commands. The avatar itself remembers their outcomes, so a repeated one has no effect wherever it finds the avatar. */
public final class AvatarCommands {
    private final Memberships memberships;
    private final MessageSender sender;
    private BiConsumer<AvatarCall, AvatarReport> reportListener = (_, _) -> {};
    private Consumer<Avatar> releaser = _ -> {};

    AvatarCommands(Memberships memberships, MessageSender sender) {
        this.sender = sender;
        this.memberships = memberships;
    }

    /** Sets the listener that gets the answer to each call, on every replica. */
    public void setReportListener(BiConsumer<AvatarCall, AvatarReport> listener) {
        reportListener = listener;
    }

    /** Sets how a region returns a kicked avatar to its home shard. */
    public void setReleaser(Consumer<Avatar> newReleaser) {
        releaser = newReleaser;
    }

    void applyCall(@Nullable Avatar avatar, AvatarCall call) {
        if (avatar == null) {
            reportListener.accept(call, AvatarReport.NOT_FOUND);
            return;
        }
        CommandStatus status = call.submissions().isEmpty()
                ? CommandStatus.OK
                : applyOnce(avatar, call.submissions().getFirst());
        reportListener.accept(
                call, new AvatarReport(status, avatar.commandHistory.count(), List.of(describeAvatar(avatar))));
    }

    private CommandStatus applyOnce(Avatar avatar, AvatarCall.Submission submission) {
        long commandHash =
                new StateHash().hashEncoding(writer -> AvatarCommand.CODEC.write(writer, submission.command()));
        CommandHistory.Outcome first = avatar.commandHistory.findOutcome(submission.requestKey());
        if (first != null) {
            return first.commandHash() == commandHash ? first.status() : CommandStatus.REQUEST_ID_REUSED;
        }
        if (submission.knownCommandCount() == AvatarCall.QUERY
                || !avatar.commandHistory.isCompleteSince(submission.knownCommandCount())) {
            return CommandStatus.UNKNOWN;
        }
        CommandStatus status = executeCommand(avatar, submission.command());
        avatar.commandHistory = avatar.commandHistory.withOutcome(
                new CommandHistory.Outcome(submission.requestKey(), commandHash, status));
        return status;
    }

    private CommandStatus executeCommand(Avatar avatar, AvatarCommand command) {
        Permissions permissions = avatar.getPermissions();
        switch (command) {
            case AvatarCommand.SetRoles set ->
                avatar.setPermissions(permissions.withCommandRoles(set.roles()), avatar.performer());
            case AvatarCommand.Mute _ -> avatar.setPermissions(permissions.withMuted(true), avatar.performer());
            case AvatarCommand.Unmute _ -> avatar.setPermissions(permissions.withMuted(false), avatar.performer());
            case AvatarCommand.Kick kick -> kickAvatar(avatar, kick.reason());
            case AvatarCommand.Ban ban -> {
                avatar.setPermissions(permissions.withBan(true, ban.reason()), avatar.performer());
                kickAvatar(avatar, ban.reason());
            }
            case AvatarCommand.Erase _ -> {
                avatar.setPermissions(Permissions.ERASED, false);
                eraseContents(avatar);
                kickAvatar(avatar, "");
            }
            case AvatarCommand.Unban _ -> avatar.setPermissions(permissions.withBan(false, ""), avatar.performer());
            case AvatarCommand.RemoveFromGroup _ -> memberships.removeFromGroup(avatar);
            case AvatarCommand.RevokeItem revoke -> {
                if (!avatar.removeItem(revoke.itemId())) {
                    return CommandStatus.ITEM_NOT_OWNED;
                }
                sender.recordEvent(new FeedEvent.Revocation(avatar.id, revoke.itemId()));
            }
        }
        return CommandStatus.OK;
    }

    /** Call it whenever a home shard stores an erased avatar, since an offer, a dropped item or a roster can reach it later. */
    public void eraseContents(Avatar avatar) {
        memberships.removeFromGroup(avatar);
        List<Long> itemIds = avatar.eraseContents();
        if (!itemIds.isEmpty()) {
            sender.recordEvent(new FeedEvent.Erasure(avatar.id, itemIds));
        }
    }

    private void kickAvatar(Avatar avatar, String reason) {
        if (avatar.isOnline()) {
            avatar.emit(new EntityEvent.Kicked(avatar.getPermissions().banned(), reason));
            releaser.accept(avatar);
        }
        avatar.terminateSession();
    }

    private AvatarReport.Description describeAvatar(Avatar avatar) {
        Permissions permissions = avatar.getPermissions();
        List<Long> itemIds = avatar.listItemIds();
        return new AvatarReport.Description(
                avatar.id,
                avatar.isOnline() && !avatar.hasDeparted(),
                new Position(avatar.x(), avatar.y(), avatar.z()),
                avatar.groupId(),
                avatar.listRoles(),
                permissions.commandRoles(),
                permissions.muted(),
                permissions.banned(),
                permissions.banReason(),
                permissions.erased(),
                itemIds.size(),
                itemIds.subList(0, Math.min(itemIds.size(), AvatarReport.MAX_LISTED_ITEM_COUNT)),
                sender.getFeedOrder());
    }
}
