package dev.throng.server.admin;

import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import com.fasterxml.jackson.core.JsonLocation;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.StreamReadFeature;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonMappingException;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.MapperFeature;
import com.fasterxml.jackson.databind.cfg.CoercionAction;
import com.fasterxml.jackson.databind.cfg.CoercionInputShape;
import com.fasterxml.jackson.databind.exc.MismatchedInputException;
import com.fasterxml.jackson.databind.exc.UnrecognizedPropertyException;
import com.fasterxml.jackson.databind.exc.ValueInstantiationException;
import com.fasterxml.jackson.databind.json.JsonMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.databind.type.LogicalType;
import java.io.IOException;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Reads JSON that people write. It coerces nothing, and each error is an {@link IllegalArgumentException} with the path of its field. */
final class StrictJson {
    static final JsonMapper MAPPER = JsonMapper.builder()
            .enable(StreamReadFeature.STRICT_DUPLICATE_DETECTION)
            .enable(
                    DeserializationFeature.FAIL_ON_TRAILING_TOKENS,
                    DeserializationFeature.FAIL_ON_NULL_FOR_PRIMITIVES,
                    DeserializationFeature.FAIL_ON_NUMBERS_FOR_ENUMS)
            .disable(DeserializationFeature.ACCEPT_FLOAT_AS_INT)
            .disable(MapperFeature.ALLOW_COERCION_OF_SCALARS)
            .withCoercionConfig(
                    LogicalType.Textual,
                    config -> Arrays.stream(CoercionInputShape.values())
                            .filter(shape ->
                                    shape != CoercionInputShape.String && shape != CoercionInputShape.EmptyString)
                            .forEach(shape -> config.setCoercion(shape, CoercionAction.Fail)))
            .defaultSetterInfo(JsonSetter.Value.construct(Nulls.FAIL, Nulls.FAIL))
            .build();

    private StrictJson() {}

    /** {@code body} is UTF-8, UTF-16 or UTF-32, with or without a byte order mark. */
    static ObjectNode parseObject(byte[] body) throws IOException {
        JsonNode document;
        try {
            document = MAPPER.readTree(body);
        } catch (JsonProcessingException e) {
            JsonLocation location = e.getLocation();
            String position = location == null
                    ? ""
                    : " at line=%d column=%d".formatted(location.getLineNr(), location.getColumnNr());
            throw new IllegalArgumentException("invalid JSON%s: %s".formatted(position, e.getOriginalMessage()), e);
        }
        if (!(document instanceof ObjectNode fields)) {
            throw new IllegalArgumentException("the document must be a JSON object");
        }
        return fields;
    }

    /** Every component of {@code type} is required. */
    static <T> T bindRecord(ObjectNode fields, Class<T> type) {
        try {
            return MAPPER.treeToValue(fields, type);
        } catch (JsonProcessingException e) {
            throw new IllegalArgumentException(describeError(e), e);
        }
    }

    private static String describeError(JsonProcessingException error) {
        String path = error instanceof JsonMappingException mapping ? formatPath(mapping.getPath()) : "";
        return switch (error) {
            case UnrecognizedPropertyException unknown ->
                "%s is unknown; the fields are %s".formatted(path, joinSorted(unknown.getKnownPropertyIds()));
            // A record's own message starts with the name of its component.
            case ValueInstantiationException invalid
            when invalid.getCause() instanceof IllegalArgumentException cause ->
                (path.isEmpty() ? "" : path + ".") + cause.getMessage();
            case MismatchedInputException mismatch ->
                "%s must be %s".formatted(path, describeType(mismatch.getTargetType()));
            default -> "%s: %s".formatted(path, error.getOriginalMessage());
        };
    }

    private static String describeType(@Nullable Class<?> type) {
        if (type == int.class || type == long.class) {
            return "an integer";
        } else if (type == boolean.class) {
            return "true or false";
        } else if (type == String.class) {
            return "a string";
        } else if (type == byte[].class) {
            return "a string in Base64";
        } else if (type != null && type.isEnum()) {
            return "one of " + joinSorted(List.of(type.getEnumConstants()));
        }
        return type != null && List.class.isAssignableFrom(type) ? "an array" : "an object";
    }

    private static String joinSorted(Collection<?> values) {
        return values.stream().map(String::valueOf).sorted().collect(Collectors.joining(", "));
    }

    private static String formatPath(List<JsonMappingException.Reference> path) {
        return path.stream()
                .map(step -> step.getFieldName() == null ? "[" + step.getIndex() + "]" : "." + step.getFieldName())
                .collect(Collectors.joining())
                .replaceFirst("^\\.", "");
    }
}
