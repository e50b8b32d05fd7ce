package dev.throng.server.admin;

import dev.throng.server.Json;
import dev.throng.server.security.Credentials;
import dev.throng.world.backup.ShardCut;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.List;

/** Calls {@link BackupRoutes}. It is thread-safe. */
public final class BackupClient implements AutoCloseable {
    private final AdminClient admin;

    public BackupClient(Credentials credentials) {
        // The nodes are called at their advertised addresses, as they call each other.
        admin = AdminClient.createForServer(credentials);
    }

    /** Throws {@link IOException} if the request may be repeated. */
    public BackupRoutes.StartedBackup startBackup(String address) throws IOException {
        return Json.MAPPER.treeToValue(
                admin.sendChange(address, "POST", BackupRoutes.START_PATH, new byte[0]),
                BackupRoutes.StartedBackup.class);
    }

    public BackupRoutes.CutList listCuts(String address, long backupVersion) throws IOException {
        return Json.MAPPER.readValue(
                admin.post(address, BackupRoutes.LIST_PATH, backupVersion), BackupRoutes.CutList.class);
    }

    /** Writes the chunks of a cut to {@code output}, each after its length. A failure of {@code output} is unchecked, since no other node helps. */
    public ShardCut.Header fetchCut(
            String address, long bootNonce, long backupVersion, int shardId, OutputStream output) throws IOException {
        BackupRoutes.CutHeader cut = Json.MAPPER.readValue(
                admin.post(
                        address,
                        BackupRoutes.HEADER_PATH,
                        new BackupRoutes.CutRequest(backupVersion, bootNonce, shardId, 0)),
                BackupRoutes.CutHeader.class);
        int chunkIndex = 0;
        while (chunkIndex < cut.chunkCount()) {
            byte[] bytes = admin.post(
                    address,
                    BackupRoutes.CHUNKS_PATH,
                    new BackupRoutes.CutRequest(backupVersion, bootNonce, shardId, chunkIndex));
            chunkIndex += ByteBuffer.wrap(bytes).getInt();
            try {
                output.write(bytes, Integer.BYTES, bytes.length - Integer.BYTES);
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        }
        return cut.header();
    }

    /** Returns the copy of the first node that has an intact one. */
    public byte[] fetchJar(List<String> addresses, long rulesId) throws IOException {
        var failure = new IOException("no node has the rules jar with rulesId=%016x".formatted(rulesId));
        for (String address : addresses) {
            try {
                return admin.fetchRulesJar(address, rulesId);
            } catch (IOException e) {
                failure.addSuppressed(e);
            }
        }
        throw failure;
    }

    @Override
    public void close() {
        admin.close();
    }
}
