package dev.throng.world.entity;

import dev.throng.protocol.codec.RecordCodec;
import dev.throng.world.admin.CommandStatus;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The number of commands that an avatar has applied, and the outcomes of the latest, newest first. */
record CommandHistory(long count, List<Outcome> outcomes) {
    record Outcome(long requestKey, long commandHash, CommandStatus status) {}

    static final CommandHistory NONE = new CommandHistory(0, List.of());
    static final RecordCodec<CommandHistory> CODEC = RecordCodec.of(CommandHistory.class);

    private static final int MAX_OUTCOME_COUNT = 64;

    @Nullable
    Outcome findOutcome(long requestKey) {
        return outcomes.stream()
                .filter(outcome -> outcome.requestKey == requestKey)
                .findFirst()
                .orElse(null);
    }

    /** Returns whether the history has the outcome of each command after the first {@code earlierCount}. */
    boolean isCompleteSince(long earlierCount) {
        return earlierCount >= count - outcomes.size();
    }

    CommandHistory withOutcome(Outcome outcome) {
        return new CommandHistory(
                count + 1,
                Stream.concat(Stream.of(outcome), outcomes.stream())
                        .limit(MAX_OUTCOME_COUNT)
                        .toList());
    }
}
