package dev.throng.world.entity;

import dev.throng.protocol.codec.ByteReader;
import dev.throng.protocol.codec.ByteWriter;
import dev.throng.protocol.codec.RecordCodec;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;

/** An avatar's unused invitations, oldest first. Each inviter has one, so no player can displace another's. */
public record Invitations(List<Invitation> invitations) {
    /**
     * @param rosterVersion the version that the inviter knew
     * @param sessionEpoch the invited avatar's session that received it
     */
    public record Invitation(long groupId, long rosterVersion, long inviterId, int sessionEpoch) {}

    public static final Invitations NONE = new Invitations(List.of());
    public static final int MAX_COUNT = 64;

    private static final RecordCodec<Invitations> CODEC = RecordCodec.of(Invitations.class);

    public static Invitations read(ByteReader reader) {
        return CODEC.read(reader);
    }

    public void write(ByteWriter writer) {
        CODEC.write(writer, this);
    }

    public boolean isEmpty() {
        return invitations.isEmpty();
    }

    /** Returns whether {@code added} fits, or can replace its inviter's invitation or one of an earlier session. */
    public boolean hasRoomFor(Invitation added) {
        return invitations.size() < MAX_COUNT
                || invitations.getFirst().sessionEpoch != added.sessionEpoch
                || invitations.stream().anyMatch(invitation -> invitation.inviterId == added.inviterId);
    }

    /** Requires {@link #hasRoomFor}. */
    public Invitations withInvitation(Invitation added) {
        List<Invitation> changed = new ArrayList<>(invitations);
        changed.removeIf(invitation -> invitation.inviterId == added.inviterId);
        if (changed.size() == MAX_COUNT) {
            changed.removeFirst();
        }
        changed.add(added);
        return new Invitations(List.copyOf(changed));
    }

    public Invitations withoutGroup(long groupId) {
        return new Invitations(invitations.stream()
                .filter(invitation -> invitation.groupId != groupId)
                .toList());
    }

    /** Returns the roster version of the newest invitation to the group. */
    public OptionalLong findRosterVersion(long groupId) {
        return invitations.stream()
                .filter(invitation -> invitation.groupId == groupId)
                .mapToLong(Invitation::rosterVersion)
                .max();
    }
}
