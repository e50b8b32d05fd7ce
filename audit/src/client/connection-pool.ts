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
  VIEW_FRAME_TAG,
  WELCOME_TAG,
} from "../protocol/messages";
import type { Random } from "../random";
import { AdaptiveTimeouts } from "./adaptive-timeouts";
import { type Environment, RecordedSocket } from "./recorded-socket";

export interface PoolListener {
  /** The session must now be logged in or resumed on the active connection. */
  onSwitch(redirectRegionId: number): void;
  onFrame(frame: Buffer): void;
  onMessage(message: GatewayMessage): void;
  onEnd(code: number, reason: string): void;
}

interface Connection {
  socket: RecordedSocket;
  address: string;
  /** Null until the first `Welcome`. */
  gateway: Endpoint | null;
  /** True from `Hello` or `Release` until `Welcome`. */
  awaitsWelcome: boolean;
  lastSentMs: number;
  lastPongMs: number;
  /** When the oldest unanswered request was sent, or Infinity. */
  unansweredSinceMs: number;
}

const VOICE_TAG = 10;
const STANDBY_COUNT = 2;
/** Idle connections beyond the standbys are kept up to this count, which saves the audit process TLS handshakes. */
const MAX_CONNECTION_COUNT = 7;
const CONNECT_INTERVAL_MS = 150;
const KEEPALIVE_MS = 5000;

export class ConnectionPool {
  private readonly connections = new Set<Connection>();
  private active: Connection | null = null;
  private migration: { connection: Connection; regionId: number; startMs: number } | null = null;
  private nearbyGateways: Endpoint[] = [];
  private lastFrameMs = 0;
  private lastProbeMs = 0;
  private readonly timeouts = new AdaptiveTimeouts();
  private connectCount = 0;
  private nextConnectMs = 0;
  private nextMaintenanceMs = 0;

  constructor(
    private readonly environment: Environment,
    private readonly session: number,
    private readonly token: string,
    private readonly random: Random,
    private readonly listener: PoolListener,
  ) {}

  /** Sends on the active connection, if there is one. */
  send(message: ClientMessage): void {
    if (this.active) this.sendOn(this.active, message);
  }

  setReading(isReading: boolean): void {
    this.active?.socket.setReading(isReading);
    this.lastFrameMs = this.getTimeMs();
  }

  closeConnections(): void {
    this.connections.forEach((connection) => this.closeConnection(connection));
  }

  /** `waitMs` is how long the session has made no progress, and `progressTimeoutMs` how long it may. */
  poll(waitMs: number, progressTimeoutMs: number): void {
    const nowMs = this.getTimeMs();
    if (nowMs >= this.nextMaintenanceMs) this.maintainConnections(nowMs);
    const { active } = this;
    if (!active) return this.failOver(nowMs, this.getStandbys());
    const silenceMs = Math.max(nowMs - this.lastFrameMs, waitMs);
    if (!this.timeouts.detectStall(nowMs, silenceMs)) return;
    if (nowMs - this.lastProbeMs >= this.timeouts.getSilenceTimeoutMs()) {
      this.lastProbeMs = nowMs;
      const standbys = this.random
        .shuffleElements(this.getStandbys())
        .filter((standby) => standby.unansweredSinceMs === Infinity);
      for (const connection of [active, ...standbys.slice(0, STANDBY_COUNT)]) this.sendPing(connection, nowMs);
    }
    const answerTimeouts = (nowMs - active.unansweredSinceMs) / this.timeouts.getAnswerTimeoutMs(nowMs);
    const progressTimeouts = waitMs / (progressTimeoutMs * this.timeouts.getFailoverFactor(nowMs));
    if (answerTimeouts <= 1 && progressTimeouts <= 1) return;
    const candidates = this.getStandbys().filter((standby) => standby.lastPongMs > nowMs - silenceMs);
    if (candidates.length > 0 || answerTimeouts > 2 || progressTimeouts > 1) this.failOver(nowMs, candidates);
  }

  private failOver(nowMs: number, candidates: Connection[]): void {
    const [standby] = candidates.sort((a, b) => b.lastPongMs - a.lastPongMs);
    if (!standby) return this.connectToNextAddress(nowMs);
    this.timeouts.recordFailover(nowMs);
    this.switchConnection(standby, 0);
  }

  private connectToNextAddress(nowMs: number): void {
    if (nowMs < this.nextConnectMs) return;
    const known = new Set([...this.environment.addresses, ...this.nearbyGateways.map(({ address }) => address)]);
    for (const { address } of this.connections) known.delete(address);
    const address = this.random.pickElement([...known].filter(RecordedSocket.canConnect));
    if (!address) return;
    this.openConnection(address);
    const backoffMs = ++this.connectCount >= 8 ? Math.min(1000, 25 * 2 ** (this.connectCount - 8)) : 0;
    this.nextConnectMs = nowMs + CONNECT_INTERVAL_MS + this.random.nextFraction() * backoffMs;
  }

  private switchConnection(connection: Connection, redirectRegionId: number): void {
    if (this.active) {
      this.sendOn(this.active, { type: "Release" });
      this.active.awaitsWelcome = true;
      this.active.unansweredSinceMs = this.getTimeMs();
    }
    this.active = connection;
    this.migration = null;
    this.connectCount = 0;
    this.lastFrameMs = this.getTimeMs();
    connection.unansweredSinceMs = Infinity;
    this.environment.recorder.writeNote(
      { type: "gateway", nodeId: connection.gateway!.nodeId },
      this.session,
      connection.socket.id,
    );
    this.listener.onSwitch(redirectRegionId);
  }

  private getStandbys(): Connection[] {
    return [...this.connections].filter((connection) => connection !== this.active && !connection.awaitsWelcome);
  }

  private maintainConnections(nowMs: number): void {
    this.nextMaintenanceMs = nowMs + 500;
    if (this.migration && nowMs - this.migration.startMs > 2000) this.migration = null;
    for (const connection of this.connections) {
      if (connection !== this.active && nowMs - connection.unansweredSinceMs > KEEPALIVE_MS)
        this.closeConnection(connection);
      else if (!connection.awaitsWelcome && nowMs - connection.lastSentMs > KEEPALIVE_MS)
        this.sendPing(connection, nowMs);
    }
    if (this.active && !this.migration && nowMs - this.lastFrameMs < this.timeouts.getSilenceTimeoutMs())
      this.maintainStandbys(this.active);
  }

  private maintainStandbys(active: Connection): void {
    const usedDomains = new Set([active.gateway!.failureDomain]);
    const isUsable = (gateway: Endpoint) =>
      usedDomains.size <= STANDBY_COUNT && !usedDomains.has(gateway.failureDomain);
    for (const connection of [...this.connections].reverse()) {
      if (connection === active) continue;
      const gateway = this.nearbyGateways.find(({ address }) => address === connection.address);
      if (gateway && isUsable(gateway)) usedDomains.add(gateway.failureDomain);
      else if (this.connections.size > MAX_CONNECTION_COUNT) this.closeConnection(connection);
    }
    const gateway = this.random.pickElement(this.nearbyGateways.filter(isUsable));
    if (gateway && RecordedSocket.canConnect(gateway.address)) this.openConnection(gateway.address);
  }

  private openConnection(address: string): Connection {
    const nowMs = this.getTimeMs();
    const socket = new RecordedSocket(this.environment, this.session, address, {
      onOpen: () => this.sendOn(connection, { type: "Hello", version: PROTOCOL_VERSION, token: this.token }),
      acceptsMessage: ([tag]) =>
        this.connections.has(connection) && (!connection.awaitsWelcome || tag === WELCOME_TAG || tag === VOICE_TAG),
      onMessage: (message) => this.handleBytes(connection, message),
      onClose: (code, reason) => this.handleClose(connection, code, reason),
    });
    const connection: Connection = {
      socket,
      address,
      gateway: null,
      awaitsWelcome: true,
      lastSentMs: nowMs,
      lastPongMs: 0,
      unansweredSinceMs: nowMs,
    };
    this.connections.add(connection);
    return connection;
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
        ? code >= CloseCode.LOGGED_OUT && code <= CloseCode.RATE_LIMITED
        : this.connections.size === 1 && (code === CloseCode.UNAUTHORIZED || code === CloseCode.UNSUPPORTED_VERSION);
    this.closeConnection(connection);
    if (endsSession) this.listener.onEnd(code, reason);
  }

  private handleBytes(connection: Connection, message: Buffer): void {
    try {
      if (message[0] !== VIEW_FRAME_TAG) return this.handleMessage(connection, decode(gatewayMessage, message));
      if (connection !== this.active) throw new ProtocolError("view frame on an idle connection");
      this.lastFrameMs = this.getTimeMs();
      this.listener.onFrame(message);
    } catch (error) {
      if (!(error instanceof ProtocolError)) throw error;
      this.listener.onEnd(CloseCode.PROTOCOL_ERROR, `the client rejected a message: ${error.message}`);
    }
  }

  private handleMessage(connection: Connection, message: GatewayMessage): void {
    if (message.type === "Pong" && connection.unansweredSinceMs < Infinity)
      this.timeouts.recordRoundTrip(this.getTimeMs() - connection.unansweredSinceMs);
    // A gateway that is cut off from the cluster still sends `Welcome`.
    if (message.type === "Pong") connection.lastPongMs = this.getTimeMs();
    if (message.type === "Welcome" || message.type === "Pong") connection.unansweredSinceMs = Infinity;
    switch (message.type) {
      case "Welcome":
        connection.gateway = message.gateway;
        connection.awaitsWelcome = false;
        if (!this.active) this.switchConnection(connection, 0);
        else if (this.migration?.connection === connection) this.sendOn(connection, { type: "Prepare" });
        return;
      case "Redirect":
        return this.startMigration(message.gateway, message.regionId);
      case "Ready":
        if (this.migration?.connection === connection) this.switchConnection(connection, this.migration.regionId);
        return;
      case "NearbyNodes":
        this.nearbyGateways = message.gateways;
        return;
      default:
        if (connection === this.active) this.listener.onMessage(message);
    }
  }

  private startMigration({ address }: Endpoint, regionId: number): void {
    if (address === this.active?.address) return;
    let connection = [...this.connections].find((other) => other.address === address);
    if (!connection && !RecordedSocket.canConnect(address)) return;
    connection ??= this.openConnection(address);
    this.migration = { connection, regionId, startMs: this.getTimeMs() };
    if (!connection.awaitsWelcome) this.sendOn(connection, { type: "Prepare" });
  }

  private sendPing(connection: Connection, nowMs: number): void {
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
