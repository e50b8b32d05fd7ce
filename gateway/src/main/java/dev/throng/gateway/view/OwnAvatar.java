package dev.throng.gateway.view;

import dev.throng.gateway.mirror.EntitySnapshot;
import dev.throng.gateway.mirror.EntityStatus;
import dev.throng.gateway.mirror.EntityTable;
import dev.throng.gateway.stream.PackedPosition;
import dev.throng.protocol.game.AvatarState;
import dev.throng.protocol.node.WorldNotice;

/** Reports one view's avatar to its session. Its latest mirrored version is in {@link ViewContext#ownSnapshot} while the view runs. */
final class OwnAvatar {
    /** A client that is unwritable this long after its logout can have been removed from its party before it reads again. */
    private static final long MEMBERSHIP_TIMEOUT_MS = 200;

    private static final long NO_TIME_MS = Long.MAX_VALUE;

    private final EntityTable table;
    private final OwnAvatarTable ownAvatars;
    private final EntitySnapshot latest;
    private final ViewRecord view;
    private final Interests interests;
    private final long attachedVersion;
    private long mirroredGroupId;

    /** When the view first found its avatar's logout in the mirror. */
    private long logoutMs = NO_TIME_MS;

    OwnAvatar(ViewContext context, ViewRecord view, Interests interests, WorldNotice.Attached attached) {
        this.view = view;
        this.interests = interests;
        table = context.table;
        latest = context.ownSnapshot;
        AvatarState state = attached.state();
        attachedVersion = state.version();
        mirroredGroupId = state.roster().groupId();
        ownAvatars = context.ownAvatars;
        ownAvatars.setAvatar(view.index, EntityTable.NO_HANDLE, attached.regionId());
        view.ownVersion = attachedVersion - 1;
        view.ownPosition =
                PackedPosition.pack(state.position().x(), state.position().y(), 0);
    }

    /** Call it only while the view is open, since its index is reused. */
    void readLatestVersion() {
        int handle = table.readEntity(interests.getAvatarId(), getHandle(), latest);
        boolean advanced = latest.isInWorld() && latest.version > view.ownVersion;
        ownAvatars.setAvatar(view.index, handle, advanced ? latest.getNextShardId() : getRegionId());
        if (advanced) {
            view.ownPosition = latest.position;
            reportVersion();
        }
    }

    int getHandle() {
        return ownAvatars.getHandle(view.index);
    }

    int getRegionId() {
        return ownAvatars.getRegionId(view.index);
    }

    boolean isMirrored() {
        return latest.status != EntityStatus.UNKNOWN && latest.version >= attachedVersion;
    }

    boolean isAttachmentSent(int sentVersion) {
        return sentVersion - (int) attachedVersion >= 0;
    }

    /** Reports the group of the latest version, which a view that is behind has not sent. */
    void checkMembership(long nowMs) {
        if (!isMirrored()) {
            return;
        }
        if (!latest.isInWorld()) {
            logoutMs = Math.min(logoutMs, nowMs);
        }
        long groupId = latest.isInWorld() ? latest.base.groupId : 0;
        if (groupId != mirroredGroupId) {
            mirroredGroupId = groupId;
            view.owner.onMirroredGroupChange(groupId);
        }
    }

    void onUnwritable(long nowMs) {
        if (nowMs - MEMBERSHIP_TIMEOUT_MS >= logoutMs && !interests.hasEndedMemberships()) {
            interests.endMemberships(logoutMs);
        }
    }

    /** The client now has the own avatar's versions up to {@code sentVersion}. */
    void onFrameSent(int sentVersion) {
        if (isAttachmentSent(sentVersion) && interests.takeRosterChanged()) {
            view.owner.onRosterSent(interests.getRoster());
        }
        if (latest.status == EntityStatus.GONE
                && latest.version > view.ownVersion
                && sentVersion == latest.versionBits) {
            reportVersion();
        }
        int startedSessionEpoch = interests.takeStartedSessionEpoch();
        if (startedSessionEpoch != 0) {
            view.owner.onSessionStarted(startedSessionEpoch);
        }
    }

    private void reportVersion() {
        view.reportOwnVersion(latest.version, latest.lastInputSequence, latest.getNextShardId());
    }
}
