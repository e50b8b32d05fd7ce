import dev.throng.protocol.settings.Settings;
import dev.throng.world.feed.FeedEvent;
import dev.throng.world.feed.FeedLog;
import java.lang.management.ManagementFactory;

/** Prints a replica's CPU time per event, with warm caches: java -cp 'RELEASE/lib/*' AppendCost.java */
void main() {
    var log = new FeedLog();
    var random = new java.util.SplittableRandom(1);
    for (int round = 0; round < 5; round++) {
        long startNs = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
        for (int entryIndex = 0; entryIndex < 100_000; entryIndex++) {
            log.advanceTime(50, Settings.DEFAULT);
            for (int index = 0; index < 20; index++) {
                long avatarId = random.nextInt(460_000);
                log.appendEvent(index % 4 == 0
                        ? new FeedEvent.Trade(avatarId, avatarId + 1, avatarId * 16, 0)
                        : new FeedEvent.Chat(avatarId, 0, "a chat of twenty bytes"));
            }
        }
        var retained = log.readSlice(1, 0, Integer.MAX_VALUE);
        System.out.printf("%d ns per event, %d events retained%n",
                (ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() - startNs) / 2_000_000,
                retained.lastSequence() - retained.previousSequence());
    }
}
