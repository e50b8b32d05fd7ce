package dev.throng.world.home;

import dev.throng.world.shard.Command;
import dev.throng.world.shard.NodeContext;
import dev.throng.world.shard.WorldMessage;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;
import java.util.Set;

/** The grant requests at a home shard's leader. Each is proposed once, and answered when a later commit shows the avatar's answer. */
final class GrantRequests {
    /** Bounds an entry after a stall of the shard. A further request is dropped, and its node repeats it. */
    static final int MAX_COUNT_PER_ENTRY = 2_048;

    /** Bounds the requests that each commit scans. The oldest is dropped, and its node repeats it if its caller still waits. */
    static final int MAX_PENDING_COUNT = 4_096;

    private record Request(int nodeId, long requestId, Command.StartGrant command) {}

    private final NodeContext context;
    private final HomeState state;
    private final Set<Request> unproposed = new LinkedHashSet<>();
    private final SequencedSet<Request> proposed = new LinkedHashSet<>();

    GrantRequests(NodeContext context, HomeState state) {
        this.context = context;
        this.state = state;
    }

    void onRequest(int senderNodeId, WorldMessage.GrantRequest message) {
        var request = new Request(senderNodeId, message.requestId(), message.command());
        if (unproposed.size() < MAX_COUNT_PER_ENTRY && !proposed.contains(request)) {
            unproposed.add(request);
        }
    }

    boolean hasPendingWork() {
        return !unproposed.isEmpty();
    }

    void collect(List<Command> commands) {
        unproposed.forEach(request -> commands.add(request.command));
        proposed.addAll(unproposed);
        unproposed.clear();
    }

    /** A home shard has one entry in flight, so every proposed request has been applied. */
    void onCommitted() {
        proposed.removeIf(this::tryAnswerRequest);
        while (proposed.size() > MAX_PENDING_COUNT) {
            proposed.removeFirst();
        }
    }

    /** Returns false while the grant is pending. A node whose item a split has moved repeats its request at the child. */
    private boolean tryAnswerRequest(Request request) {
        long itemId = request.command.itemId();
        Grants.Grant grant = state.ownsId(itemId) ? state.getGrants().findGrant(itemId) : null;
        boolean requestRefused = grant != null && grant.hasRefused(request.command.requestKey());
        if (grant != null && (requestRefused || !grant.pending())) {
            context.sendToNode(
                    request.nodeId,
                    new WorldMessage.GrantReply(
                            request.requestId, grant.avatarId(), grant.refusalCount(), requestRefused));
        }
        return grant == null || requestRefused || !grant.pending();
    }
}
