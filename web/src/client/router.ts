import { Connection, type ConnectionListener, type ConnectionOptions } from "./connection.js";
import { ConnectionPool } from "./connection-pool.js";
import type { CloseReason, GatewayMessage } from "./messages.js";

const STALL_TIMEOUT_MS = 100;
const PING_INTERVAL_MS = 250;
const PONG_TIMEOUT_MS = 50;
/** Added to each pong timeout: a gateway that takes a wave of resumes is this slow, but has not failed. */
const BUSY_GATEWAY_DELAY_MS = 75;
const PROGRESS_TIMEOUT_MS = 1_200;
/** A gateway may need this long to find out that a resumed view needs a reset. */
const NEW_VIEW_TIMEOUT_MS = 4_000;
/** A login is answered or reported as pending within this time, and decided within {@link LOGIN_TIMEOUT_MS}. */
const LOGIN_STALL_TIMEOUT_MS = 1_000;
const LOGIN_TIMEOUT_MS = 6_000;
const REPEATED_FAILOVER_WINDOW_MS = 2_000;
const MAX_TIMEOUT_FACTOR = 8;
/** One failure can cause this many probes in a row. More suggest congestion, which pings would worsen. */
const EXPECTED_PROBE_COUNT = 3;
const MAX_CONGESTION_FACTOR = 4;
const ROUND_TRIP_SAMPLE_COUNT = 4;
const MAX_ROUND_TRIP_MS = 1_000;

/** The session whose messages a {@link Router} carries. */
export interface RoutedSession {
  isLoggedIn(): boolean;
  /** Returns whether no acknowledgement has followed the latest `Attached` or `Resumed`. */
  isViewStarting(): boolean;
  /** Returns the last time at which view frames were arriving and no acknowledgement was overdue. */
  getProgressMs(): number;
  /** Sends `Login` or `Resume` on the new active connection. `regionId` is from a `Redirect`, or 0. */
  attach(connection: Connection, regionId: number): void;
  onMessage(message: GatewayMessage): void;
  onViewFrame(frame: Uint8Array): void;
  onConnectionFailure(address: string, detail: string): void;
  end(reason: CloseReason, detail: string): void;
}

/** Chooses the connection that carries a session: the first one, a migration's target, or a standby on failover. */
export class Router implements ConnectionListener {
  active: Connection | undefined;
  private readonly pool: ConnectionPool;
  private migration: { target: Connection; regionId: number } | undefined;
  private probe: { startMs: number; lastPingMs: number } | undefined;
  private switchMs = 0;
  private lastFailoverMs = -Infinity;
  private timeoutFactor = 1;
  private suspendedUntilMs = 0;
  private roundTripsMs: number[] = [];
  private recentProbeCount = 0;
  private lastStallMs = -Infinity;

  constructor(
    seedAddresses: readonly string[],
    options: ConnectionOptions,
    private readonly getTimeMs: () => number,
    private readonly session: RoutedSession,
  ) {
    this.pool = new ConnectionPool(seedAddresses, (address) => new Connection(address, options, getTimeMs, this));
  }

  /** Closes every connection, and opens none for `delayMs`. */
  disconnect(delayMs: number): void {
    this.pool.closeAll();
    this.active = this.migration = this.probe = undefined;
    this.suspendedUntilMs = this.getTimeMs() + delayMs;
  }

  poll(): void {
    this.pool.listConnections().forEach((connection) => connection.poll());
    const nowMs = this.getTimeMs();
    if (nowMs < this.suspendedUntilMs) return;
    // A fragment is progress until its message is complete, since that may hold the awaited acknowledgement.
    const fragmentMs = this.active?.getIncompleteMessageMs() ?? -Infinity;
    const stalledMs = nowMs - Math.max(this.switchMs, fragmentMs, this.session.getProgressMs());
    if (stalledMs >= STALL_TIMEOUT_MS) this.lastStallMs = nowMs;
    else if (nowMs - this.lastStallMs >= REPEATED_FAILOVER_WINDOW_MS) this.recentProbeCount = 0;
    const stallTimeoutMs = this.session.isLoggedIn()
      ? STALL_TIMEOUT_MS * this.getCongestionFactor()
      : LOGIN_STALL_TIMEOUT_MS;
    if (!this.active || stalledMs >= stallTimeoutMs) {
      if (!this.probe && this.session.isLoggedIn()) this.recentProbeCount++;
      this.probeConnections(nowMs, stalledMs);
    } else {
      this.probe = undefined;
      // A switch resets stalledMs without any progress, and must not reset the backoff.
      if (this.session.getProgressMs() > this.switchMs)
        this.pool.maintainStandbys(this.active, this.migration?.target, nowMs);
    }
  }

  onViewFrame(connection: Connection, frame: Uint8Array): void {
    if (connection === this.active) this.session.onViewFrame(frame);
  }

  onMessage(connection: Connection, message: GatewayMessage): void {
    if (message.type === "Pong" && connection.roundTripMs !== undefined) {
      this.roundTripsMs = [connection.roundTripMs, ...this.roundTripsMs].slice(0, ROUND_TRIP_SAMPLE_COUNT);
    }
    if (message.type === "Welcome" || message.type === "Pong") {
      if (!this.active && connection.state === "idle") this.failOver(connection);
      else if (message.type === "Welcome" && connection === this.migration?.target)
        connection.send({ type: "Prepare" });
      else if (message.type === "Welcome" && this.probe) connection.send({ type: "Ping" });
    } else if (message.type === "Ready") {
      if (connection === this.migration?.target && connection.state === "idle")
        this.switchTo(connection, this.migration.regionId);
    } else if (connection !== this.active) {
      if (message.type === "Voice") this.session.onMessage(message);
    } else if (message.type === "NearbyNodes") {
      this.pool.setNearbyNodes(message.gateways, connection, this.getTimeMs());
    } else if (message.type === "Redirect") {
      this.startMigration(message.gateway.address, message.regionId);
    } else {
      this.session.onMessage(message);
    }
  }

  onClosed(connection: Connection, reason: CloseReason | undefined, detail: string): void {
    const rejected = reason === "UNAUTHORIZED" || reason === "UNSUPPORTED_VERSION";
    if (
      reason &&
      (connection === this.active || (rejected && !this.pool.listConnections().some((other) => other.isLive())))
    ) {
      return this.session.end(reason, detail);
    }
    if (connection === this.migration?.target) this.migration = undefined;
    if (connection === this.active) this.active = this.probe = undefined;
    this.session.onConnectionFailure(connection.address, detail);
  }

  private startMigration(address: string, regionId: number): void {
    const target = this.pool.connect(address);
    if (target === this.active) return;
    this.migration = { target, regionId };
    if (target.state === "idle") target.send({ type: "Prepare" });
  }

  /** Tells a failed gateway from a region in failover by which connections answer a `Ping`. */
  private probeConnections(nowMs: number, stalledMs: number): void {
    const probe = (this.probe ??= { startMs: nowMs, lastPingMs: -Infinity });
    const standbys = this.pool.listIdleConnections();
    const pingIntervalMs = PING_INTERVAL_MS * this.getCongestionFactor();
    if (nowMs - probe.lastPingMs >= pingIntervalMs) {
      probe.lastPingMs = nowMs;
      [this.active, ...standbys].forEach((connection) => connection?.send({ type: "Ping" }));
    }
    // The minimum ignores a gateway that was paused.
    const roundTripMs = this.roundTripsMs.length === 0 ? 0 : Math.min(MAX_ROUND_TRIP_MS, ...this.roundTripsMs);
    const factor = Math.max(this.timeoutFactor, this.getCongestionFactor());
    const pongTimeoutMs = BUSY_GATEWAY_DELAY_MS + PONG_TIMEOUT_MS * factor + 2 * roundTripMs;
    // A gateway that answered earlier in this probe owes its next answer one ping interval later.
    const lastPongMs = this.active?.lastPongMs ?? -Infinity;
    const answerDueMs = lastPongMs >= probe.startMs ? lastPongMs + pingIntervalMs : probe.startMs;
    if (this.active && nowMs - answerDueMs < pongTimeoutMs && stalledMs < this.getProgressTimeoutMs()) return;

    const standby = standbys
      .filter(({ lastPongMs }) => lastPongMs >= probe.startMs)
      .sort((left, right) => right.lastPongMs - left.lastPongMs)[0];
    if (standby) this.failOver(standby);
    else if (standbys.length === 0 || nowMs - probe.startMs >= 2 * pongTimeoutMs)
      this.pool.dial(nowMs, this.active ? pongTimeoutMs : 0);
  }

  private getCongestionFactor(): number {
    return Math.min(MAX_CONGESTION_FACTOR, 2 ** Math.max(0, this.recentProbeCount - EXPECTED_PROBE_COUNT));
  }

  private getProgressTimeoutMs(): number {
    if (!this.session.isLoggedIn()) return LOGIN_TIMEOUT_MS;
    return Math.max(PROGRESS_TIMEOUT_MS * this.timeoutFactor, this.session.isViewStarting() ? NEW_VIEW_TIMEOUT_MS : 0);
  }

  private failOver(connection: Connection): void {
    const nowMs = this.getTimeMs();
    const repeated = nowMs - this.lastFailoverMs < REPEATED_FAILOVER_WINDOW_MS;
    this.timeoutFactor = repeated ? Math.min(MAX_TIMEOUT_FACTOR, 2 * this.timeoutFactor) : 1;
    if (this.session.isLoggedIn()) this.lastFailoverMs = nowMs;
    this.switchTo(connection, 0);
  }

  private switchTo(connection: Connection, regionId: number): void {
    if (this.active) {
      this.active.send({ type: "Release" });
      this.active.state = "releasing";
    }
    connection.state = "active";
    this.active = connection;
    this.migration = this.probe = undefined;
    this.switchMs = this.getTimeMs();
    this.session.attach(connection, regionId);
  }
}
