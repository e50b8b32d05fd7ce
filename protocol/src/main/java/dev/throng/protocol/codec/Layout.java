package dev.throng.protocol.codec;

import java.util.function.BiConsumer;
import java.util.function.Function;

/** The encoder and decoder of one type. */
record Layout(BiConsumer<ByteWriter, Object> encoder, Function<ByteReader, Object> decoder) {}
