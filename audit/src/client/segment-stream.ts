/** The stream of docs/udp.md. It ignores parity, which a gateway omits on a short path, and repeats by a timer. */
import { encode, Reader, varint } from "../protocol/codec";

export const PacketType = {
  ACKNOWLEDGEMENT: 0,
  SEGMENT: 1,
  PROTECTED_SEGMENT: 2,
  PARITY: 3,
  PROBE: 4,
  CHALLENGE: 5,
  RESPONSE: 6,
  SEGMENT_PAIR: 7,
  VERDICT: 8,
} as const;

const MAX_SEGMENT_BYTES = 1140;
const MAX_OUTSTANDING_SEGMENTS = 64;
/** The mask of an acknowledgement that this client sends. */
const MASK_BITS = 48;
const MAX_UNACKNOWLEDGED_BYTES = 4560;
const ACKNOWLEDGEMENT_INTERVAL_MS = 110;
/** A gateway's acknowledgement waits for its next frame. */
const REPETITION_MS = 80;

export interface StreamListener {
  sendPacket(packet: Buffer): void;
  onMessage(message: Buffer): void;
}

export class SegmentStream {
  /** While it is set, segments leave through it and need no acknowledgement. */
  private sendReliably: ((segment: Buffer) => void) | null = null;
  /** Each segment after its sequence, from `firstUnacknowledged` on. */
  private readonly outgoing: { bytes: Buffer; sentMs: number }[] = [];
  private firstUnacknowledged = 0;
  private readonly earlySegments = new Map<number, Buffer>();
  private firstMissing = 0;
  private incoming: Buffer = Buffer.alloc(0);
  private unacknowledgedBytes = 0;
  private lastAcknowledgementMs = 0;
  private lastArrivalMs = 0;

  constructor(private readonly listener: StreamListener) {}

  setReliablePath(sendReliably: ((segment: Buffer) => void) | null): void {
    this.sendReliably = sendReliably;
    this.flushSegments();
  }

  sendMessage(message: Buffer): void {
    const bytes = Buffer.concat([Buffer.of(message.length & 255, message.length >> 8), message]);
    for (let offset = 0; offset < bytes.length; offset += MAX_SEGMENT_BYTES)
      this.addSegment(bytes.subarray(offset, offset + MAX_SEGMENT_BYTES));
  }

  addSegment(segment: Buffer): void {
    const sequence = encode(varint, this.firstUnacknowledged + this.outgoing.length);
    this.outgoing.push({ bytes: Buffer.concat([sequence, segment]), sentMs: -Infinity });
    this.flushSegments();
  }

  /** Sends the segments that are new or due for a repetition. */
  flushSegments(): void {
    const nowMs = performance.now();
    if (this.sendReliably) {
      this.firstUnacknowledged += this.outgoing.length;
      for (const { bytes } of this.outgoing.splice(0)) this.sendReliably(bytes);
    }
    for (const segment of this.outgoing.slice(0, MAX_OUTSTANDING_SEGMENTS)) {
      if (nowMs - segment.sentMs < REPETITION_MS) continue;
      segment.sentMs = nowMs;
      this.sendPacket(PacketType.SEGMENT, segment.bytes);
    }
  }

  sendAcknowledgement(): void {
    this.sendPacket(PacketType.ACKNOWLEDGEMENT, Buffer.alloc(0));
  }

  /** Handles a packet of one of the types that start with an acknowledgement. */
  receivePacket(packet: Buffer): void {
    const reader = new Reader(packet);
    const type = reader.readByte();
    const acknowledgedCount = Math.max(0, reader.readVarint() - this.firstUnacknowledged);
    this.firstUnacknowledged += this.outgoing.splice(0, acknowledgedCount).length;
    reader.readVarint();
    reader.offset += 2;
    if (type === PacketType.ACKNOWLEDGEMENT || type === PacketType.PARITY) return;
    const firstLength = type === PacketType.SEGMENT_PAIR ? reader.readVarint() : Infinity;
    const sequence = reader.readVarint();
    const rest = packet.subarray(reader.offset);
    this.unacknowledgedBytes += rest.length;
    this.receiveSegment(sequence, rest.subarray(0, firstLength));
    if (type === PacketType.SEGMENT_PAIR) this.receiveSegment(sequence + 1, rest.subarray(firstLength));
    if (
      this.earlySegments.size > 0 ||
      this.unacknowledgedBytes >= MAX_UNACKNOWLEDGED_BYTES ||
      performance.now() - this.lastAcknowledgementMs >= ACKNOWLEDGEMENT_INTERVAL_MS
    )
      this.sendAcknowledgement();
  }

  receiveSegment(sequence: number, segment: Buffer): void {
    this.lastArrivalMs = performance.now();
    if (sequence >= this.firstMissing) this.earlySegments.set(sequence, segment);
    for (let next; (next = this.earlySegments.get(this.firstMissing));) {
      this.earlySegments.delete(this.firstMissing++);
      this.incoming = this.incoming.length ? Buffer.concat([this.incoming, next]) : next;
    }
    while (this.incoming.length >= 2 && this.incoming.length >= 2 + this.incoming.readUInt16LE()) {
      const end = 2 + this.incoming.readUInt16LE();
      const message = this.incoming.subarray(2, end);
      this.incoming = this.incoming.subarray(end);
      this.listener.onMessage(message);
    }
  }

  private sendPacket(type: number, body: Buffer): void {
    const nowMs = (this.lastAcknowledgementMs = performance.now());
    this.unacknowledgedBytes = 0;
    let mask = 0;
    for (const sequence of this.earlySegments.keys())
      if (sequence - this.firstMissing < MASK_BITS) mask += 2 ** (sequence - this.firstMissing);
    const header = [type];
    varint.write(header, this.firstMissing);
    varint.write(header, mask);
    header.push(Math.min(255, Math.floor(nowMs - this.lastArrivalMs)), 0);
    this.listener.sendPacket(Buffer.concat([Buffer.from(header), body]));
  }
}
