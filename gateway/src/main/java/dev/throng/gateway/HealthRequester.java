package dev.throng.gateway;

/** Awaits a report of whether the gateway is connected to the cluster: a connection that has pinged, or a ticket's presenter. */
public interface HealthRequester {
    boolean isClosed();

    void sendHealth(boolean connected);
}
