package dev.throng.world.home;

import dev.throng.world.shard.Command;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;

/** A home leader's commands that await an entry, and the callbacks that await their commit. One entry is in flight at a time. */
final class ProposalQueue {
    /** A replica applies this many logins in about 10 ms, so a backlog delays no tick by more. */
    static final int MAX_COMMANDS_PER_ENTRY = 512;

    private static final int MAX_REQUEST_COUNT = 16_384;

    /** {@code commandCount} is the number of commands that had ever been added before {@code action}. */
    private record Callback(long commandCount, Runnable action) {}

    private final Queue<Command> commands = new ArrayDeque<>();
    private final Queue<Callback> callbacks = new ArrayDeque<>();
    private final List<Runnable> proposedActions = new ArrayList<>();
    private long collectedCount;
    private int requestCount;

    void addCommand(Command command) {
        commands.add(command);
    }

    /** Runs {@code action} once the commands before it have committed, and so has an entry that was proposed after this call. */
    void runAfterCommit(Runnable action) {
        callbacks.add(new Callback(collectedCount + commands.size(), action));
    }

    /** Returns whether a request that its sender repeats may add to the queue. While the shard cannot commit, the repeats would fill it. */
    boolean tryAcceptRequest() {
        boolean accepted = requestCount < MAX_REQUEST_COUNT;
        if (accepted) {
            requestCount++;
            runAfterCommit(() -> requestCount--);
        }
        return accepted;
    }

    boolean fillsEntry() {
        return commands.size() >= MAX_COMMANDS_PER_ENTRY;
    }

    boolean isEmpty() {
        return commands.isEmpty() && callbacks.isEmpty();
    }

    void collectCommands(List<Command> entryCommands) {
        for (int count = 0; count < MAX_COMMANDS_PER_ENTRY && !commands.isEmpty(); count++) {
            entryCommands.add(commands.remove());
            collectedCount++;
        }
        while (!callbacks.isEmpty() && callbacks.element().commandCount <= collectedCount) {
            proposedActions.add(callbacks.remove().action);
        }
    }

    void onCommitted() {
        proposedActions.forEach(Runnable::run);
        proposedActions.clear();
    }
}
