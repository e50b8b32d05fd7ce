package dev.throng.server.registry;

import com.fasterxml.jackson.databind.JsonNode;
import dev.throng.protocol.codec.RecordCodec;
import dev.throng.protocol.game.Ids;
import dev.throng.protocol.node.ClusterDefinition;
import dev.throng.protocol.node.NodeDescriptor;
import dev.throng.server.ChecksummedJson;
import dev.throng.server.DamagedFileException;
import dev.throng.server.Json;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.security.SecureRandom;
import java.util.List;
import java.util.Objects;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** The JSON of a {@link ClusterDefinition}, in ZooKeeper and in each data directory. */
public final class DefinitionFormat {
    private static final int FORMAT_VERSION = 2;
    private static final RecordCodec<HashedFields> HASH_CODEC = RecordCodec.of(HashedFields.class);

    private record Document(
            int formatVersion,
            long clusterId,
            @Nullable List<NodeDescriptor> founders,
            @Nullable List<Long> ancestorIds,

            int layoutNodeCount,
            int spreadHomeCount,
            @Nullable List<Integer> restoredShardIds) {}

    private record HashedFields(long clusterId, List<Long> ancestorIds, List<HashedFounder> founders) {}

    private record HashedFounder(int nodeId, long bootNonce, String location) {}

    private DefinitionFormat() {}

    public static byte[] encode(ClusterDefinition definition) throws IOException {
        return ChecksummedJson.encode(new Document(
                FORMAT_VERSION,
                definition.clusterId(),
                definition.founders(),
                definition.ancestorIds(),
                definition.layoutNodeCount(),
                definition.spreadHomeCount(),
                definition.restoredShardIds()));
    }

    /** Returns the JSON for a field of another document. */
    public static JsonNode encodeTree(ClusterDefinition definition) throws IOException {
        return Json.MAPPER.readTree(encode(definition));
    }

    public static ClusterDefinition decodeTree(String name, JsonNode tree) throws IOException {
        return decode(name, Json.MAPPER.writeValueAsBytes(tree));
    }

    /** Decodes version 1 or 2. Messages call the document {@code name}. */
    public static ClusterDefinition decode(String name, byte[] bytes) throws DamagedFileException {
        Document document = ChecksummedJson.decode(name, bytes, Document.class, FORMAT_VERSION);
        List<NodeDescriptor> founders = Objects.requireNonNullElse(document.founders, List.of());
        // Version 1 has no checksum.
        boolean valid = document.clusterId != 0 && !founders.isEmpty();
        for (int index = 0; index < founders.size(); index++) {
            NodeDescriptor founder = founders.get(index);
            valid &= founder.nodeId() == index + 1
                    && founder.hasWorld()
                    && founder.failureDomain() != null
                    && founder.peerAddress() != null
                    && founder.clientAddress() != null
                    && founder.adminAddress() != null;
        }
        if (!valid) {
            throw new DamagedFileException(
                    name + " is damaged: expected a clusterId, and complete founders with nodeId=1..N");
        }
        return new ClusterDefinition(
                document.clusterId,
                founders,
                Objects.requireNonNullElse(document.ancestorIds, List.of()),
                document.layoutNodeCount,
                document.spreadHomeCount,
                Objects.requireNonNullElse(document.restoredShardIds, List.of()));
    }

    /** Returns a hash, never 0, of the fields on which replicated state depends. Data directories store it. */
    public static long computeHash(ClusterDefinition definition) {
        List<HashedFounder> founders = definition.founders().stream()
                .map(founder -> new HashedFounder(founder.nodeId(), founder.bootNonce(), formatLocation(founder)))
                .toList();
        byte[] fields = HASH_CODEC.encode(new HashedFields(definition.clusterId(), definition.ancestorIds(), founders));
        return UUID.nameUUIDFromBytes(fields).getMostSignificantBits();
    }

    /** Without a zone, the hash equals that of releases before 0.4.0. */
    private static String formatLocation(NodeDescriptor founder) {
        return founder.hasZone() ? founder.zone() + "\n" + founder.failureDomain() : founder.failureDomain();
    }

    /** Returns the identifier of the world that release 0.3.0 restored from {@code backupClusterId} and never started. */
    public static long deriveClusterId(long backupClusterId) {
        byte[] name = ("restored " + backupClusterId).getBytes(StandardCharsets.UTF_8);
        return 1 + Math.floorMod(UUID.nameUUIDFromBytes(name).getMostSignificantBits(), Ids.MAX_ID - 1);
    }

    /** Returns whether {@link #deriveClusterId} gave {@code definition} its identifier. */
    public static boolean hasDerivedClusterId(ClusterDefinition definition) {
        return !definition.ancestorIds().isEmpty()
                && definition.clusterId()
                        == deriveClusterId(definition.ancestorIds().getLast());
    }

    public static long drawClusterId() {
        return new SecureRandom().nextLong(1, Ids.MAX_ID);
    }
}
