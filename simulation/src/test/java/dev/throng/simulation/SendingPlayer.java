package dev.throng.simulation;

import dev.throng.client.ClientListener;
import dev.throng.client.LoginOptions;
import dev.throng.client.ThrongClient;
import dev.throng.protocol.game.AvatarState;
import dev.throng.protocol.game.Identity;
import dev.throng.protocol.game.Input;
import dev.throng.protocol.game.Limits;
import dev.throng.protocol.game.Position;
import dev.throng.protocol.game.Roster;
import dev.throng.simulation.cluster.SimulatedCluster;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** A client that sends one input in each tick. */
final class SendingPlayer implements ClientListener {
    final ThrongClient client;
    long maxUnacknowledgedCount;
    int resetCount;
    int gatewayNodeId;

    /** The length of each input, in centimetres. */
    int stepLength;

    /** While set, the client keeps its connections but sends no input. */
    boolean paused;

    @Nullable
    CloseReason closeReason;

    private final long avatarId;
    private long sentSequence;

    SendingPlayer(SimulatedCluster cluster, long avatarId, Position spawn) {
        this.avatarId = avatarId;
        String token = cluster.getTokens().issueToken(new Identity(avatarId, false, Roster.NONE));
        client = cluster.getClientNetwork()
                .login(new LoginOptions(cluster.listClientAddresses(), () -> token, spawn), this);
        cluster.getLoop().schedulePeriodically(Limits.TICK_NS, this::sendInput);
    }

    int getOwnerNodeId() {
        return Objects.requireNonNull(client.findEntity(avatarId)).ownerNodeId();
    }

    long getUnacknowledgedCount() {
        return sentSequence - Objects.requireNonNull(client.getState()).lastInputSequence();
    }

    @Override
    public void onStateReset(AvatarState state) {
        resetCount++;
    }

    @Override
    public void onGatewayChange(int nodeId) {
        gatewayNodeId = nodeId;
    }

    @Override
    public void onClosed(CloseReason reason, String detail) {
        closeReason = reason;
    }

    private void sendInput() {
        if (!paused && closeReason == null && client.getState() != null) {
            sentSequence = Math.max(sentSequence, client.sendInput(new Input(stepLength, 0, 0, 0, null)));
            maxUnacknowledgedCount = Math.max(maxUnacknowledgedCount, getUnacknowledgedCount());
        }
    }
}
