/** The encrypted datagrams of docs/udp.md. */
import { createCipheriv, createDecipheriv } from "node:crypto";
import { createSocket } from "node:dgram";

export const MAX_DATAGRAM_BYTES = 1200;
const NONCE_BYTES = 12;
const TAG_BYTES = 16;
export const MAX_PACKET_BYTES = MAX_DATAGRAM_BYTES - NONCE_BYTES - TAG_BYTES;
export const KEY_BYTES = 16;
/** One datagram in this many is dropped in each direction, so that a run on loopback has repairs. */
const LOSS_INTERVAL = 997;

export interface DatagramKeys {
  connectionId: number;
  clientKey: Buffer;
  gatewayKey: Buffer;
}

export class DatagramSocket {
  private static datagramCount = 0;
  keys: DatagramKeys | null = null;
  private readonly socket = createSocket("udp4");
  private packetNumber = 0;
  private isClosed = false;

  constructor(
    private readonly host: string,
    private readonly port: number,
    onDatagram: (datagram: Buffer) => void,
  ) {
    this.socket.on("message", (datagram) => DatagramSocket.isLost() || onDatagram(datagram));
  }

  sendDatagram(datagram: Buffer): void {
    if (!this.isClosed && !DatagramSocket.isLost()) this.socket.send(datagram, this.port, this.host);
  }

  sendPacket(packet: Buffer): void {
    const nonce = Buffer.alloc(NONCE_BYTES);
    nonce.writeUInt32BE(this.keys!.connectionId);
    nonce.writeUInt32BE(++this.packetNumber, 8);
    const cipher = createCipheriv("aes-128-gcm", this.keys!.clientKey, nonce);
    this.sendDatagram(Buffer.concat([nonce, cipher.update(packet), cipher.final(), cipher.getAuthTag()]));
  }

  close(): void {
    if (!this.isClosed) this.socket.close();
    this.isClosed = true;
  }

  private static isLost(): boolean {
    return ++DatagramSocket.datagramCount % LOSS_INTERVAL === 0;
  }
}

/** Returns null unless the datagram is authentic. */
export function decryptPacket(datagram: Buffer, { gatewayKey }: DatagramKeys): Buffer | null {
  try {
    const decipher = createDecipheriv("aes-128-gcm", gatewayKey, datagram.subarray(0, NONCE_BYTES));
    decipher.setAuthTag(datagram.subarray(-TAG_BYTES));
    const packet = decipher.update(datagram.subarray(NONCE_BYTES, -TAG_BYTES));
    decipher.final();
    return packet;
  } catch {
    return null;
  }
}
