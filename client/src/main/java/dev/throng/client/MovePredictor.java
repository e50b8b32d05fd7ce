package dev.throng.client;

import dev.throng.protocol.access.AccessArea;
import dev.throng.protocol.access.AccessMap;
import dev.throng.protocol.client.GatewayMessage;
import dev.throng.protocol.client.InputQueue;
import dev.throng.protocol.game.AvatarState;
import dev.throng.protocol.game.Input;
import dev.throng.protocol.game.Position;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Applies unacknowledged steps within the newest access areas, as the avatar's owner will. */
final class MovePredictor {
    private long settingsVersion;
    private List<AccessArea> areas = List.of();

    /** Null until a prediction needs it. */
    private @Nullable AccessMap map;

    List<AccessArea> getAreas() {
        return areas;
    }

    /** Returns whether the areas have changed. After a failover, the new gateway can know an older version. */
    boolean updateAreas(GatewayMessage.AccessAreas message) {
        boolean changed =
                message.settingsVersion() > settingsVersion && !message.areas().equals(areas);
        settingsVersion = Math.max(settingsVersion, message.settingsVersion());
        if (changed) {
            areas = message.areas();
            map = null;
        }
        return changed;
    }

    Position predictPosition(AvatarState state, InputQueue inputs) {
        if (map == null) {
            map = new AccessMap(areas);
        }
        int roleMask = map.computeRoleMask(state.roles());
        Position position = state.position();
        for (long sequence = inputs.getAcknowledgedSequence() + 1; sequence <= inputs.getLastSequence(); sequence++) {
            Input input = inputs.get(sequence);
            position = map.constrainMove(
                    position.x(), position.y(), position.z(), input.dx(), input.dy(), input.dz(), roleMask);
        }
        return position;
    }
}
