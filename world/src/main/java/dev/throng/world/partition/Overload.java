package dev.throng.world.partition;

import dev.throng.protocol.node.Advertisement;

/**
 * A node's need to shed load.
 *
 * @param forecast the demand to plan for: the measured {@code demand} and the entries expected shortly
 * @param recurring whether the load came on foot, so that it may leave and return; other nodes are then judged by their peaks
 */
record Overload(int demand, int forecast, boolean recurring) {
    int getLoad(Advertisement.Node node) {
        return recurring ? node.peakLoad() : node.load();
    }
}
