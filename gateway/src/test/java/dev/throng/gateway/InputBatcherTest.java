package dev.throng.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import dev.throng.gateway.metrics.Counters;
import dev.throng.gateway.view.fixture.FakeNode;
import dev.throng.gateway.view.fixture.FakeRegion;
import dev.throng.gateway.view.fixture.FakeWorld;
import dev.throng.protocol.game.Action;
import dev.throng.protocol.game.Input;
import dev.throng.protocol.game.Limits;
import dev.throng.protocol.node.GatewayRequest;
import dev.throng.protocol.node.InputRecords;
import dev.throng.protocol.node.NodeEnvironment;
import dev.throng.protocol.node.Rectangle;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class InputBatcherTest {
    @Test
    void inputsOfAllThreadsLeaveTogetherJustBeforeTheirOwnRegionsTick() {
        var world = new FakeWorld(1, 3);
        // A batch is earlier by the delay of the latest renewal.
        world.network.maxDelayMs = 0;
        world.addRegion(new Rectangle(0, 0, 1_000, 1_000), 1).phaseMs = 7;
        world.addRegion(Rectangle.WORLD, 2).phaseMs = 31;
        world.behaviour = _ -> {};
        world.addEntity(2, 2_000, 0);
        world.connectClient(world.addEntity(1, 0, 0), 3);
        world.runFor(2_000);
        FakeNode gateway = world.getNode(3);
        List<GatewayRequest.Inputs> batches = new ArrayList<>();
        InputBatcher batcher = createBatcher(gateway, batches);
        List<InputBuffer> buffers = List.of(batcher.createBuffer(), batcher.createBuffer());

        for (FakeRegion region : world.regions) {
            for (int leadMs = 4; leadMs < Limits.TICK_MS; leadMs++) {
                runUntil(world, batcher, Math.floorMod(region.phaseMs - leadMs, Limits.TICK_MS));
                buffers.forEach(buffer -> buffer.addRecord(region.regionId, 1, 1, 1, new Input(0, 0, 0, 0, null), 0));
                runUntil(world, batcher, region.phaseMs - 1);

                assertThat(batches)
                        .singleElement()
                        .matches(batch -> batch.shardId() == region.regionId && batch.inputCount() == 2);
                batches.clear();
            }
        }
    }

    @ParameterizedTest
    @CsvSource({"23, 1", "24, 2"})
    void onlyManyInputsGetAnEarlyBatch(int inputCount, int expectedBatchCount) {
        var world = new FakeWorld(1, 3);
        world.network.maxDelayMs = 1;
        FakeRegion region = world.addRegion(Rectangle.WORLD, 1);
        region.phaseMs = 0;
        world.connectClient(world.addEntity(1, 0, 0), 3);
        world.runFor(2_000);
        List<GatewayRequest.Inputs> batches = new ArrayList<>();
        InputBatcher batcher = createBatcher(world.getNode(3), batches);
        InputBuffer buffer = batcher.createBuffer();
        var input = new Input(0, 0, 0, 0, null);
        runUntil(world, batcher, 10);
        IntStream.range(0, inputCount).forEach(index -> buffer.addRecord(region.regionId, index + 1, 1, 1, input, 0));
        runUntil(world, batcher, 30);
        buffer.addRecord(region.regionId, 1, 1, 2, input, 0);
        runUntil(world, batcher, 49);
        assertThat(batches).hasSize(expectedBatchCount);
        assertThat(batches.stream().mapToInt(GatewayRequest.Inputs::inputCount).sum())
                .isEqualTo(inputCount + 1);
    }

    @Test
    void largeBatchIsDividedBetweenRecords() {
        var world = new FakeWorld(1, 1);
        int regionId = world.addRegion(Rectangle.WORLD, 1).regionId;
        world.runFor(100);
        FakeNode gateway = world.getNode(1);
        List<GatewayRequest.Inputs> batches = new ArrayList<>();
        InputBatcher batcher = createBatcher(gateway, batches);
        InputBuffer buffer = batcher.createBuffer();
        var input = new Input(0, 0, 0, 0, new Action.Custom(new byte[Limits.MAX_CUSTOM_BYTES]));
        // The windows of 1,000 sessions exceed the limit of a message.
        List<Long> sequences = LongStream.rangeClosed(1, 64_000).boxed().toList();
        sequences.forEach(sequence -> buffer.addRecord(regionId, 1, 1, sequence, input, 0));

        batcher.poll();

        assertThat(batches).extracting(batch -> batch.records().length).allMatch(length -> length <= 256 << 10);
        List<Long> sentSequences = new ArrayList<>();
        batches.forEach(batch ->
                InputRecords.readRecords(batch.records(), (_, _, sequence, _, _, _) -> sentSequences.add(sequence)));
        assertThat(sentSequences).isEqualTo(sequences);
        assertThat(batches.stream().mapToInt(GatewayRequest.Inputs::inputCount).sum())
                .isEqualTo(sequences.size());
    }

    /** Its targets are never refreshed again, as if the cluster thread had stalled. */
    private static InputBatcher createBatcher(FakeNode gateway, List<GatewayRequest.Inputs> batches) {
        var targets = new InputTargets(gateway.mirror);
        gateway.directory.getShards().forEach(targets::onAdvertisement);
        targets.refresh(gateway.mirror.nanoTime());
        var environment = new NodeEnvironment(
                1,
                gateway.mirror::nanoTime,
                new SplittableRandom(1),
                (_, _, message) -> batches.add((GatewayRequest.Inputs) GatewayRequest.CODEC.decode(message)));
        return new InputBatcher(environment, targets, new Counters());
    }

    private static void runUntil(FakeWorld world, InputBatcher batcher, int phaseMs) {
        do {
            world.runFor(1);
            batcher.poll();
        } while (world.network.getNowMs() % Limits.TICK_MS != phaseMs);
    }
}
