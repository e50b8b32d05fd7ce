package dev.throng.loadtest.scenario;

import dev.throng.protocol.game.Position;
import dev.throng.protocol.game.Roster;
import java.util.List;
import java.util.stream.LongStream;

/**
 * Avatars with consecutive identifiers that take every step together. A group of one has no party.
 *
 * @param joinNs from the start of the run
 * @param steps in order of {@link PlannedStep#startNs}
 */
public record PlannedGroup(
        int populationIndex, long firstAvatarId, int size, long joinNs, Position spawn, List<PlannedStep> steps) {
    public static int countAvatars(List<PlannedGroup> groups) {
        return groups.stream().mapToInt(PlannedGroup::size).sum();
    }

    /** Returns the party of the members' login tokens. Its identifier is that of the first member. */
    public Roster createParty() {
        return size == 1
                ? Roster.NONE
                : new Roster(
                        firstAvatarId,
                        0,
                        LongStream.range(firstAvatarId, firstAvatarId + size)
                                .boxed()
                                .toList());
    }
}
