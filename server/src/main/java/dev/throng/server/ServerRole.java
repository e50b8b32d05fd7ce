package dev.throng.server;

import dev.throng.protocol.node.ClusterDefinition;
import dev.throng.server.admin.AdminServer;
import dev.throng.server.admin.NodeControl;
import dev.throng.server.net.PeerNetwork;
import dev.throng.server.registry.Coordination;
import java.io.IOException;
import java.util.Map;

/** The steps of a {@link Server}'s start in which a node and a dedicated gateway differ. */
interface ServerRole {
    /** Creates the role, and opens any files that it needs. */
    interface Factory {
        ServerRole createRole(ServerContext context) throws IOException;
    }

    Coordination createCoordination() throws IOException;

    /** Returns the heap that the server should use at its capacity. See {@link HeapSizer}. */
    long planHeapBytes();

    /** Returns the admin routes that only this role has. */
    default Map<String, AdminServer.Route> createAdminRoutes(NodeControl control) {
        return Map.of();
    }

    Components startComponents(ClusterDefinition definition, PeerNetwork network);
}
