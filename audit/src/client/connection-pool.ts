/** The connections of one session: the active one, standbys, migration and failover, after docs/protocol.md. */
import { decode, encode, ProtocolError } from "../protocol/codec";
import {
  clientMessage,
  type ClientMessage,
  CloseCode,
  type Endpoint,
  gatewayMessage,
  type GatewayMessage,
  PROTOCOL_VERSION,
  type Ticket,
  type TicketTarget,
  VIEW_FRAME_TAG,
  WELCOME_TAG,
} from "../protocol/messages";
import type { Random } from "../random";
import { type Environment, RecordedSocket } from "./recorded-socket";
import { SilenceTimer } from "./silence-timer";
import { WebSocketLink } from "./websocket-link";

export interface PoolListener {
  /** The session must now be logged in or resumed on the active connection. */
  onSwitch(): void;
  onFrame(frame: Buffer): void;
  onMessage(message: GatewayMessage): void;
  onEnd(code: number, reason: string): void;
  hasUnacknowledgedInputs(): boolean;
}

interface Connection {
  socket: RecordedSocket;
  address: string;
  hasTicket: boolean;
  /** Null until the first `Welcome`. */
  gateway: Endpoint | null;
  /** True from `Hello` or `Release` until `Welcome`. */
  awaitsWelcome: boolean;
  lastSentMs: number;
  lastPingMs: number;
  isDisconnected: boolean;
  /** When the oldest unanswered request was sent, or Infinity. */
  unansweredSinceMs: number;
}

const VOICE_TAG = 10;
const STANDBY_COUNT = 2;
/** Idle connections beyond the standbys are kept up to this count, which saves the audit process TLS handshakes. */
const MAX_CONNECTION_COUNT = 7;
const CONNECT_INTERVAL_MS = 150;
const KEEPALIVE_MS = 40_000;
const ANSWER_TIMEOUT_MS = 5000;
const STANDBY_TIMEOUT_MS = 200;
const LOGIN_PING_INTERVAL_MS = 400;
const TICKET_ATTEMPT_INTERVAL_MS = 1000;

export class ConnectionPool {
  private readonly connections = new Set<Connection>();
  private active: Connection | null = null;
  private migration: { connection: Connection; startMs: number; isReady: boolean } | null = null;
  private candidates: Endpoint[] = [];
  private readonly silence = new SilenceTimer();
  private suspectedSinceMs = Infinity;
  private isLoggedIn = false;
  private hasMigrated = false;
  private standbysDueMs = 0;
  private connectCount = 0;
  /** The addresses that the current failover has tried, until it has tried all. */
  private readonly triedAddresses = new Set<string>();
  private nextConnectMs = 0;
  private nextMaintenanceMs = 0;
  private readonly usesUdp: boolean;
  /** A session ends before its ticket needs a renewal, or else fails over by WebSocket. */
  private ticket: Ticket | null = null;
  private ticketTargets: TicketTarget[] = [];
  private lastTicketAttemptMs = -Infinity;

  constructor(
    private readonly environment: Environment,
    private readonly session: number,
    private readonly token: string,
    private readonly random: Random,
    private readonly listener: PoolListener,
  ) {
    this.usesUdp = !!environment.udpPercent && random.nextBoolean(environment.udpPercent / 100);
  }

  /** Sends on the active connection, if there is one. */
  send(message: ClientMessage): void {
    if (this.active) this.sendOn(this.active, message);
  }

  setReading(isReading: boolean): void {
    this.active?.socket.link.setReading(isReading);
    this.silence.restartTimeout(this.getTimeMs());
  }

  /** Switches to the target of a migration that is ready. Call it after a frame that acknowledges an input. */
  completeMigration(): void {
    if (this.migration?.isReady) this.switchConnection(this.migration.connection);
  }

  closeConnections(): void {
    this.connections.forEach((connection) => this.closeConnection(connection));
  }

  poll(): void {
    for (const { socket } of this.connections) socket.link.poll();
    const nowMs = this.getTimeMs();
    const isSuspect = !this.active || this.active.isDisconnected || this.silence.hasExpired(nowMs);
    this.suspectedSinceMs = isSuspect ? Math.min(this.suspectedSinceMs, nowMs) : Infinity;
    if (nowMs >= this.nextMaintenanceMs) this.maintainConnections(nowMs);
    if (this.active && !this.isLoggedIn && nowMs - this.active.lastSentMs >= LOGIN_PING_INTERVAL_MS)
      this.sendPing(this.active, nowMs);
    if (isSuspect) this.failOver(nowMs);
  }

  private failOver(nowMs: number): void {
    const { ticket } = this;
    if (ticket && nowMs - this.lastTicketAttemptMs >= TICKET_ATTEMPT_INTERVAL_MS) {
      this.lastTicketAttemptMs = nowMs;
      for (const target of this.ticketTargets) this.openConnection(target.gateway.address, { ticket, target });
    }
    const standbys = this.getStandbys();
    for (const standby of standbys) {
      if (standby.lastPingMs < this.suspectedSinceMs) this.sendPing(standby, nowMs);
      else if (!standby.isDisconnected && standby.unansweredSinceMs === Infinity) return this.switchConnection(standby);
    }
    const awaitsAnswer =
      standbys.some((standby) => standby.unansweredSinceMs < Infinity) ||
      [...this.connections].some(({ hasTicket, gateway }) => hasTicket && !gateway);
    if (!awaitsAnswer || nowMs - this.suspectedSinceMs >= STANDBY_TIMEOUT_MS) this.connectToNextAddress(nowMs);
  }

  private connectToNextAddress(nowMs: number): void {
    if (nowMs < this.nextConnectMs) return;
    const known = new Set([...this.environment.addresses, ...this.candidates.map(({ address }) => address)]);
    for (const { address, hasTicket } of this.connections) if (!hasTicket) known.delete(address);
    const addresses = [...known].filter(WebSocketLink.canConnect);
    if (addresses.every((other) => this.triedAddresses.has(other))) this.triedAddresses.clear();
    const address = this.random.pickElement(addresses.filter((other) => !this.triedAddresses.has(other)));
    if (!address) return;
    this.triedAddresses.add(address);
    this.openConnection(address);
    const backoffMs = ++this.connectCount >= 8 ? Math.min(1000, 25 * 2 ** (this.connectCount - 8)) : 0;
    this.nextConnectMs = nowMs + CONNECT_INTERVAL_MS + this.random.nextFraction() * backoffMs;
  }

  private switchConnection(connection: Connection): void {
    if (this.active) {
      this.sendOn(this.active, { type: "Release" });
      this.active.socket.link.setActive(false);
      this.active.awaitsWelcome = true;
      this.active.unansweredSinceMs = this.getTimeMs();
    }
    this.hasMigrated = this.suspectedSinceMs === Infinity && this.migration?.connection === connection;
    this.active = connection;
    for (const other of this.connections) if (other.hasTicket && other !== connection) this.closeConnection(other);
    connection.socket.link.setActive(true);
    if (this.usesUdp) this.standbysDueMs = this.getTimeMs() + ANSWER_TIMEOUT_MS;
    this.migration = null;
    this.connectCount = 0;
    this.triedAddresses.clear();
    this.suspectedSinceMs = Infinity;
    this.silence.restartTimeout(this.getTimeMs());
    connection.unansweredSinceMs = Infinity;
    this.environment.recorder.writeNote(
      { type: "gateway", nodeId: connection.gateway!.nodeId, hasTicket: connection.hasTicket },
      this.session,
      connection.socket.id,
    );
    this.listener.onSwitch();
  }

  private getStandbys(): Connection[] {
    return [...this.connections].filter((connection) => connection !== this.active && !connection.awaitsWelcome);
  }

  private maintainConnections(nowMs: number): void {
    this.nextMaintenanceMs = nowMs + 500;
    if (this.migration && nowMs - this.migration.startMs > 2000) this.migration = null;
    for (const connection of this.connections) {
      if (connection !== this.active && nowMs - connection.unansweredSinceMs > ANSWER_TIMEOUT_MS)
        this.closeConnection(connection);
      else if (!connection.awaitsWelcome && nowMs - connection.lastSentMs > KEEPALIVE_MS)
        this.sendPing(connection, nowMs);
    }
    if (this.ticket && this.ticketTargets.length > 0 && this.active?.socket.link.isOnUdp())
      this.standbysDueMs = nowMs + ANSWER_TIMEOUT_MS;
    if (this.active && !this.migration && this.suspectedSinceMs === Infinity && nowMs >= this.standbysDueMs)
      this.maintainStandbys(this.active);
  }

  private maintainStandbys(active: Connection): void {
    const usedDomains = new Set([active.gateway!.failureDomain]);
    const isUsable = (gateway: Endpoint) =>
      usedDomains.size <= STANDBY_COUNT && !usedDomains.has(gateway.failureDomain);
    for (const connection of [...this.connections].reverse()) {
      if (connection === active) continue;
      const gateway = this.candidates.find(({ address }) => address === connection.address);
      if (gateway && isUsable(gateway)) usedDomains.add(gateway.failureDomain);
      else if (this.connections.size > MAX_CONNECTION_COUNT) this.closeConnection(connection);
    }
    const gateway = this.random.pickElement(this.candidates.filter(isUsable));
    if (gateway && WebSocketLink.canConnect(gateway.address)) this.openConnection(gateway.address);
  }

  private openConnection(address: string, resumption?: { ticket: Ticket; target: TicketTarget }): Connection {
    const nowMs = this.getTimeMs();
    const socket = new RecordedSocket(
      this.environment,
      this.session,
      resumption ?? { address, usesUdp: this.usesUdp },
      {
        onOpen: () =>
          resumption
            ? this.useTicketConnection(connection, resumption.target)
            : this.sendOn(connection, { type: "Hello", version: PROTOCOL_VERSION, token: this.token }),
        acceptsMessage: ([tag]) =>
          this.connections.has(connection) && (!connection.awaitsWelcome || tag === WELCOME_TAG || tag === VOICE_TAG),
        onFragment: () => connection === this.active && this.silence.recordMessage(this.getTimeMs(), true),
        onMessage: (message) => this.handleBytes(connection, message),
        onClose: (code, reason) => this.handleClose(connection, code, reason),
      },
    );
    const connection: Connection = {
      socket,
      address,
      hasTicket: !!resumption,
      gateway: null,
      awaitsWelcome: true,
      lastSentMs: nowMs,
      lastPingMs: -Infinity,
      isDisconnected: false,
      unansweredSinceMs: nowMs,
    };
    this.connections.add(connection);
    return connection;
  }

  private useTicketConnection(connection: Connection, { gateway }: TicketTarget): void {
    if (this.suspectedSinceMs === Infinity) return this.closeConnection(connection);
    connection.gateway = gateway;
    connection.awaitsWelcome = false;
    this.switchConnection(connection);
  }

  private closeConnection(connection: Connection): void {
    this.connections.delete(connection);
    if (this.active === connection) this.active = null;
    if (this.migration?.connection === connection) this.migration = null;
    connection.socket.close();
  }

  private handleClose(connection: Connection, code: number, reason: string): void {
    if (!this.connections.has(connection)) return;
    const endsSession =
      connection === this.active
        ? code >= CloseCode.LOGGED_OUT && code <= CloseCode.BANNED && code !== CloseCode.UNAVAILABLE
        : this.connections.size === 1 && (code === CloseCode.UNAUTHORIZED || code === CloseCode.UNSUPPORTED_VERSION);
    this.closeConnection(connection);
    this.standbysDueMs = Math.max(this.standbysDueMs, this.getTimeMs() + this.random.nextInteger(1000, 3000));
    if (endsSession) this.listener.onEnd(code, reason);
  }

  private handleBytes(connection: Connection, message: Buffer): void {
    if (connection === this.active) this.silence.recordMessage(this.getTimeMs(), false);
    try {
      if (message[0] !== VIEW_FRAME_TAG) return this.handleMessage(connection, decode(gatewayMessage, message));
      if (connection !== this.active) throw new ProtocolError("view frame on an idle connection");
      this.listener.onFrame(message);
    } catch (error) {
      if (!(error instanceof ProtocolError)) throw error;
      this.listener.onEnd(CloseCode.PROTOCOL_ERROR, `the client rejected a message: ${error.message}`);
    }
  }

  private handleMessage(connection: Connection, message: GatewayMessage): void {
    const nowMs = this.getTimeMs();
    if (message.type === "Welcome" || message.type === "Health") connection.unansweredSinceMs = Infinity;
    if (message.type === "Attached") this.isLoggedIn = true;
    if (message.type === "Attached" || message.type === "Resumed") {
      if (message.type === "Attached" || !this.hasMigrated) this.silence.recordViewStart(nowMs);
      if (this.usesUdp && !connection.hasTicket) this.sendOn(connection, { type: "TicketRequest", token: "" });
    }
    switch (message.type) {
      case "Grant":
        this.ticket = message;
        return;
      case "Targets":
        this.ticketTargets = message.targets;
        return;
      case "Health":
        connection.isDisconnected = !message.connected;
        return;
      case "Late":
        if (connection === this.active) this.silence.recordLateness(nowMs);
        return;
      case "Welcome":
        connection.gateway = message.gateway;
        connection.awaitsWelcome = false;
        if (!this.active) this.switchConnection(connection);
        else if (this.migration?.connection === connection) this.sendOn(connection, { type: "Prepare" });
        return;
      case "Redirect":
        return this.startMigration(message.gateway, message.alternativeIds);
      case "Ready":
        if (this.migration?.connection !== connection) return;
        this.migration.isReady = true;
        if (!this.listener.hasUnacknowledgedInputs()) this.completeMigration();
        return;
      case "StandbyCandidates":
        this.standbysDueMs = Math.max(this.standbysDueMs, nowMs + message.delayMs);
        this.candidates = message.gateways;
        return;
      default:
        if (connection === this.active) this.listener.onMessage(message);
    }
  }

  private startMigration({ address }: Endpoint, alternativeIds: number[]): void {
    if (address === this.active?.address && !this.active.hasTicket) return;
    const others = [...this.connections].filter((other) => other !== this.active && !other.hasTicket);
    const isAlternative = (other: Connection) =>
      alternativeIds.includes(
        (other.gateway ?? this.candidates.find((candidate) => candidate.address === other.address))?.nodeId ?? 0,
      );
    let connection =
      this.random.pickElement(others.filter(isAlternative)) ?? others.find((other) => other.address === address);
    if (!connection && !WebSocketLink.canConnect(address)) return;
    connection ??= this.openConnection(address);
    this.migration = { connection, startMs: this.getTimeMs(), isReady: false };
    if (!connection.awaitsWelcome) this.sendOn(connection, { type: "Prepare" });
  }

  private sendPing(connection: Connection, nowMs: number): void {
    connection.lastPingMs = nowMs;
    connection.unansweredSinceMs = Math.min(connection.unansweredSinceMs, nowMs);
    this.sendOn(connection, { type: "Ping" });
  }

  private sendOn(connection: Connection, message: ClientMessage): void {
    connection.lastSentMs = this.getTimeMs();
    connection.socket.send(encode(clientMessage, message));
  }

  private getTimeMs(): number {
    return this.environment.recorder.getTimeMs();
  }
}
