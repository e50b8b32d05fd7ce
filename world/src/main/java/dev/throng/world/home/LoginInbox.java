package dev.throng.world.home;

import dev.throng.protocol.node.GatewayRequest;
import java.util.LinkedHashMap;
import java.util.function.Consumer;

/**
 * The login requests that a home leader has not read yet. A backlog, as after a stall, would otherwise delay the node's tick and look like a
 * hung thread. A repeat replaces its queued request, and no other message waits here, so the answers that complete logins overtake new ones.
 * So does the answer to a challenge, which would otherwise expire in a long backlog.
 */
final class LoginInbox {
    /** A few milliseconds of work. Every arrived message is decoded before a poll, so with far fewer the repeats would take most of the thread. */
    static final int MAX_REQUESTS_PER_POLL = 256;

    record Request(int gatewayNodeId, GatewayRequest.Login login, long arrivalNs) {}

    private record Key(int gatewayNodeId, long avatarId, long sessionId) {}

    private final LinkedHashMap<Key, Request> firstRequests = new LinkedHashMap<>();
    private final LinkedHashMap<Key, Request> challengedRequests = new LinkedHashMap<>();

    /** Returns false if the inbox is full. The gateway repeats its request. */
    boolean tryAddRequest(Request request) {
        var key = new Key(request.gatewayNodeId, request.login.identity().avatarId(), request.login.sessionId());
        boolean challenged = !request.login.challenge().equals(GatewayRequest.LoginChallenge.NONE);
        LinkedHashMap<Key, Request> requests = challenged ? challengedRequests : firstRequests;
        boolean accepted = requests.size() < Logins.MAX_PENDING_COUNT || requests.containsKey(key);
        if (accepted) {
            requests.put(key, request);
        }
        return accepted;
    }

    void removeRequests(int gatewayNodeId, long avatarId, long sessionId) {
        var key = new Key(gatewayNodeId, avatarId, sessionId);
        firstRequests.remove(key);
        challengedRequests.remove(key);
    }

    /** Call it once in a poll. */
    void takeRequests(Consumer<Request> handler) {
        for (int count = 0; count < MAX_REQUESTS_PER_POLL && !isEmpty(); count++) {
            LinkedHashMap<Key, Request> requests = challengedRequests.isEmpty() ? firstRequests : challengedRequests;
            handler.accept(requests.pollFirstEntry().getValue());
        }
    }

    boolean isEmpty() {
        return firstRequests.isEmpty() && challengedRequests.isEmpty();
    }
}
