package dev.throng.world.migration;

import java.lang.reflect.Array;
import java.lang.reflect.Constructor;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.RecordComponent;
import java.lang.reflect.Type;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Converts a record to another record type by the names of its components, and to a sealed interface by its own simple name. A
 * component that the source lacks gets 0, false, the first enum constant or an empty value, so adding one to a stored record needs no
 * change here.
 */
final class RecordConverter {
    private static final ClassValue<Map<String, RecordComponent>> COMPONENTS_BY_NAME = new ClassValue<>() {
        @Override
        protected Map<String, RecordComponent> computeValue(Class<?> type) {
            Map<String, RecordComponent> components = new LinkedHashMap<>();
            for (RecordComponent component : type.getRecordComponents()) {
                component.getAccessor().setAccessible(true);
                components.put(component.getName(), component);
            }
            return components;
        }
    };

    private final UnaryOperator<Object> replacer;
    private final Predicate<Object> obsoleteFilter;

    /**
     * @param replacer returns the record to convert in place of its argument
     * @param obsoleteFilter matches the elements that are removed from lists
     */
    RecordConverter(UnaryOperator<Object> replacer, Predicate<Object> obsoleteFilter) {
        this.replacer = replacer;
        this.obsoleteFilter = obsoleteFilter;
    }

    <T> T convertRecord(Object source, Class<T> targetType) {
        return targetType.cast(convertValue(source, targetType));
    }

    /** Returns the records that implement the sealed interface {@code type}, or the record {@code type} itself. */
    static Stream<Class<?>> streamRecordTypes(Class<?> type) {
        return type.isSealed()
                ? Arrays.stream(type.getPermittedSubclasses()).flatMap(RecordConverter::streamRecordTypes)
                : Stream.of(type);
    }

    private Object convertValue(@Nullable Object original, Type targetType) {
        if (targetType instanceof ParameterizedType listType) {
            return (original == null ? List.of() : (List<?>) original)
                    .stream()
                            .filter(obsoleteFilter.negate())
                            .map(element -> convertValue(element, listType.getActualTypeArguments()[0]))
                            .toList();
        }
        var type = (Class<?>) targetType;
        if (original == null) {
            return createDefault(type);
        }
        Object source = replacer.apply(original);
        if (type.isPrimitive() || type.isInstance(source)) {
            return source;
        }
        String name = source.getClass().getSimpleName();
        return createRecord(
                source,
                streamRecordTypes(type)
                        .filter(candidate ->
                                type.isRecord() || candidate.getSimpleName().equals(name))
                        .findFirst()
                        .orElseThrow(() -> new IllegalStateException(
                                "type=%s has no record named %s; add a conversion".formatted(type.getName(), name))));
    }

    private Object createDefault(Class<?> type) {
        if (type.isRecord()) {
            return createRecord(null, type);
        } else if (type.isEnum()) {
            return type.getEnumConstants()[0];
        } else if (type.isArray()) {
            return Array.newInstance(type.getComponentType(), 0);
        } else if (type.isPrimitive()) {
            return Array.get(Array.newInstance(type, 1), 0);
        } else if (type == String.class) {
            return "";
        }
        throw new IllegalStateException("type=%s has no default value; add a conversion".formatted(type.getName()));
    }

    private Object createRecord(@Nullable Object source, Class<?> type) {
        try {
            List<Object> arguments = new ArrayList<>();
            Collection<RecordComponent> components =
                    COMPONENTS_BY_NAME.get(type).values();
            for (RecordComponent component : components) {
                RecordComponent stored = source == null
                        ? null
                        : COMPONENTS_BY_NAME.get(source.getClass()).get(component.getName());
                arguments.add(convertValue(
                        stored == null ? null : stored.getAccessor().invoke(source), component.getGenericType()));
            }
            Constructor<?> constructor = type.getDeclaredConstructor(
                    components.stream().map(RecordComponent::getType).toArray(Class<?>[]::new));
            constructor.setAccessible(true);
            return constructor.newInstance(arguments.toArray());
        } catch (ReflectiveOperationException e) {
            throw new IllegalStateException(
                    "record=%s cannot be converted to type=%s".formatted(source, type.getName()), e);
        }
    }
}
