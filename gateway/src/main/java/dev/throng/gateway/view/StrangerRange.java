package dev.throng.gateway.view;

import dev.throng.gateway.mirror.EntityAttributes;
import dev.throng.gateway.stream.PackedPosition;

/** The distance up to which a client may learn the position of an entity that is neither a member nor a trade partner. */
final class StrangerRange {
    static final int DISTANCE = 50_000;

    /** The promised 1 km, and the distance that two avatars cover between selections. */
    static final int PERFORMER_DISTANCE = 105_000;

    private StrangerRange() {}

    static boolean contains(EntityAttributes entity, long position, long ownPosition) {
        return PackedPosition.isWithin(ownPosition, position, entity.performer ? PERFORMER_DISTANCE : DISTANCE);
    }
}
