package dev.throng.world.admin;

import java.util.List;

/**
 * A node's request to an avatar. It travels through the channels like any message, and the avatar's owner answers the node directly.
 *
 * @param submissions one command, or none to ask only for the avatar's description
 */
public record AvatarCall(int nodeId, long callId, long avatarId, List<Submission> submissions) {
    /** The {@code knownCommandCount} of a submission that only asks for the outcome of an earlier one. */
    public static final long QUERY = -1;

    /**
     * @param requestKey a hash of the caller's request identifier
     * @param knownCommandCount the avatar's count when it had not applied this request. While the avatar remembers every command since
     *     then, it can tell a repetition from a first arrival
     */
    public record Submission(long requestKey, long knownCommandCount, AvatarCommand command) {}

    /** Returns whether the call can change the avatar, and so creates one that does not exist. */
    public boolean isMutating() {
        return submissions.stream().anyMatch(submission -> submission.knownCommandCount != QUERY);
    }
}
