package dev.throng.protocol.codec;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import org.junit.jupiter.api.Test;

class RecordCodecTest {
    private enum Colour {
        RED,
        GREEN
    }

    private sealed interface Shape {}

    @Tag(3)
    private record Point() implements Shape {}

    @Tag(200)
    private record Circle(int radius) implements Shape {
        Circle {
            if (radius < 0) {
                throw new IllegalArgumentException("radius=%d is negative".formatted(radius));
            }
        }
    }

    private record Drawing(
            int x, long id, boolean visible, String name, Colour colour, List<Shape> shapes, List<Long> ids) {}

    private record Unsupported(double value) {}

    private static final RecordCodec<Drawing> CODEC = RecordCodec.of(Drawing.class);

    @Test
    void encodesComponentsInOrder() {
        var drawing = new Drawing(-1, 64, true, "é", Colour.GREEN, List.of(new Point(), new Circle(2)), List.of(1L));
        byte[] bytes = CODEC.encode(drawing);
        assertThat(bytes).containsExactly(1, 0x80, 1, 1, 2, 0xC3, 0xA9, 1, 2, 3, 200, 4, 1, 2);
        assertThat(CODEC.decode(bytes)).isEqualTo(drawing);
    }

    @Test
    void keepsExtremeValues() {
        var drawing = new Drawing(
                Integer.MIN_VALUE, Long.MAX_VALUE, false, "", Colour.RED, List.of(), List.of(Long.MIN_VALUE));
        assertThat(CODEC.decode(CODEC.encode(drawing))).isEqualTo(drawing);
    }

    @Test
    void reportsValueThatNestedConstructorRejects() {
        assertThatThrownBy(() -> CODEC.decode(new byte[] {0, 0, 0, 0, 0, 1, (byte) 200, 1, 0}))
                .isInstanceOf(MalformedMessageException.class)
                .hasMessage("radius=-1 is negative");
    }

    @Test
    void rejectsTypeWithoutEncoding() {
        assertThatThrownBy(() -> RecordCodec.of(Unsupported.class)).hasMessage("type=double has no encoding");
    }
}
