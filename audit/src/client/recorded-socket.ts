import type { Ticket, TicketTarget } from "../protocol/messages";
import { EntryKind, type Recorder } from "../record/record-file";
import type { Credentials } from "./credentials";
import type { Link, LinkListener } from "./link";
import { TicketLink } from "./ticket-link";
import { WebSocketLink } from "./websocket-link";

/** What every client of one run shares. */
export interface Environment {
  addresses: string[];
  credentials: Credentials;
  recorder: Recorder;
  /** The share of sessions that use UDP and resumption tickets. By default none does. */
  udpPercent?: number;
}

export interface SocketListener extends LinkListener {
  /** Returns false if a message must be recorded as ignored instead of passed to `onMessage`. */
  acceptsMessage?(message: Buffer): boolean;
  onFragment?(): void;
}

export type Destination = { address: string; usesUdp: boolean } | { ticket: Ticket; target: TicketTarget };

const FRAGMENT_TAG = 32;
const LAST_FRAGMENT_TAG = 33;

/** A connection that records every session message that it sends and receives. */
export class RecordedSocket {
  readonly id: number;
  readonly link: Link;
  private readonly recorder: Recorder;

  constructor(
    { credentials, recorder }: Environment,
    private readonly session: number,
    destination: Destination,
    listener: SocketListener,
  ) {
    this.recorder = recorder;
    this.id = recorder.allocateId();
    const fragments: Buffer[] = [];
    const linkListener: LinkListener = {
      onOpen: () => listener.onOpen(),
      onMessage: (message) => {
        if (message[0] === FRAGMENT_TAG) {
          fragments.push(message.subarray(1));
          return listener.onFragment?.();
        }
        if (message[0] === LAST_FRAGMENT_TAG) message = Buffer.concat([...fragments.splice(0), message.subarray(1)]);
        const isAccepted = listener.acceptsMessage?.(message) ?? true;
        recorder.writeEntry(session, this.id, isAccepted ? EntryKind.RECEIVED : EntryKind.IGNORED, message);
        if (isAccepted) listener.onMessage(message);
      },
      onClose: (code, reason) => {
        recorder.writeNote({ type: "connectionClosed", code, reason }, session, this.id);
        listener.onClose(code, reason);
      },
    };
    this.link =
      "ticket" in destination
        ? new TicketLink(destination.ticket, destination.target, linkListener)
        : new WebSocketLink(destination.address, credentials.secureContext, destination.usesUdp, linkListener);
  }

  send(message: Buffer | string): void {
    if (!this.link.send(message)) return;
    const bytes = typeof message === "string" ? Buffer.from(message) : message;
    this.recorder.writeEntry(this.session, this.id, EntryKind.SENT, bytes);
  }

  close(): void {
    this.link.close();
  }
}
