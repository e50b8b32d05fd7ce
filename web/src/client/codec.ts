/** Combinators for the record encoding. A message's TypeScript type is inferred from its codec. */

import { ByteReader, ByteWriter, MalformedMessageError } from "./bytes.js";
import { requireRange } from "./limits.js";

export interface Codec<T> {
  /** Throws a RangeError that names the field `name` if `value` has no valid encoding. */
  write(writer: ByteWriter, value: T, name: string): void;
  read(reader: ByteReader): T;
}

export type Decoded<C> = C extends Codec<infer T> ? T : never;
type Fields = Record<string, Codec<unknown>>;
type DecodedFields<F extends Fields> = { [Name in keyof F]: Decoded<F[Name]> };
type Variants = Record<string, readonly [tag: number, fields: Fields]>;
type DecodedVariants<V extends Variants> = { [Type in keyof V]: { type: Type } & DecodedFields<V[Type][1]> }[keyof V];

export function encode<T>(codec: Codec<T>, value: T): Uint8Array<ArrayBuffer> {
  const writer = new ByteWriter();
  codec.write(writer, value, "value");
  return writer.toBytes();
}

export function decode<T>(codec: Codec<T>, encoded: Uint8Array): T {
  const reader = new ByteReader(encoded);
  const value = codec.read(reader);
  reader.requireEnd();
  return value;
}

export function integerIn(min: number, max: number): Codec<number> {
  return {
    write(writer, value, name) {
      requireRange(name, value, min, max);
      writer.writeSigned(value);
    },
    read: (reader) => reader.readSigned(),
  };
}

export const int = integerIn(-(2 ** 31), 2 ** 31 - 1);
export const long = integerIn(Number.MIN_SAFE_INTEGER, Number.MAX_SAFE_INTEGER);

export const boolean: Codec<boolean> = {
  write: (writer, value) => writer.writeByte(value ? 1 : 0),
  read: (reader) => reader.readVarint(1) === 1,
};

export function bytes(minLength = 0, maxLength = Number.MAX_SAFE_INTEGER): Codec<Uint8Array> {
  return {
    write(writer, value, name) {
      requireRange(`${name}.byteLength`, value.length, minLength, maxLength);
      writer.writeBytes(value);
    },
    read: (reader) => reader.readBytes(),
  };
}

const textEncoder = new TextEncoder();
const textDecoder = new TextDecoder("utf-8", { ignoreBOM: true });

export function string(minBytes?: number, maxBytes?: number): Codec<string> {
  const encoded = bytes(minBytes, maxBytes);
  return {
    write: (writer, value, name) => encoded.write(writer, textEncoder.encode(value), name),
    read: (reader) => textDecoder.decode(encoded.read(reader)),
  };
}

export function enumOf<const T extends string>(constants: readonly T[]): Codec<T> {
  return {
    write(writer, value, name) {
      if (!constants.includes(value)) throw new RangeError(`${name}=${value} must be one of ${constants.join(", ")}`);
      writer.writeVarint(constants.indexOf(value));
    },
    read: (reader) => constants[reader.readVarint(constants.length - 1)]!,
  };
}

export function listOf<T>(element: Codec<T>): Codec<T[]> {
  return {
    write(writer, values, name) {
      writer.writeVarint(values.length);
      values.forEach((value) => element.write(writer, value, name));
    },
    read: (reader) => Array.from({ length: reader.readLength() }, () => element.read(reader)),
  };
}

/** The fields in declaration order. */
export function recordOf<F extends Fields>(fields: F): Codec<DecodedFields<F>> {
  const entries = Object.entries(fields);
  return {
    write: (writer, value) => entries.forEach(([name, codec]) => codec.write(writer, value[name], name)),
    read: (reader) =>
      Object.fromEntries(entries.map(([name, codec]) => [name, codec.read(reader)])) as DecodedFields<F>,
  };
}

/** A tag byte, then that variant's fields. The decoded value names its variant in `type`. */
export function unionOf<V extends Variants>(unionName: string, variants: V): Codec<DecodedVariants<V>> {
  const layouts = Object.entries(variants).map(([type, [tag, fields]]) => ({ type, tag, codec: recordOf(fields) }));
  return {
    write(writer, value, name) {
      const layout = layouts.find(({ type }) => type === value.type);
      if (!layout) throw new RangeError(`unknown ${unionName} type=${String(value.type)}`);
      writer.writeByte(layout.tag);
      layout.codec.write(writer, value, name);
    },
    read(reader) {
      const tag = reader.readByte();
      const layout = layouts.find((candidate) => candidate.tag === tag);
      if (!layout) throw new MalformedMessageError(`unknown ${unionName} tag=${tag}`);
      return { type: layout.type, ...layout.codec.read(reader) } as DecodedVariants<V>;
    },
  };
}
