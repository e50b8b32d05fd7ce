package dev.throng.simulation.cluster;

/** The components that a simulated server runs. */
public enum ServerRole {
    NODE_WITH_GATEWAY,
    NODE,
    DEDICATED_GATEWAY;

    public boolean hasWorld() {
        return this != DEDICATED_GATEWAY;
    }

    public boolean hasGateway() {
        return this != NODE;
    }
}
