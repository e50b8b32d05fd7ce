import dev.throng.protocol.game.*;
import dev.throng.protocol.node.*;
import dev.throng.replication.Replica;
import dev.throng.replication.storage.BlobStore;
import dev.throng.server.backup.WorldArchive;
import dev.throng.server.registry.DefinitionFormat;
import dev.throng.world.entity.Avatar;
import dev.throng.world.home.HomeState;
import dev.throng.world.shard.*;
import java.io.*;
import java.lang.reflect.Proxy;
import java.nio.file.*;
import java.util.*;
import java.util.zip.*;

/** Copies the online backup of an empty world, and adds stored accounts to its home shard. Arguments: SOURCE TARGET ACCOUNTS. */
public final class FillArchive {
    public static void main(String[] arguments) throws IOException {
        try (var source = WorldArchive.open(Path.of(arguments[0]));
                var sourceZip = new ZipFile(arguments[0]);
                var target = new ZipOutputStream(new BufferedOutputStream(Files.newOutputStream(Path.of(arguments[1]))))) {
            ClusterDefinition cluster = DefinitionFormat.decodeTree("source", source.readManifest().definition());
            int homeId = cluster.getHomeShardId(0);
            List<byte[]> chunks = fillHome(cluster, source.readSnapshot(homeId), Integer.parseInt(arguments[2]));
            target.setComment(sourceZip.getComment());
            target.setLevel(Deflater.BEST_SPEED);
            for (ZipEntry entry : sourceZip.stream().toList()) {
                target.putNextEntry(new ZipEntry(entry.getName()));
                if (entry.getName().equals("shards/" + homeId)) {
                    var output = new DataOutputStream(target);
                    for (byte[] chunk : chunks) {
                        output.writeInt(chunk.length);
                        output.write(chunk);
                    }
                    System.out.println("snapshotBytes=" + output.size());
                } else {
                    sourceZip.getInputStream(entry).transferTo(target);
                }
            }
        }
    }

    private static List<byte[]> fillHome(ClusterDefinition cluster, List<byte[]> snapshot, int accountCount) {
        int homeId = cluster.getHomeShardId(0);
        var environment = new NodeEnvironment(1, () -> 0, new SplittableRandom(1), (_, _, _) -> {});
        var context = new NodeContext(environment, cluster.founders().getFirst(), cluster, WorldTiming.DEFAULT);
        var outbox = new Outbox(homeId, cluster);
        var home = new HomeState(cluster, outbox, context.getMetrics(), BlobStore.HEAP);
        var replica = (Replica) Proxy.newProxyInstance(
                Replica.class.getClassLoader(), new Class<?>[] {Replica.class}, (_, _, _) -> homeId);
        var shard = new ShardReplica(context, replica, outbox, home, context.getRules(), BlobStore.HEAP, null, null);
        shard.restoreSnapshot(snapshot);
        var random = new SplittableRandom(1);
        for (long id = 20_000_000; id < 20_000_000 + accountCount; id++) {
            byte[] row = createAccount(id, random).encodeForHandoff();
            home.getTables().partitioned().getFirst().setEncoding(id, row, row.length);
        }
        return shard.takeSnapshot();
    }

    /** A regular player: 8 items, and full histories of sessions and results. */
    private static Avatar createAccount(long id, SplittableRandom random) {
        Avatar avatar = Avatar.create(id, new byte[0]);
        avatar.spawn(new Position(random.nextInt(Limits.WORLD_SIZE), random.nextInt(Limits.WORLD_SIZE), 0));
        for (int session = 0; session < 8; session++) {
            avatar.startSession(random.nextLong(1, Ids.MAX_ID));
            avatar.endSession();
        }
        long sequence = 20 * 3_600 * 20;
        for (int result = 0; result < Limits.MAX_UNRESOLVED_ACTIONS; result++) {
            avatar.complete(sequence += random.nextInt(1, 200), ActionStatus.OK);
        }
        return avatar;
    }
}
