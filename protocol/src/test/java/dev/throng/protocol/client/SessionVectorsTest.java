package dev.throng.protocol.client;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.ObjectMapper;
import dev.throng.protocol.codec.MalformedMessageException;
import dev.throng.protocol.codec.RecordCodec;
import dev.throng.protocol.codec.Tag;
import dev.throng.protocol.game.Action;
import dev.throng.protocol.game.ActionStatus;
import dev.throng.protocol.game.EntityEvent;
import java.io.IOException;
import java.lang.reflect.RecordComponent;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;

/** Keeps the codecs, the published test vectors and docs/protocol.md in agreement. */
class SessionVectorsTest {
    private static final Path DOCUMENT = Path.of("../docs/protocol.md");
    private static final Path VECTORS = Path.of("src/test/resources/session-vectors.json");
    private static final Path GENERATED_VECTORS = Path.of("target/session-vectors.json");

    private record Family<T>(String name, Class<T> type, RecordCodec<T> codec, List<T> examples) {
        List<byte[]> encodeExamples() {
            return examples.stream().map(codec::encode).toList();
        }

        List<Object> describeExamples() {
            return examples.stream()
                    .map(example -> {
                        byte[] bytes = codec.encode(example);
                        return describeVector(example.getClass().getSimpleName(), bytes, describe(codec.decode(bytes)));
                    })
                    .toList();
        }
    }

    private static final List<Family<?>> FAMILIES = List.of(
            new Family<>("clientMessages", ClientMessage.class, ClientMessage.CODEC, SessionExamples.CLIENT_MESSAGES),
            new Family<>(
                    "gatewayMessages", GatewayMessage.class, GatewayMessage.CODEC, SessionExamples.GATEWAY_MESSAGES),
            new Family<>("actions", Action.class, Action.CODEC, SessionExamples.ACTIONS),
            new Family<>("events", EntityEvent.class, EntityEvent.CODEC, SessionExamples.EVENTS));

    @Test
    void publishedVectorsMatchTheCodecs() throws IOException {
        Map<String, Object> vectors = new LinkedHashMap<>();
        vectors.put("protocolVersion", SessionLimits.PROTOCOL_VERSION);
        FAMILIES.forEach(family -> vectors.put(family.name(), family.describeExamples()));
        var inputs = new TreeMap<>(Map.of("firstSequence", 1, "inputs", describe(SessionExamples.INPUTS)));
        vectors.put("inputMessages", List.of(describeVector("Inputs", SessionExamples.encodeInputs(), inputs)));
        var mapper = new ObjectMapper();
        mapper.writerWithDefaultPrettyPrinter().writeValue(GENERATED_VECTORS.toFile(), vectors);

        assertThat(mapper.readTree(VECTORS.toFile()))
                .as("after an intended change of format, copy %s to %s", GENERATED_VECTORS, VECTORS)
                .isEqualTo(mapper.readTree(GENERATED_VECTORS.toFile()));
    }

    @Test
    void everyRecordHasAnExampleAndATableRowWithItsFields() throws IOException {
        List<String> lines = Files.readAllLines(DOCUMENT);
        for (Family<?> family : FAMILIES) {
            for (Class<?> type : listRecords(family.type())) {
                assertThat(family.examples()).as(type.getName()).anyMatch(type::isInstance);
                var row = new StringBuilder("\\| %d \\| `%s` \\|"
                        .formatted(type.getAnnotation(Tag.class).value(), type.getSimpleName()));
                Arrays.stream(type.getRecordComponents()).forEach(field -> row.append(".*`" + field.getName()));
                assertThat(lines)
                        .as(row.toString())
                        .anyMatch(Pattern.compile(row.toString()).asPredicate());
            }
        }
    }

    @Test
    void documentListsEveryStatusWithItsValue() throws IOException {
        String document = Files.readString(DOCUMENT);
        ActionStatus[] statuses = ActionStatus.values();
        for (int value = 0; value < statuses.length; value++) {
            assertThat(document).contains("| %d | `%s`".formatted(value, statuses[value]));
        }
    }

    @Test
    void workedBytesAreEncodingsOfTheExamples() throws IOException {
        var hex = HexFormat.ofDelimiter(" ");
        List<String> encodings = new ArrayList<>(List.of(hex.formatHex(SessionExamples.encodeInputs())));
        FAMILIES.forEach(family -> family.encodeExamples().forEach(bytes -> encodings.add(hex.formatHex(bytes))));

        List<String> workedBytes = Pattern.compile("`((?:[0-9a-f]{2} )+[0-9a-f]{2})`")
                .matcher(Files.readString(DOCUMENT))
                .results()
                .map(match -> match.group(1))
                .toList();

        assertThat(workedBytes).hasSize(6).isSubsetOf(encodings);
    }

    @Test
    void mutatedBytesDecodeOrThrowMalformedMessageException() {
        var random = new SplittableRandom(1);
        int malformedCount = 0;
        int attemptCount = 0;
        for (Family<?> family : FAMILIES) {
            for (byte[] valid : family.encodeExamples()) {
                for (int round = 0; round < 1000; round++, attemptCount++) {
                    byte[] bytes = Arrays.copyOf(valid, Math.max(1, valid.length + random.nextInt(-2, 3)));
                    for (int count = random.nextInt(4); count > 0; count--) {
                        bytes[random.nextInt(bytes.length)] = (byte) random.nextInt();
                    }
                    try {
                        family.codec().decode(bytes);
                    } catch (MalformedMessageException e) {
                        malformedCount++;
                    }
                }
            }
        }
        assertThat(malformedCount).isStrictlyBetween(attemptCount / 2, attemptCount);
    }

    private static List<Class<?>> listRecords(Class<?> type) {
        return type.isRecord()
                ? List.of(type)
                : Arrays.stream(type.getPermittedSubclasses())
                        .flatMap(subtype -> listRecords(subtype).stream())
                        .toList();
    }

    private static Object describeVector(String type, byte[] bytes, Object fields) {
        return new TreeMap<>(Map.of("type", type, "hex", describe(bytes), "fields", fields));
    }

    /** Returns the JSON form: bytes in hexadecimal, statuses by name, and an input's action with its type. */
    private static Object describe(Object value) {
        return switch (value) {
            case null -> null;
            case byte[] bytes -> HexFormat.of().formatHex(bytes);
            case List<?> list -> list.stream().map(SessionVectorsTest::describe).toList();
            case Record record -> describeRecord(record);
            default -> value;
        };
    }

    private static Map<String, Object> describeRecord(Record record) {
        Map<String, Object> fields = new LinkedHashMap<>();
        for (RecordComponent component : record.getClass().getRecordComponents()) {
            try {
                Object value = component.getAccessor().invoke(record);
                fields.put(
                        component.getName(),
                        value instanceof Action action
                                ? describeVector(
                                        action.getClass().getSimpleName(),
                                        Action.CODEC.encode(action),
                                        describe(action))
                                : describe(value));
            } catch (ReflectiveOperationException e) {
                throw new LinkageError(component.toString(), e);
            }
        }
        return fields;
    }
}
