package dev.throng.protocol.datagram;

import dev.throng.protocol.codec.ByteReader;
import dev.throng.protocol.codec.ByteWriter;
import dev.throng.protocol.codec.MalformedMessageException;
import java.util.Arrays;
import java.util.List;

/** The exclusive or of consecutive segments, padded with zeros, and of their lengths. It restores any one of them. */
record Parity(long firstSequence, int segmentCount, int lengthXor, byte[] bytes) {
    static Parity combineSegments(List<Segment> segments) {
        int maxLength = 0;
        int lengthXor = 0;
        for (Segment segment : segments) {
            maxLength = Math.max(maxLength, segment.length());
            lengthXor ^= segment.length();
        }
        var bytes = new byte[maxLength];
        segments.forEach(segment -> segment.xorInto(bytes));
        return new Parity(segments.getFirst().sequence(), segments.size(), lengthXor, bytes);
    }

    static Parity readFrom(ByteReader reader) {
        return new Parity(
                DatagramFormat.readSequence(reader),
                reader.readBounded(DatagramFormat.MAX_PARITY_GROUP_SIZE),
                reader.readBounded(Short.MAX_VALUE),
                reader.readBytes());
    }

    void writeTo(ByteWriter writer) {
        writer.writeVarint(firstSequence);
        writer.writeVarint(segmentCount);
        writer.writeVarint(lengthXor);
        writer.writeBytes(bytes);
    }

    /** Returns the segment {@code sequence}, given all the other segments of the group. */
    Segment restoreSegment(long sequence, List<Segment> others) {
        byte[] restored = bytes.clone();
        int length = lengthXor;
        for (Segment other : others) {
            requireCovered(other.length());
            other.xorInto(restored);
            length ^= other.length();
        }
        requireCovered(length);
        return new Segment(sequence, Arrays.copyOf(restored, length));
    }

    private void requireCovered(int segmentBytes) {
        if (segmentBytes > bytes.length) {
            throw new MalformedMessageException(
                    "segmentBytes=%d exceeds parityBytes=%d".formatted(segmentBytes, bytes.length));
        }
    }
}
