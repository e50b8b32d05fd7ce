/** The encoding of docs/protocol.md, as combinators that both write and read a type. */

export class ProtocolError extends Error {}

export class Reader {
  offset = 0;

  constructor(private readonly buffer: Buffer) {}

  hasRemaining(): boolean {
    return this.offset < this.buffer.length;
  }

  readByte(): number {
    if (!this.hasRemaining()) throw new ProtocolError(`message is truncated at offset=${this.offset}`);
    return this.buffer[this.offset++];
  }

  readSignedByte(): number {
    return (this.readByte() << 24) >> 24;
  }

  readVarint(): number {
    for (let value = 0, scale = 1; ; scale *= 128) {
      const byte = this.readByte();
      value += (byte & 0x7f) * scale;
      if (byte < 0x80) return value;
    }
  }

  /** Separates the sign from the first byte, so that no intermediate value exceeds 2^53. */
  readInt(): number {
    const first = this.readByte();
    const magnitude = ((first & 0x7f) >> 1) + (first < 0x80 ? 0 : 64 * this.readVarint());
    return first & 1 ? -magnitude - 1 : magnitude;
  }

  readBytes(): Buffer {
    const length = this.readVarint();
    const end = this.offset + length;
    if (end > this.buffer.length) throw new ProtocolError(`length=${length} exceeds the message`);
    this.offset = end;
    return this.buffer.subarray(end - length, end);
  }
}

export interface Codec<T> {
  write(output: number[], value: T): void;
  read(reader: Reader): T;
}
export type Decoded<C> = C extends Codec<infer T> ? T : never;
type Fields = Record<string, Codec<unknown>>;
type Struct<F extends Fields> = { [Name in keyof F]: Decoded<F[Name]> };
type Variants = Record<string, [tag: number, fields: Fields]>;
type Union<V extends Variants> = { [Name in keyof V]: { type: Name } & Struct<V[Name][1]> }[keyof V];

export const byte: Codec<number> = {
  write: (output, value) => output.push(value),
  read: (reader) => reader.readByte(),
};

export const signedByte: Codec<number> = {
  write: (output, value) => output.push(value & 0xff),
  read: (reader) => reader.readSignedByte(),
};

export const varint: Codec<number> = {
  write(output, value) {
    for (; value >= 128; value = Math.floor(value / 128)) output.push((value % 128) | 0x80);
    output.push(value);
  },
  read: (reader) => reader.readVarint(),
};

export const int: Codec<number> = {
  write(output, value) {
    const magnitude = value < 0 ? -value - 1 : value;
    output.push(((magnitude % 64) << 1) | (value < 0 ? 1 : 0) | (magnitude >= 64 ? 0x80 : 0));
    if (magnitude >= 64) varint.write(output, Math.floor(magnitude / 64));
  },
  read: (reader) => reader.readInt(),
};

export function createEnum<const T>(values: readonly T[]): Codec<T> {
  return {
    write: (output, value) => varint.write(output, values.indexOf(value)),
    read(reader) {
      const index = reader.readVarint();
      if (index >= values.length) throw new ProtocolError(`value=${index} must be below ${values.length}`);
      return values[index];
    },
  };
}

function createText(encoding: BufferEncoding): Codec<string> {
  return {
    write(output, value) {
      const content = Buffer.from(value, encoding);
      varint.write(output, content.length);
      output.push(...content);
    },
    read: (reader) => reader.readBytes().toString(encoding),
  };
}

export const bool = createEnum<boolean>([false, true]);
export const string = createText("utf8");
/** Opaque bytes are held in hexadecimal, so that they compare and print as values. */
export const bytes = createText("hex");

export function createArray<T>(element: Codec<T>): Codec<T[]> {
  return {
    write(output, values) {
      varint.write(output, values.length);
      for (const value of values) element.write(output, value);
    },
    read: (reader) => Array.from({ length: reader.readVarint() }, () => element.read(reader)),
  };
}

/** Elements without a count, up to the end of the message. */
export function createTrailingArray<T>(element: Codec<T>): Codec<T[]> {
  return {
    write: (output, values) => values.forEach((value) => element.write(output, value)),
    read(reader) {
      const values = [];
      while (reader.hasRemaining()) values.push(element.read(reader));
      return values;
    },
  };
}

export function createNullable<T>(element: Codec<T>): Codec<T | null> {
  return {
    write(output, value) {
      bool.write(output, value !== null);
      if (value !== null) element.write(output, value);
    },
    read: (reader) => (bool.read(reader) ? element.read(reader) : null),
  };
}

export function createStruct<F extends Fields>(fields: F): Codec<Struct<F>> {
  const entries = Object.entries(fields);
  return {
    write: (output, value) => entries.forEach(([name, codec]) => codec.write(output, value[name])),
    read(reader) {
      const value: Record<string, unknown> = {};
      for (const [name, codec] of entries) value[name] = codec.read(reader);
      return value as Struct<F>;
    },
  };
}

export function createUnion<V extends Variants>(variants: V): Codec<Union<V>> {
  const entries = Object.entries(variants).map(([type, [tag, fields]]) => ({ type, tag, body: createStruct(fields) }));
  const byTag = new Map(entries.map((entry) => [entry.tag, entry]));
  const byType = new Map(entries.map((entry) => [entry.type, entry]));
  return {
    write(output, value) {
      const { tag, body } = byType.get(value.type as string)!;
      output.push(tag);
      body.write(output, value);
    },
    read(reader) {
      const tag = reader.readByte();
      const variant = byTag.get(tag);
      if (!variant) throw new ProtocolError(`tag=${tag} is unknown`);
      return { type: variant.type, ...variant.body.read(reader) } as Union<V>;
    },
  };
}

export function encode<T>(codec: Codec<T>, value: T): Buffer {
  const output: number[] = [];
  codec.write(output, value);
  return Buffer.from(output);
}

export function decode<T>(codec: Codec<T>, message: Buffer): T {
  const reader = new Reader(message);
  const value = codec.read(reader);
  if (reader.hasRemaining()) throw new ProtocolError(`message has trailing bytes at offset=${reader.offset}`);
  return value;
}
