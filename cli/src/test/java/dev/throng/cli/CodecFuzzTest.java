package dev.throng.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.tngtech.archunit.core.domain.JavaField;
import com.tngtech.archunit.core.domain.JavaModifier;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import dev.throng.protocol.codec.ByteReader;
import dev.throng.protocol.codec.MalformedMessageException;
import dev.throng.protocol.codec.RecordCodec;
import java.lang.reflect.Field;
import java.util.Comparator;
import java.util.HexFormat;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.junit.jupiter.api.Named;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Fuzzes every {@link RecordCodec} of the product: the messages of clients and peers, log entries and snapshots. */
class CodecFuzzTest {
    private static final int MIN_INPUT_COUNT = 5_000;

    /** A codec with strict validation accepts few inputs, so it gets more, until this many have been decoded. */
    private static final int MIN_DECODED_COUNT = 5;

    private static final int MAX_INPUT_COUNT = 1_000_000;
    private static final int MAX_INPUT_BYTES = 256;

    static Stream<Named<Field>> listCodecFields() {
        return new ClassFileImporter()
                .withImportOption(new ImportOption.DoNotIncludeTests()).importPackages("dev.throng").stream()
                        .flatMap(type -> type.getFields().stream())
                        .filter(field -> field.getRawType().isEquivalentTo(RecordCodec.class)
                                && field.getModifiers().contains(JavaModifier.STATIC))
                        .sorted(Comparator.comparing(JavaField::getFullName))
                        .map(field -> Named.of(field.getFullName(), field.reflect()));
    }

    @ParameterizedTest
    @MethodSource("listCodecFields")
    void decodesOrThrowsMalformedMessageException(Field field) throws IllegalAccessException {
        field.setAccessible(true);
        assertThat(countDecodedInputs((RecordCodec<?>) field.get(null))).isGreaterThanOrEqualTo(MIN_DECODED_COUNT);
    }

    private static <T> int countDecodedInputs(RecordCodec<T> codec) {
        var random = new SplittableRandom(1);
        int decodedCount = 0;
        for (int index = 0; index < (decodedCount < MIN_DECODED_COUNT ? MAX_INPUT_COUNT : MIN_INPUT_COUNT); index++) {
            byte[] input = createInput(random);
            T value;
            try {
                value = codec.read(new ByteReader(input));
            } catch (MalformedMessageException _) {
                continue;
            } catch (RuntimeException e) {
                throw new AssertionError("input=" + HexFormat.of().formatHex(input), e);
            }
            byte[] encoded = codec.encode(value);
            assertThat(codec.encode(codec.decode(encoded)))
                    .as("input=%s", HexFormat.of().formatHex(input))
                    .isEqualTo(encoded);
            decodedCount++;
        }
        return decodedCount;
    }

    /** Most bytes are small, so that tags and lengths are often valid and decoding reaches the nested records. */
    private static byte[] createInput(RandomGenerator random) {
        var input = new byte[random.nextInt(MAX_INPUT_BYTES)];
        int[] bounds = {3, 3, 3, 3, 3, 24, 24, 256};
        for (int index = 0; index < input.length; index++) {
            input[index] = (byte) random.nextInt(bounds[random.nextInt(bounds.length)]);
        }
        return input;
    }
}
