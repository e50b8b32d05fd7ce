package dev.throng.loadtest.scenario;

import com.fasterxml.jackson.databind.JsonNode;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Function;

/** A JSON object whose accessors validate each field, and which rejects the fields that no accessor has read. */
final class JsonFields {
    private static final int MAX_QUOTED_LENGTH = 60;

    private final JsonNode node;
    private final String path;
    private final Set<String> knownNames = new LinkedHashSet<>();

    private JsonFields(JsonNode node, String path) {
        this.node = node;
        this.path = path;
    }

    /** Converts the object {@code node} at {@code path}, which is empty for the top level. */
    static <T> T convert(JsonNode node, String path, Function<JsonFields, T> converter) {
        if (!node.isObject()) {
            throw new ScenarioException(
                    path.isEmpty() ? "top level" : path, "expected an object, found " + quote(node));
        }
        var fields = new JsonFields(node, path);
        T value = converter.apply(fields);
        node.fieldNames().forEachRemaining(name -> {
            if (!fields.knownNames.contains(name)) {
                throw fields.createError(name, "unknown field; expected one of " + fields.knownNames);
            }
        });
        return value;
    }

    boolean has(String name) {
        knownNames.add(name);
        return node.has(name);
    }

    String getText(String name) {
        JsonNode value = getValue(name);
        if (!value.isTextual() || value.textValue().isBlank()) {
            throw createMismatch(name, "a string that is not blank");
        }
        return value.textValue();
    }

    <E extends Enum<E>> E getConstant(String name, Class<E> type) {
        List<E> constants = List.of(type.getEnumConstants());
        List<String> names = constants.stream().map(Fault::formatName).toList();
        int index = names.indexOf(getValue(name).asText());
        if (index < 0) {
            throw createMismatch(name, "one of " + names);
        }
        return constants.get(index);
    }

    boolean getFlag(String name) {
        if (has(name) && !getValue(name).isBoolean()) {
            throw createMismatch(name, "true or false");
        }
        return node.path(name).booleanValue();
    }

    long getInteger(String name, long min, long max) {
        JsonNode value = getValue(name);
        if (!value.canConvertToExactIntegral()
                || !value.canConvertToLong()
                || value.longValue() < min
                || value.longValue() > max) {
            throw createMismatch(name, "an integer in %d..%d".formatted(min, max));
        }
        return value.longValue();
    }

    double getNumber(String name, double min, double max) {
        JsonNode value = getValue(name);
        if (!value.isNumber() || value.doubleValue() < min || value.doubleValue() > max) {
            throw createMismatch(name, "a number in %s..%s".formatted(formatNumber(min), formatNumber(max)));
        }
        return value.doubleValue();
    }

    double getNumber(String name, double min, double max, double defaultValue) {
        return has(name) ? getNumber(name, min, max) : defaultValue;
    }

    <T> T getObject(String name, Function<JsonFields, T> converter) {
        return convert(getValue(name), getPath(name), converter);
    }

    /** Converts each element of an array of objects. An absent array is empty. */
    <T> List<T> getList(String name, Function<JsonFields, T> converter) {
        if (has(name) && !getValue(name).isArray()) {
            throw createMismatch(name, "an array");
        }
        List<T> values = new ArrayList<>();
        for (JsonNode element : node.path(name)) {
            values.add(convert(element, "%s[%d]".formatted(getPath(name), values.size()), converter));
        }
        return values;
    }

    /** Returns an array of at least one integer. */
    List<Integer> getIntegers(String name, int min, int max) {
        JsonNode array = getValue(name);
        if (!array.isArray()
                || array.isEmpty()
                || !array.valueStream()
                        .allMatch(value -> value.isInt() && value.asInt() >= min && value.asInt() <= max)) {
            throw createMismatch(name, "an array of integers in %d..%d".formatted(min, max));
        }
        return array.valueStream().map(JsonNode::asInt).toList();
    }

    /** Returns an array of strings. An absent array is empty. */
    List<String> getTexts(String name) {
        JsonNode array = node.path(name);
        if (has(name) && !(array.isArray() && array.valueStream().allMatch(JsonNode::isTextual))) {
            throw createMismatch(name, "an array of strings");
        }
        return array.valueStream().map(JsonNode::textValue).toList();
    }

    ScenarioException createError(String name, String problem) {
        return new ScenarioException(getPath(name), problem);
    }

    ScenarioException createMismatch(String name, String expected) {
        return createError(name, "expected %s, found %s".formatted(expected, quote(node.path(name))));
    }

    private JsonNode getValue(String name) {
        if (!has(name)) {
            List<String> presentNames = new ArrayList<>();
            node.fieldNames().forEachRemaining(presentNames::add);
            throw createError(name, "required field is missing; the object has " + presentNames);
        }
        return node.get(name);
    }

    private String getPath(String name) {
        return path.isEmpty() ? name : path + "." + name;
    }

    private static String quote(JsonNode value) {
        String text = value.isMissingNode() ? "nothing" : value.toString();
        return text.length() <= MAX_QUOTED_LENGTH ? text : text.substring(0, MAX_QUOTED_LENGTH) + "...";
    }

    private static String formatNumber(double value) {
        return BigDecimal.valueOf(value).stripTrailingZeros().toPlainString();
    }
}
