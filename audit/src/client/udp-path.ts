/** Moves a WebSocket's messages to UDP and back, after docs/udp.md. Only the gateway or a call causes a fallback. */
import { randomBytes } from "node:crypto";
import { Reader } from "../protocol/codec";
import { DatagramSocket, decryptPacket, KEY_BYTES, MAX_PACKET_BYTES } from "./datagram-socket";
import { PacketType, SegmentStream } from "./segment-stream";

const Tag = { REQUEST: 34, OFFER: 35, SEGMENT: 36, FALLBACK: 37, KEEPALIVE: 38, PATH_PING: 39, PATH_PONG: 40 };
const TOKEN_BYTES = 8;
const MIN_PROBE_INTERVAL_MS = 250;
const MAX_PROBE_INTERVAL_MS = 16_000;
const KEEPALIVE_MS = 25_000;

export class UdpPath {
  isOnUdp = false;
  private readonly stream: SegmentStream;
  private socket: DatagramSocket | null = null;
  private isEnabled = false;
  private wasRequested = false;
  private probeIntervalMs = MIN_PROBE_INTERVAL_MS;
  private nextProbeMs = 0;
  private nextKeepaliveMs = 0;

  constructor(
    private readonly sendOnWebSocket: (message: Buffer) => void,
    private readonly onMessage: (message: Buffer) => void,
  ) {
    this.stream = new SegmentStream({ sendPacket: (packet) => this.socket!.sendPacket(packet), onMessage });
  }

  /** UDP is for the connection that carries the session, while the client reads. */
  setEnabled(isEnabled: boolean): void {
    this.isEnabled = isEnabled;
    this.probeIntervalMs = MIN_PROBE_INTERVAL_MS;
    if (isEnabled && !this.wasRequested) this.sendOnWebSocket(Buffer.of(Tag.REQUEST));
    this.wasRequested ||= isEnabled;
    if (isEnabled || !this.isOnUdp) return;
    this.sendOnWebSocket(Buffer.of(Tag.FALLBACK));
    this.useWebSocket();
  }

  sendMessage(message: Buffer): void {
    if (this.socket) this.stream.sendMessage(message);
    else this.sendOnWebSocket(message);
  }

  receiveFromWebSocket(message: Buffer): void {
    switch (message[0]) {
      case Tag.OFFER:
        return this.acceptOffer(message);
      case Tag.SEGMENT: {
        const reader = new Reader(message.subarray(1));
        const sequence = reader.readVarint();
        return this.stream.receiveSegment(sequence, message.subarray(1 + reader.offset));
      }
      case Tag.FALLBACK:
        return this.useWebSocket();
      case Tag.PATH_PING:
        this.stream.sendAcknowledgement();
        return this.sendOnWebSocket(Buffer.of(Tag.PATH_PONG));
      case Tag.KEEPALIVE:
      case Tag.PATH_PONG:
        return;
      default:
        return this.onMessage(message);
    }
  }

  poll(): void {
    const nowMs = performance.now();
    if (this.isOnUdp) {
      this.stream.flushSegments();
      if (nowMs < this.nextKeepaliveMs) return;
      this.nextKeepaliveMs = nowMs + KEEPALIVE_MS;
      this.sendOnWebSocket(Buffer.of(Tag.KEEPALIVE));
    } else if (this.socket && this.isEnabled && nowMs >= this.nextProbeMs) {
      this.socket.sendPacket(Buffer.concat([Buffer.of(PacketType.PROBE), randomBytes(TOKEN_BYTES)], MAX_PACKET_BYTES));
      this.nextProbeMs = nowMs + this.probeIntervalMs;
      this.probeIntervalMs = Math.min(MAX_PROBE_INTERVAL_MS, 2 * this.probeIntervalMs);
    }
  }

  close(): void {
    this.socket?.close();
  }

  private acceptOffer(offer: Buffer): void {
    const portOffset = 5 + 2 * KEY_BYTES;
    const keys = {
      connectionId: offer.readUInt32BE(1),
      clientKey: offer.subarray(5, 5 + KEY_BYTES),
      gatewayKey: offer.subarray(5 + KEY_BYTES, portOffset),
    };
    this.socket = new DatagramSocket(
      offer.toString("utf8", portOffset + 2),
      offer.readUInt16BE(portOffset),
      (datagram) => {
        const packet = decryptPacket(datagram, keys);
        if (packet && this.isEnabled) this.receivePacket(packet);
      },
    );
    this.socket.keys = keys;
    this.useWebSocket();
    this.stream.addSegment(Buffer.alloc(0));
  }

  private receivePacket(packet: Buffer): void {
    if (packet[0] !== PacketType.CHALLENGE) return this.stream.receivePacket(packet);
    this.socket!.sendPacket(Buffer.concat([Buffer.of(PacketType.RESPONSE), packet.subarray(1, 1 + TOKEN_BYTES)]));
    this.isOnUdp = true;
    this.stream.setReliablePath(null);
  }

  private useWebSocket(): void {
    this.isOnUdp = false;
    this.stream.setReliablePath((segment) => this.sendOnWebSocket(Buffer.concat([Buffer.of(Tag.SEGMENT), segment])));
  }
}
