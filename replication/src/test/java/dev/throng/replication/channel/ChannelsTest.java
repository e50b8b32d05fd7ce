package dev.throng.replication.channel;

import static org.assertj.core.api.Assertions.assertThat;

import dev.throng.protocol.codec.ByteReader;
import dev.throng.protocol.codec.ByteWriter;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ChannelsTest {
    private static final int SOURCE_ID = 1;
    private static final int TARGET_ID = 2;
    private static final int MESSAGE_COUNT = 2_000;

    private final List<Runnable> packets = new ArrayList<>();
    private final List<Integer> receivedNumbers = new ArrayList<>();
    private final Shard source = new Shard(SOURCE_ID);
    private final Shard target = new Shard(TARGET_ID);
    private long nowNs;

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4, 5})
    void deliversOnceInOrderThroughLossRepeatsReorderingAndLeaderChanges(long seed) {
        var random = new SplittableRandom(seed);
        int sentCount = 0;
        for (int step = 0; step < 100 * MESSAGE_COUNT; step++) {
            nowNs += TimeUnit.MILLISECONDS.toNanos(1);
            Shard shard = random.nextBoolean() ? source : target;
            int choice = random.nextInt(100);
            if (choice < 5 && sentCount < MESSAGE_COUNT) {
                source.channels.send(TARGET_ID, encodeNumber(sentCount++, Integer.BYTES));
            } else if (choice == 5) {
                shard.replaceLeader();
            } else if (choice < 60) {
                shard.commitEntry();
            } else if (!packets.isEmpty()) {
                int index = random.nextInt(packets.size());
                Runnable packet = random.nextInt(5) == 0 ? packets.get(index) : packets.remove(index);
                if (random.nextInt(5) != 0) {
                    packet.run();
                }
            }
        }

        assertThat(receivedNumbers)
                .isEqualTo(IntStream.range(0, MESSAGE_COUNT).boxed().toList());
        assertThat(source.channels.countOutboxMessages()).isZero();
    }

    @Test
    void acknowledgesOnlyCommittedMessages() {
        source.channels.send(TARGET_ID, encodeNumber(0, Integer.BYTES));
        source.commitEntry();
        packets.removeFirst().run();
        target.pump.flush(nowNs);

        assertThat(packets).isEmpty();
        target.commitEntry();
        packets.removeFirst().run();
        source.commitEntry();
        assertThat(source.channels.countOutboxMessages()).isZero();
    }

    @Test
    void resendsAtOnceWhenTargetHasANewTerm() {
        source.channels.send(TARGET_ID, encodeNumber(0, Integer.BYTES));
        source.commitEntry();
        packets.removeFirst().run();
        target.replaceLeader();

        source.pump.flush(nowNs);
        packets.removeFirst().run();
        target.commitEntry();

        assertThat(receivedNumbers).containsExactly(0);
    }

    @Test
    void sendsBacklogInSeveralBatches() {
        IntStream.range(0, 100).forEach(number -> source.channels.send(TARGET_ID, encodeNumber(number, 64 << 10)));
        source.commitEntry();
        packets.removeFirst().run();
        target.commitEntry();
        assertThat(receivedNumbers).hasSizeBetween(1, 10);

        while (!packets.isEmpty()) {
            packets.removeFirst().run();
            source.commitEntry();
            target.commitEntry();
        }
        assertThat(receivedNumbers).isEqualTo(IntStream.range(0, 100).boxed().toList());
    }

    private static byte[] encodeNumber(int number, int byteCount) {
        return ByteBuffer.allocate(byteCount).putInt(number).array();
    }

    private final class Shard implements ChannelPump.Link {
        private final int shardId;
        private Channels channels = new Channels();
        private ChannelPump pump;
        private long term;

        Shard(int shardId) {
            this.shardId = shardId;
            pump = new ChannelPump(shardId, channels, this);
        }

        void commitEntry() {
            pump.takeAcknowledgements().forEach(channels::acknowledge);
            List<Channels.Batch> batches = pump.takeBatches();
            batches.forEach(batch -> channels.deliver(
                    batch,
                    payload -> receivedNumbers.add(ByteBuffer.wrap(payload).getInt())));
            pump.onCommitted(batches, nowNs);
        }

        void replaceLeader() {
            term++;
            var snapshot = new ByteWriter();
            channels.write(snapshot);
            channels = new Channels();
            channels.read(new ByteReader(snapshot.toByteArray()));
            pump = new ChannelPump(shardId, channels, this);
        }

        @Override
        public long findLeaderTerm(int otherShardId) {
            return (otherShardId == TARGET_ID ? target : source).term;
        }

        @Override
        public void sendBatch(int targetShardId, Channels.Batch batch) {
            packets.add(() -> target.pump.onBatch(batch));
        }

        @Override
        public void sendAcknowledgement(int sourceShardId, Channels.Acknowledgement acknowledgement) {
            packets.add(() -> source.pump.onAcknowledgement(acknowledgement, nowNs));
        }
    }
}
