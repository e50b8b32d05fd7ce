package dev.throng.world.home;

import dev.throng.protocol.node.GroupUpdate;

/** Gives the tests of other packages access to a group's stream. */
public final class StreamReader {
    private StreamReader() {}

    public static GroupUpdate readStream(HomeState home, long groupId) {
        return home.getGroups().readStream(groupId, 0, true);
    }
}
