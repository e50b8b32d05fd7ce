package dev.throng.world.feed;

import static org.assertj.core.api.Assertions.assertThat;

import dev.throng.protocol.codec.ByteReader;
import dev.throng.protocol.codec.ByteWriter;
import dev.throng.protocol.game.Limits;
import dev.throng.protocol.settings.Settings;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class FeedLogTest {
    private static final int SHARD_ID = 65;

    @Test
    void restoredLogsReturnWhatWasAppendedWithinTheByteLimit() {
        var random = new SplittableRandom(1);
        int retentionBytes = 100_000;
        Settings settings = Settings.DEFAULT.withFeedRetention(600, retentionBytes);
        List<FeedEvent> appended = new ArrayList<>();
        var log = new FeedLog();
        for (int entryIndex = 0; entryIndex < 400; entryIndex++) {
            log.advanceTime(Limits.TICK_MS, settings);
            for (int remaining = random.nextInt(20); remaining > 0; remaining--) {
                appended.add(new FeedEvent.Chat(appended.size(), 0, "x".repeat(random.nextInt(256))));
                log.appendEvent(appended.getLast());
            }
            log = restoreLog(log);

            int afterSequence = random.nextInt(appended.size() + 1);
            FeedSlice slice = log.readSlice(SHARD_ID, afterSequence, random.nextInt(1, 80_000));

            assertThat(slice.previousSequence()).isGreaterThanOrEqualTo(afterSequence);
            assertThat(slice.decodeEvents())
                    .extracting(FeedSlice.NumberedEvent::event)
                    .isEqualTo(appended.subList((int) slice.previousSequence(), (int) slice.lastSequence()));
            assertThat(slice.records().length > 0).isEqualTo(afterSequence < appended.size());
        }
        assertThat(log.readSlice(SHARD_ID, 0, Integer.MAX_VALUE).records().length)
                .isBetween(retentionBytes, retentionBytes + (70 << 10));
    }

    @Test
    void replicaBehindTheCursorLeavesItUnchanged() {
        var log = new FeedLog();
        log.appendEvent(new FeedEvent.Login(1));

        FeedSlice slice = log.readSlice(SHARD_ID, 5, 1_000);

        assertThat(List.of(slice.previousSequence(), slice.lastSequence())).containsOnly(5L);
        assertThat(slice.records()).isEmpty();
    }

    private static FeedLog restoreLog(FeedLog log) {
        var writer = new ByteWriter();
        List<byte[]> chunks = log.write(writer);
        var restored = new FeedLog();
        assertThat(restored.read(new ByteReader(writer.toByteArray()), chunks)).isEmpty();
        assertThat(restored.computeHash()).isEqualTo(log.computeHash());
        return restored;
    }
}
