package dev.throng.loadtest.scenario;

import dev.throng.protocol.game.Position;
import dev.throng.protocol.game.Roster;
import java.util.List;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * Avatars with consecutive identifiers that take every step together. A group of one without offline members has no party.
 *
 * @param size the members that log in, {@code distantMembers} included
 * @param joinNs from the start of the run
 * @param steps in order of {@link PlannedStep#startNs}
 * @param distantMembers the last members, each as a group of one with its own positions
 * @param offlineIds further members of the party, which never log in
 */
public record PlannedGroup(
        int populationIndex,
        long firstAvatarId,
        int size,
        long joinNs,
        Position spawn,
        List<PlannedStep> steps,
        List<PlannedGroup> distantMembers,
        List<Long> offlineIds) {
    public static int countAvatars(List<PlannedGroup> groups) {
        return groups.stream().mapToInt(PlannedGroup::size).sum();
    }

    /** Returns the party of the members' login tokens. Its identifier is that of the first member. */
    public Roster createParty() {
        return size == 1 && offlineIds.isEmpty()
                ? Roster.NONE
                : new Roster(
                        firstAvatarId,
                        0,
                        Stream.concat(
                                        LongStream.range(firstAvatarId, firstAvatarId + size)
                                                .boxed(),
                                        offlineIds.stream())
                                .toList());
    }
}
