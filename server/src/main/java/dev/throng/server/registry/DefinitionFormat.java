package dev.throng.server.registry;

import dev.throng.protocol.node.ClusterDefinition;
import dev.throng.protocol.node.NodeDescriptor;
import dev.throng.server.Json;
import java.io.IOException;
import java.util.List;

/** The JSON of a {@link ClusterDefinition}, in ZooKeeper and in each data directory. */
public final class DefinitionFormat {
    private static final int FORMAT_VERSION = 1;

    private record Document(int formatVersion, long clusterId, List<NodeDescriptor> founders) {}

    private DefinitionFormat() {}

    public static byte[] encode(ClusterDefinition definition) throws IOException {
        return Json.MAPPER.writeValueAsBytes(
                new Document(FORMAT_VERSION, definition.clusterId(), definition.founders()));
    }

    public static ClusterDefinition decode(byte[] bytes) throws IOException {
        Document document = Json.MAPPER.readValue(bytes, Document.class);
        if (document.formatVersion != FORMAT_VERSION) {
            throw new IOException("cluster definition has formatVersion=%d; expected %d"
                    .formatted(document.formatVersion, FORMAT_VERSION));
        }
        return new ClusterDefinition(document.clusterId, document.founders);
    }
}
