/** Bytes that are not a valid encoding. The message names the violated bound. */
export class MalformedMessageError extends Error {}

/** A growable output buffer. Varints are LEB128, and hold safe integers. */
export class ByteWriter {
  private bytes = new Uint8Array(64);
  private size = 0;

  toBytes(): Uint8Array<ArrayBuffer> {
    return this.bytes.slice(0, this.size);
  }

  writeByte(value: number): void {
    this.reserve(1);
    this.bytes[this.size++] = value;
  }

  writeVarint(value: number): void {
    let remaining = value;
    for (; remaining >= 128; remaining = Math.floor(remaining / 128)) {
      this.writeByte((remaining % 128) + 128);
    }
    this.writeByte(remaining);
  }

  /** Writes a zigzag varint. The sign bit is split off first, because twice a safe integer need not be safe. */
  writeSigned(value: number): void {
    const magnitude = value < 0 ? -value - 1 : value;
    const highBits = Math.floor(magnitude / 64);
    this.writeByte((magnitude % 64) * 2 + (value < 0 ? 1 : 0) + (highBits > 0 ? 128 : 0));
    if (highBits > 0) this.writeVarint(highBits);
  }

  /** Writes a varint length, then the bytes. */
  writeBytes(value: Uint8Array): void {
    this.writeVarint(value.length);
    this.reserve(value.length);
    this.bytes.set(value, this.size);
    this.size += value.length;
  }

  private reserve(byteCount: number): void {
    if (this.size + byteCount <= this.bytes.length) return;
    const grown = new Uint8Array(2 * (this.size + byteCount));
    grown.set(this.bytes);
    this.bytes = grown;
  }
}

/** Reads what {@link ByteWriter} wrote. Every violated bound throws {@link MalformedMessageError}. */
export class ByteReader {
  private position = 0;

  constructor(private readonly bytes: Uint8Array) {}

  getRemainingCount(): number {
    return this.bytes.length - this.position;
  }

  readByte(): number {
    this.requireRemaining(1);
    return this.bytes[this.position++]!;
  }

  readSignedByte(): number {
    return (this.readByte() << 24) >> 24;
  }

  readVarint(max = Number.MAX_SAFE_INTEGER): number {
    let value = 0;
    for (let index = 0; index < 10; index++) {
      const next = this.readByte();
      value += (next % 128) * 128 ** index;
      if (value > max) throw new MalformedMessageError(`varint=${value} exceeds max=${max}`);
      if (next < 128) return value;
    }
    throw new MalformedMessageError("varint is longer than 10 bytes");
  }

  readSigned(): number {
    const first = this.readByte();
    const magnitude = ((first % 128) >> 1) + (first < 128 ? 0 : this.readVarint(2 ** 47 - 1) * 64);
    return first % 2 === 0 ? magnitude : -magnitude - 1;
  }

  /** Reads an element or byte count, which cannot exceed the remaining bytes. */
  readLength(): number {
    const length = this.readVarint();
    this.requireRemaining(length);
    return length;
  }

  /** Returns a copy of the next `byteCount` bytes; by default a varint gives the count. */
  readBytes(byteCount = this.readLength()): Uint8Array {
    this.requireRemaining(byteCount);
    this.position += byteCount;
    return new Uint8Array(this.bytes.subarray(this.position - byteCount, this.position));
  }

  requireEnd(): void {
    if (this.getRemainingCount() > 0) {
      throw new MalformedMessageError(`message has trailingBytes=${this.getRemainingCount()}`);
    }
  }

  private requireRemaining(byteCount: number): void {
    if (byteCount > this.getRemainingCount()) {
      throw new MalformedMessageError(
        `message is truncated: requiredBytes=${byteCount}, remainingBytes=${this.getRemainingCount()}`,
      );
    }
  }
}
