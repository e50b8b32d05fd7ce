/**
 * A record is a sequence of entries: f64 timeMs, u32 session, u32 connection, u8 kind, u32 length (all little-endian),
 * then the payload. Session 0 is the run itself.
 */
import { closeSync, openSync, readSync, writeFileSync } from "node:fs";
import type { FaultAction, Note } from "./notes";

export enum EntryKind {
  SENT,
  RECEIVED,
  /** Received on a connection whose messages the protocol says to ignore. */
  IGNORED,
  /** An `Inputs` message with one input, written when the input is due, whether or not it can be sent. */
  INPUT,
  NOTE,
}

export interface Entry {
  timeMs: number;
  session: number;
  connection: number;
  kind: EntryKind;
  payload: Buffer;
}

const HEADER_BYTES = 21;
/** Holds the largest gateway message, which is 4 MiB. */
const BUFFER_BYTES = 8 << 20;
const FLUSH_BYTES = 256 << 10;

export class Recorder {
  private readonly originMs = performance.now();
  readonly startUnixMs = Date.now();
  private readonly buffer = Buffer.alloc(BUFFER_BYTES);
  private length = 0;
  private descriptor: number | null;
  private lastId = 0;

  constructor(path: string) {
    this.descriptor = openSync(path, "wx");
  }

  getTimeMs(): number {
    return performance.now() - this.originMs;
  }

  /** Returns a new number for a session or a connection. */
  allocateId(): number {
    return ++this.lastId;
  }

  writeEntry(session: number, connection: number, kind: EntryKind, payload: Buffer): void {
    if (this.descriptor === null) return;
    let offset = this.buffer.writeDoubleLE(this.getTimeMs(), this.length);
    offset = this.buffer.writeUInt32LE(session, offset);
    offset = this.buffer.writeUInt32LE(connection, offset);
    offset = this.buffer.writeUInt8(kind, offset);
    offset = this.buffer.writeUInt32LE(payload.length, offset);
    this.length = offset + payload.copy(this.buffer, offset);
    if (this.length >= FLUSH_BYTES) this.flushBuffer(this.descriptor);
  }

  /** Runs `apply`, and records the time that it took as a fault. */
  async recordFault(
    action: FaultAction,
    nodeIds: number[],
    apply: () => Promise<unknown>,
    zone?: string,
  ): Promise<void> {
    const startMs = this.getTimeMs();
    await apply();
    this.writeNote({ type: "fault", fault: { action, nodeIds, zone, startMs, endMs: this.getTimeMs() } });
  }

  writeNote(note: Note, session = 0, connection = 0): void {
    this.writeEntry(session, connection, EntryKind.NOTE, Buffer.from(JSON.stringify(note)));
  }

  /** Later entries, from sockets that are still closing, are discarded. */
  close(): void {
    if (this.descriptor === null) return;
    this.flushBuffer(this.descriptor);
    closeSync(this.descriptor);
    this.descriptor = null;
  }

  private flushBuffer(descriptor: number): void {
    writeFileSync(descriptor, this.buffer.subarray(0, this.length));
    this.length = 0;
  }
}

/** Yields each whole entry. A payload is valid until the next entry is requested. */
export function* readEntries(path: string): Generator<Entry> {
  const descriptor = openSync(path, "r");
  const buffer = Buffer.alloc(BUFFER_BYTES);
  try {
    for (let position = 0; ;) {
      const length = readSync(descriptor, buffer, 0, buffer.length, position);
      let offset = 0;
      while (offset + HEADER_BYTES <= length) {
        const end = offset + HEADER_BYTES + buffer.readUInt32LE(offset + 17);
        if (end > length) break;
        yield {
          timeMs: buffer.readDoubleLE(offset),
          session: buffer.readUInt32LE(offset + 8),
          connection: buffer.readUInt32LE(offset + 12),
          kind: buffer[offset + 16],
          payload: buffer.subarray(offset + HEADER_BYTES, end),
        };
        offset = end;
      }
      if (offset === 0) return;
      position += offset;
    }
  } finally {
    closeSync(descriptor);
  }
}
