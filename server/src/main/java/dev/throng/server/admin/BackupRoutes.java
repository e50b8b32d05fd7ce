package dev.throng.server.admin;

import com.fasterxml.jackson.databind.JsonNode;
import dev.throng.protocol.game.Limits;
import dev.throng.protocol.node.ClusterDefinition;
import dev.throng.protocol.node.NodeDescriptor;
import dev.throng.protocol.settings.VersionedSettings;
import dev.throng.server.Json;
import dev.throng.server.registry.DefinitionFormat;
import dev.throng.world.backup.BackupCuts;
import dev.throng.world.backup.ShardCut;
import java.io.ByteArrayOutputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Starts an online backup, and serves the cuts of this node's replicas to {@link BackupClient}. */
public final class BackupRoutes {
    static final String START_PATH = "/api/peer/backup";
    static final String LIST_PATH = "/api/peer/backup/cuts";
    static final String HEADER_PATH = "/api/peer/backup/header";
    static final String CHUNKS_PATH = "/api/peer/backup/chunks";
    private static final Logger LOG = LoggerFactory.getLogger(BackupRoutes.class);
    private static final int RESPONSE_BYTES = 1 << 20;

    public record StartedBackup(long backupVersion, JsonNode definition, List<String> nodeAddresses) {}

    public record CutList(long clusterId, long bootNonce, List<Integer> shardIds) {}

    /** Two runs can divide one state into different chunks, so a request names the run with {@code bootNonce}. */
    record CutRequest(long backupVersion, long bootNonce, int shardId, int firstChunkIndex) {}

    record CutHeader(ShardCut.Header header, int chunkCount) {}

    private final NodeControl node;
    private final Supplier<BackupCuts> cuts;
    private final Supplier<ClusterDefinition> definition;
    private final long bootNonce;

    public BackupRoutes(
            NodeControl node, Supplier<BackupCuts> cuts, Supplier<ClusterDefinition> definition, long bootNonce) {
        this.node = node;
        this.cuts = cuts;
        this.definition = definition;
        this.bootNonce = bootNonce;
    }

    public Map<String, AdminServer.Route> createRoutes() {
        return Map.of(
                "POST " + START_PATH,
                _ -> Response.ofJson(startBackup()),
                "POST " + LIST_PATH,
                body -> Response.ofJson(new CutList(
                        node.findClusterId(),
                        bootNonce,
                        cuts.get().listShardIds(Json.MAPPER.readValue(body, long.class)))),
                "POST " + HEADER_PATH,
                body -> {
                    ShardCut cut = requireCut(Json.MAPPER.readValue(body, CutRequest.class));
                    return Response.ofJson(
                            new CutHeader(cut.header(), cut.chunks().size()));
                },
                "POST " + CHUNKS_PATH,
                body -> readChunks(Json.MAPPER.readValue(body, CutRequest.class)));
    }

    private StartedBackup startBackup() throws IOException {
        long changeId = ThreadLocalRandom.current().nextLong();
        VersionedSettings marker = node.readSettings().createBackupMarker(changeId);
        if (!node.proposeSettings(marker).includesChange(marker.version(), changeId)) {
            throw new ApiException(ApiException.CONFLICT, "the settings changed meanwhile; repeat the request");
        }
        LOG.atInfo().addKeyValue("backupVersion", marker.version()).log("Started a backup");
        return new StartedBackup(
                marker.version(),
                DefinitionFormat.encodeTree(definition.get()),
                node.listKnownNodes().stream()
                        .filter(NodeDescriptor::hasWorld)
                        .map(NodeDescriptor::adminAddress)
                        .distinct()
                        .toList());
    }

    /** The response is the number of chunks, and then each after its length. */
    private Response readChunks(CutRequest request) throws IOException {
        List<byte[]> chunks = requireCut(request).chunks();
        Limits.requireRange("firstChunkIndex", request.firstChunkIndex, 0, chunks.size() - 1);
        var bytes = new ByteArrayOutputStream();
        var output = new DataOutputStream(bytes);
        output.writeInt(0);
        int index = request.firstChunkIndex;
        while (index < chunks.size() && bytes.size() < RESPONSE_BYTES) {
            byte[] chunk = chunks.get(index++);
            output.writeInt(chunk.length);
            output.write(chunk);
        }
        return new Response(
                "application/octet-stream",
                ByteBuffer.wrap(bytes.toByteArray())
                        .putInt(index - request.firstChunkIndex)
                        .array());
    }

    private ShardCut requireCut(@Nullable CutRequest request) {
        ShardCut cut = request == null || request.bootNonce != bootNonce
                ? null
                : cuts.get().findCut(request.backupVersion, request.shardId);
        if (cut == null) {
            throw new ApiException(ApiException.NOT_FOUND, "this run of the node has no cut for " + request);
        }
        return cut;
    }
}
