package dev.throng.gateway.view;

import static org.assertj.core.api.Assertions.assertThat;

import dev.throng.gateway.stream.EntityRecord;
import dev.throng.protocol.client.ViewFormat;
import dev.throng.protocol.codec.ByteWriter;
import dev.throng.protocol.game.EntityEvent;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class VersionHistoryTest {
    private static final VersionHistory.Reader STRANGER = new VersionHistory.Reader() {
        @Override
        public long getGroupId() {
            return 0;
        }

        @Override
        public void onOwnEvent(long version, EntityEvent event) {}
    };

    @Test
    void retainsEventsAndStatesOfAllRecentVersionsThroughCompactions() {
        var random = new SplittableRandom(1);
        var history = new VersionHistory();
        List<byte[]> expected = new ArrayList<>();
        for (int version = 0; version < 5 * VersionHistory.CAPACITY; version++) {
            var record = new EntityRecord();
            record.version = version;
            record.x = random.nextInt(100_000);
            var encoding = new ByteWriter();
            if (random.nextInt(3) == 0) {
                var event = new byte[random.nextInt(1, 400)];
                random.nextBytes(event);
                var events = new ByteWriter();
                events.writeSigned(EntityRecord.AUDIENCE_ALL);
                events.writeBytes(event);
                record.events = events.toByteArray();
                encoding.writeByte(ViewFormat.EVENT);
                encoding.writeRaw(event, 0, event.length);
            }
            encoding.writeByte(ViewFormat.STATE);
            EntryEncoding.writeState(encoding, record);
            expected.add(encoding.toByteArray());
            history.advance(version - 1, version);
            history.storeVersion(record, EntryEncoding.NO_STEP);

            int oldest = Math.max(0, version - VersionHistory.CAPACITY + 1);
            for (int read : List.of(oldest, random.nextInt(oldest, version + 1), version)) {
                var written = new ByteWriter();
                history.writeVersion(written, read, STRANGER, false);
                assertThat(written.toByteArray()).as("version=%d", read).isEqualTo(expected.get(read));
            }
        }
    }
}
