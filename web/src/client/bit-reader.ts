import { type ByteReader, MalformedMessageError } from "./bytes.js";

const NUMBER_WIDTH_BITS = 6;
const MAX_NUMBER_WIDTH = 53;
const MAX_FIELD_WIDTH = 24;

/** Reads bit fields from a {@link ByteReader}, lowest bit first. Call `alignToByte` before using that reader again. */
export class BitReader {
  /** The unread bits of the bytes that have been taken from the byte reader. */
  private pendingBits = 0;
  private pendingCount = 0;

  constructor(private readonly reader: ByteReader) {}

  readBits(bitCount: number): number {
    if (bitCount > MAX_FIELD_WIDTH) {
      return this.readBits(MAX_FIELD_WIDTH) + this.readBits(bitCount - MAX_FIELD_WIDTH) * 2 ** MAX_FIELD_WIDTH;
    }
    for (; this.pendingCount < bitCount; this.pendingCount += 8) {
      this.pendingBits |= this.reader.readByte() << this.pendingCount;
    }
    const bits = this.pendingBits & ((1 << bitCount) - 1);
    this.pendingBits >>= bitCount;
    this.pendingCount -= bitCount;
    return bits;
  }

  /** Reads the low bits of a value, and returns the nearest value to `reference` that has them. */
  readNearest(bitCount: number, reference: number): number {
    return bitCount === 0 ? reference : reference + extendSign(this.readBits(bitCount) - reference, bitCount);
  }

  readFlag(): boolean {
    return this.readBits(1) === 1;
  }

  readNumber(): number {
    const width = this.readBits(NUMBER_WIDTH_BITS);
    if (width > MAX_NUMBER_WIDTH) throw new MalformedMessageError(`number has width=${width}, max=${MAX_NUMBER_WIDTH}`);
    return this.readBits(width);
  }

  /** Skips the rest of a partly read byte, and returns the byte reader. */
  alignToByte(): ByteReader {
    this.pendingBits = this.pendingCount = 0;
    return this.reader;
  }
}

/** Reads the low `bitCount` bits as two's complement. */
export function extendSign(value: number, bitCount: number): number {
  return (value << (32 - bitCount)) >> (32 - bitCount);
}
