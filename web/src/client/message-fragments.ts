import { MalformedMessageError } from "./bytes.js";

export const FRAGMENT_TAG = 32;
export const LAST_FRAGMENT_TAG = 33;
const MAX_MESSAGE_BYTES = 4 << 20;

/** Reassembles the large messages of one connection, which a gateway sends in fragments of one packet each. */
export class MessageFragments {
  private payloads: Uint8Array[] = [];
  private byteCount = 0;

  /** Takes a WebSocket message, and returns the protocol message that it is or completes. */
  assembleMessage(bytes: Uint8Array): Uint8Array | undefined {
    if (bytes[0] !== FRAGMENT_TAG && bytes[0] !== LAST_FRAGMENT_TAG) return bytes;
    this.payloads.push(bytes.subarray(1));
    this.byteCount += bytes.length - 1;
    if (this.byteCount > MAX_MESSAGE_BYTES)
      throw new MalformedMessageError(`fragments exceed maxBytes=${MAX_MESSAGE_BYTES}`);
    if (bytes[0] === FRAGMENT_TAG) return undefined;
    const message = new Uint8Array(this.byteCount);
    let offset = 0;
    for (const payload of this.payloads) {
      message.set(payload, offset);
      offset += payload.length;
    }
    this.payloads = [];
    this.byteCount = 0;
    return message;
  }
}
