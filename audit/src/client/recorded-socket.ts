import { type ClientOptions, WebSocket } from "ws";
import { EntryKind, type Recorder } from "../record/record-file";
import type { Credentials } from "./credentials";

/** What every client of one run shares. */
export interface Environment {
  addresses: string[];
  credentials: Credentials;
  recorder: Recorder;
}

export interface SocketListener {
  onOpen(): void;
  /** Returns false if a message must be recorded as ignored instead of passed to `onMessage`. */
  acceptsMessage?(message: Buffer): boolean;
  onFragment?(): void;
  onMessage(message: Buffer): void;
  onClose(code: number, reason: string): void;
}

/** All clients share one thread, which unlimited concurrent TLS handshakes would starve. */
const MAX_HANDSHAKES_PER_ADDRESS = 4;
const FRAGMENT_TAG = 32;
const LAST_FRAGMENT_TAG = 33;

/** A WebSocket that records everything that it sends and receives. */
export class RecordedSocket {
  private static readonly handshakeCounts = new Map<string, number>();
  readonly id: number;
  private readonly socket: WebSocket;
  private readonly recorder: Recorder;

  constructor(
    { credentials, recorder }: Environment,
    private readonly session: number,
    address: string,
    listener: SocketListener,
  ) {
    this.recorder = recorder;
    this.id = recorder.allocateId();
    const options = { secureContext: credentials.secureContext, perMessageDeflate: false, maxPayload: 4 << 20 };
    this.socket = new WebSocket(address, options as ClientOptions);
    let errorMessage = "";
    const { handshakeCounts } = RecordedSocket;
    handshakeCounts.set(address, (handshakeCounts.get(address) ?? 0) + 1);
    let isConnecting = true;
    const endHandshake = () => {
      if (isConnecting) handshakeCounts.set(address, handshakeCounts.get(address)! - 1);
      isConnecting = false;
    };
    this.socket.on("open", endHandshake).on("close", endHandshake);
    this.socket.on("open", () => listener.onOpen());
    this.socket.on("error", (error) => (errorMessage = error.message));
    const fragments: Buffer[] = [];
    this.socket.on("message", (message: Buffer) => {
      if (message[0] === FRAGMENT_TAG) {
        fragments.push(message.subarray(1));
        return listener.onFragment?.();
      }
      if (message[0] === LAST_FRAGMENT_TAG) message = Buffer.concat([...fragments.splice(0), message.subarray(1)]);
      const isAccepted = listener.acceptsMessage?.(message) ?? true;
      recorder.writeEntry(session, this.id, isAccepted ? EntryKind.RECEIVED : EntryKind.IGNORED, message);
      if (isAccepted) listener.onMessage(message);
    });
    this.socket.on("close", (code, reasonBytes) => {
      const reason = reasonBytes.toString() || errorMessage;
      recorder.writeNote({ type: "connectionClosed", code, reason }, session, this.id);
      listener.onClose(code, reason);
    });
  }

  static canConnect(address: string): boolean {
    return (RecordedSocket.handshakeCounts.get(address) ?? 0) < MAX_HANDSHAKES_PER_ADDRESS;
  }

  send(message: Buffer | string): void {
    if (this.socket.readyState !== WebSocket.OPEN) return;
    this.recorder.writeEntry(
      this.session,
      this.id,
      EntryKind.SENT,
      typeof message === "string" ? Buffer.from(message) : message,
    );
    this.socket.send(message);
  }

  setReading(isReading: boolean): void {
    if (isReading) this.socket.resume();
    else this.socket.pause();
  }

  close(): void {
    this.socket.terminate();
  }
}
