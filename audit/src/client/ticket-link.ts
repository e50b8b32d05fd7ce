/** A connection that a resumption ticket of docs/udp.md opens. */
import { createHmac, randomBytes } from "node:crypto";
import { decode } from "../protocol/codec";
import { CloseCode, gatewayMessage, PROTOCOL_VERSION, type Ticket, type TicketTarget } from "../protocol/messages";
import { DatagramSocket, decryptPacket, KEY_BYTES, MAX_DATAGRAM_BYTES } from "./datagram-socket";
import type { Link, LinkListener } from "./link";
import { PacketType, SegmentStream } from "./segment-stream";

const HANDSHAKE_BYTE = 255;
const NONCE_BYTES = 16;
const HMAC_BYTES = 32;
const HELLO_DELAYS_MS = [0, 100, 300];
const VERDICT_TIMEOUT_MS = 1000;
const CLOSE_TAG = 44;

export class TicketLink implements Link {
  private readonly socket: DatagramSocket;
  private readonly stream: SegmentStream;
  private readonly clientNonce = randomBytes(NONCE_BYTES);
  private readonly secret: Buffer;
  private readonly hello: Buffer;
  private readonly startMs = performance.now();
  private helloCount = 0;
  private isReading = true;
  private isClosed = false;

  constructor(
    { ticket, secret }: Ticket,
    { gateway, host, port }: TicketTarget,
    private readonly listener: LinkListener,
  ) {
    this.secret = Buffer.from(secret, "hex");
    this.socket = new DatagramSocket(host, port, (datagram) => this.receiveDatagram(datagram));
    this.stream = new SegmentStream({
      sendPacket: (packet) => this.socket.sendPacket(packet),
      onMessage: (message) => this.receiveMessage(message),
    });
    const ticketBytes = Buffer.from(ticket, "hex");
    const header = Buffer.concat([
      Buffer.of(HANDSHAKE_BYTE, PROTOCOL_VERSION, 0, 0, 0, 0),
      this.clientNonce,
      Buffer.alloc(2),
    ]);
    header.writeUInt32BE(gateway.nodeId, 2);
    header.writeUInt16BE(ticketBytes.length, header.length - 2);
    const body = Buffer.concat([header, ticketBytes], MAX_DATAGRAM_BYTES - HMAC_BYTES);
    this.hello = Buffer.concat([
      body,
      createHmac("sha256", this.expandSecret(Buffer.from("hello")))
        .update(body)
        .digest(),
    ]);
    this.poll();
  }

  isOnUdp(): boolean {
    return true;
  }

  send(message: Buffer | string): boolean {
    if (this.isClosed || !this.socket.keys) return false;
    this.stream.sendMessage(Buffer.from(message));
    return true;
  }

  setActive(): void {}

  setReading(isReading: boolean): void {
    this.isReading = isReading;
  }

  poll(): void {
    const ageMs = performance.now() - this.startMs;
    if (this.socket.keys) return this.stream.flushSegments();
    if (ageMs > VERDICT_TIMEOUT_MS) return this.endConnection(CloseCode.CONNECTION_LOST, "no verdict");
    if (!(ageMs >= HELLO_DELAYS_MS[this.helloCount])) return;
    this.helloCount++;
    this.socket.sendDatagram(this.hello);
  }

  close(): void {
    this.isClosed = true;
    this.socket.close();
  }

  private receiveDatagram(datagram: Buffer): void {
    if (!this.socket.keys) return this.receiveVerdict(datagram);
    const packet = this.isReading ? decryptPacket(datagram, this.socket.keys) : null;
    if (packet) this.stream.receivePacket(packet);
  }

  private receiveVerdict(answer: Buffer): void {
    const [gatewayNonce, datagram] = [answer.subarray(1, 1 + NONCE_BYTES), answer.subarray(1 + NONCE_BYTES)];
    const bytes = this.expandSecret(Buffer.from("keys"), this.clientNonce, gatewayNonce);
    const keys = {
      connectionId: datagram.readUInt32BE(),
      clientKey: bytes.subarray(0, KEY_BYTES),
      gatewayKey: bytes.subarray(KEY_BYTES),
    };
    const packet = decryptPacket(datagram, keys);
    if (packet?.[0] !== PacketType.VERDICT) return;
    if (packet.readBigUInt64BE(1) !== 1n) return this.endConnection(CloseCode.UNAVAILABLE, "the target cannot serve");
    this.socket.keys = keys;
    this.listener.onOpen();
  }

  private receiveMessage(bytes: Buffer): void {
    if (this.isClosed) return;
    const message = bytes[0] === CLOSE_TAG ? decode(gatewayMessage, bytes) : null;
    if (message?.type === "Close") this.endConnection(message.code, message.reason);
    else this.listener.onMessage(bytes);
  }

  private endConnection(code: number, reason: string): void {
    if (this.isClosed) return;
    this.close();
    this.listener.onClose(code, reason);
  }

  /** The first block of HKDF-Expand with SHA-256. */
  private expandSecret(...info: Buffer[]): Buffer {
    return createHmac("sha256", this.secret)
      .update(Buffer.concat([...info, Buffer.of(1)]))
      .digest();
  }
}
