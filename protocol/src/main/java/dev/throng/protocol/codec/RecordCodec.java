package dev.throng.protocol.codec;

import java.lang.reflect.ParameterizedType;
import java.lang.reflect.Type;
import java.nio.charset.StandardCharsets;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/**
 * The binary encoding of a record or sealed interface, derived from its declaration. It serves every message that is
 * not sent per avatar and tick.
 *
 * <ul>
 *   <li>{@code int}, {@code long}: zigzag varint. {@code boolean}: one byte. Enum: its ordinal as a varint.
 *   <li>{@code String} (UTF-8), {@code byte[]}, {@code List}: a varint count, then the elements.
 *   <li>Record: its components in order. Sealed interface: the record's {@link Tag} byte, then the record.
 * </ul>
 *
 * <p>A record constructor validates by throwing {@link IllegalArgumentException}, which decoding reports as
 * {@link MalformedMessageException}. Components are never null, and types are not recursive.
 */
public final class RecordCodec<T> {
    private static final ClassValue<Layout> LAYOUTS = new ClassValue<>() {
        @Override
        protected Layout computeValue(Class<?> type) {
            return createLayout(type);
        }
    };

    private final Class<T> type;
    private final Layout layout;

    private RecordCodec(Class<T> type) {
        this.type = type;
        this.layout = getLayout(type);
    }

    public static <T> RecordCodec<T> of(Class<T> type) {
        return new RecordCodec<>(type);
    }

    public void write(ByteWriter writer, T value) {
        layout.encoder().accept(writer, value);
    }

    public T read(ByteReader reader) {
        try {
            return type.cast(layout.decoder().apply(reader));
        } catch (IllegalArgumentException e) {
            throw new MalformedMessageException(String.valueOf(e.getMessage()));
        }
    }

    public byte[] encode(T value) {
        var writer = new ByteWriter();
        write(writer, value);
        // A large payload at the end of a message makes the buffer grow to exactly this size.
        return writer.size() == writer.array().length ? writer.array() : writer.toByteArray();
    }

    public T decode(byte[] bytes) {
        return decode(bytes, 0, bytes.length);
    }

    public T decode(byte[] bytes, int offset, int length) {
        var reader = new ByteReader(bytes, offset, length);
        T value = read(reader);
        reader.requireEnd();
        return value;
    }

    private static Layout getLayout(Type genericType) {
        return genericType instanceof ParameterizedType list && list.getRawType() == List.class
                ? createListLayout(getLayout(list.getActualTypeArguments()[0]))
                : LAYOUTS.get((Class<?>) genericType);
    }

    private static Layout createLayout(Class<?> type) {
        if (type == int.class || type == Integer.class) {
            return new Layout((writer, value) -> writer.writeSigned((Integer) value), ByteReader::readSignedInt);
        } else if (type == long.class || type == Long.class) {
            return new Layout((writer, value) -> writer.writeSigned((Long) value), ByteReader::readSigned);
        } else if (type == boolean.class) {
            return new Layout(
                    (writer, value) -> writer.writeByte((Boolean) value ? 1 : 0), reader -> reader.readBounded(1) == 1);
        } else if (type == byte[].class) {
            return new Layout((writer, value) -> writer.writeBytes((byte[]) value), ByteReader::readBytes);
        } else if (type == String.class) {
            return new Layout(
                    (writer, value) -> writer.writeBytes(((String) value).getBytes(StandardCharsets.UTF_8)),
                    reader -> new String(reader.readBytes(), StandardCharsets.UTF_8));
        } else if (type.isEnum()) {
            return createEnumLayout(type.getEnumConstants());
        } else if (type.isRecord()) {
            return createRecordLayout(type);
        } else if (type.isSealed()) {
            return createSealedLayout(type);
        }
        throw new IllegalArgumentException("type=%s has no encoding".formatted(type.getName()));
    }

    @SuppressWarnings("EnumOrdinal") // The ordinal is the documented wire value.
    private static Layout createEnumLayout(Object[] constants) {
        return new Layout(
                (writer, value) -> writer.writeVarint(((Enum<?>) value).ordinal()),
                reader -> constants[reader.readBounded(constants.length - 1)]);
    }

    private static Layout createListLayout(Layout element) {
        return new Layout(
                (writer, value) -> {
                    List<?> list = (List<?>) value;
                    writer.writeVarint(list.size());
                    for (Object item : list) {
                        element.encoder().accept(writer, item);
                    }
                },
                reader -> {
                    var items = new Object[reader.readLength()];
                    for (int index = 0; index < items.length; index++) {
                        items[index] = element.decoder().apply(reader);
                    }
                    return List.of(items);
                });
    }

    private static Layout createRecordLayout(Class<?> type) {
        return RecordCompiler.compileLayout(
                type,
                Arrays.stream(type.getRecordComponents())
                        .map(component -> getLayout(component.getGenericType()))
                        .toList());
    }

    private static Layout createSealedLayout(Class<?> type) {
        Map<Class<?>, Integer> tags = new HashMap<>();
        var layouts = new Layout[256];
        var remaining = new ArrayDeque<Class<?>>(List.of(type));
        while (!remaining.isEmpty()) {
            Class<?> subtype = remaining.remove();
            if (subtype.isSealed()) {
                remaining.addAll(List.of(subtype.getPermittedSubclasses()));
                continue;
            }
            if (tags.containsKey(subtype)) {
                // The record implements two of the sealed interfaces.
                continue;
            }
            Tag tag = subtype.getAnnotation(Tag.class);
            if (tag == null || layouts[tag.value()] != null) {
                throw new IllegalArgumentException("type=%s needs a unique @Tag".formatted(subtype.getName()));
            }
            tags.put(subtype, tag.value());
            layouts[tag.value()] = getLayout(subtype);
        }
        return new Layout(
                (writer, value) -> {
                    int tag = Objects.requireNonNull(tags.get(value.getClass()));
                    writer.writeByte(tag);
                    layouts[tag].encoder().accept(writer, value);
                },
                reader -> {
                    int tag = reader.readUnsignedByte();
                    if (layouts[tag] == null) {
                        throw new MalformedMessageException("unknown %s tag=%d".formatted(type.getSimpleName(), tag));
                    }
                    return layouts[tag].decoder().apply(reader);
                });
    }
}
