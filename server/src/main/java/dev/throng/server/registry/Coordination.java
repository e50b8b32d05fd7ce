package dev.throng.server.registry;

import org.jspecify.annotations.Nullable;

/** A node's ZooKeeper client, and its member of the embedded ensemble if it has one. */
public record Coordination(NodeRegistry registry, @Nullable EmbeddedZooKeeper member) {
    public void start() {
        if (member != null) {
            member.start();
        }
        registry.start();
    }

    public boolean isLeader() {
        return member != null && member.isLeader();
    }

    public void setSuspended(boolean suspended) {
        registry.setSuspended(suspended);
        if (member != null) {
            member.setSuspended(suspended);
        }
    }
}
