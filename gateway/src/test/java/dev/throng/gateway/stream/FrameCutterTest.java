package dev.throng.gateway.stream;

import static org.assertj.core.api.Assertions.assertThat;

import dev.throng.protocol.codec.ByteWriter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class FrameCutterTest {
    private static final int SLOT_COUNT = 300;
    private static final long FRAME_NUMBER = 9;

    private final FrameCutter cutter = new FrameCutter();
    private final Random random = new Random(1);
    private final int[] wordsBySlot = new int[SLOT_COUNT];
    private final byte[][] recordsBySlot = new byte[SLOT_COUNT][];

    @Test
    void usualStepTakesThreeBytes() {
        var writer = new ByteWriter();

        PartialFrames.writeStep(writer, Step.encode(1, -1, 0, 64) | 1);

        assertThat(HexFormat.of().formatHex(writer.toByteArray())).isEqualTo("c30740");
    }

    @Test
    void expandedPartHasExactlyTheCoveredVersions() {
        for (int frameIndex = 0; frameIndex < 100; frameIndex++) {
            BitSet changedSlots = drawSlots();
            RegionFrame frame = createFrame(changedSlots);
            BitSet coveredSlots = drawSlots();
            for (int subscriberIndex = 0; subscriberIndex < 6; subscriberIndex++) {
                // The other blocks are those of the previous cut.
                coveredSlots.flip(random.nextInt(SLOT_COUNT));
                byte[] bytes = PartialFrames.expandPart(cutter.cutFrame(frame, coveredSlots), coveredSlots);
                var keptSlots = (BitSet) changedSlots.clone();
                keptSlots.and(coveredSlots);
                assertVersions(new RegionFrame(1, 0, 0, true, coveredSlots, bytes), keptSlots);
            }
        }
    }

    private void assertVersions(RegionFrame part, BitSet keptSlots) {
        assertThat(part.frameNumber).isEqualTo(FRAME_NUMBER);
        assertThat(part.wordCount).isEqualTo(keptSlots.cardinality());
        for (int slot : keptSlots.stream().toArray()) {
            int word = part.getWord(part.findWordIndex(slot));
            if (Step.isRecordOffset(wordsBySlot[slot])) {
                int offset = part.getRecordOffset(word);
                assertThat(Arrays.copyOfRange(part.bytes, offset, offset + recordsBySlot[slot].length))
                        .isEqualTo(recordsBySlot[slot]);
                assertThat(part.findDepartureSlot(slot)).isEqualTo(slot);
            } else {
                assertThat(word).isEqualTo(wordsBySlot[slot]);
            }
        }
    }

    /** Each slot with a record departs, and its number is its entity's identifier. */
    private RegionFrame createFrame(BitSet changedSlots) {
        var departures = new ByteWriter();
        var records = new ByteWriter();
        List<Integer> slots = new ArrayList<>(changedSlots.stream().boxed().toList());
        Collections.shuffle(slots, random);
        for (int slot : slots) {
            if (random.nextInt(10) == 0) {
                recordsBySlot[slot] = new byte[random.nextInt(1, 200)];
                random.nextBytes(recordsBySlot[slot]);
                wordsBySlot[slot] = records.size() << 2;
                records.writeRaw(recordsBySlot[slot], 0, recordsBySlot[slot].length);
                RegionFrame.writeDeparture(departures, slot, slot);
            } else {
                wordsBySlot[slot] = Step.encode(
                                random.nextInt(-18, 18),
                                random.nextInt(-18, 18),
                                random.nextInt(-18, 18),
                                random.nextInt(256))
                        | Math.max(1, random.nextInt(-10, 4));
            }
        }
        return new RegionFrame(
                1,
                0,
                0,
                true,
                null,
                RegionFrame.encodeFrame(FRAME_NUMBER, changedSlots.toLongArray(), wordsBySlot, departures, records));
    }

    /** Returns none, some or all of the slots below a random limit. */
    private BitSet drawSlots() {
        var slots = new BitSet();
        int density = random.nextInt(5);
        for (int slot = random.nextInt(SLOT_COUNT); slot >= 0; slot--) {
            slots.set(slot, random.nextInt(4) < density);
        }
        return slots;
    }
}
