import { Connection, type ConnectionListener, type ConnectionOptions } from "./connection.js";
import { ConnectionPool } from "./connection-pool.js";
import type { CloseReason, GatewayMessage } from "./messages.js";
import { SilenceTimer } from "./silence-timer.js";

/** How long the standbys have to answer before the client also opens new connections. */
const STANDBY_TIMEOUT_MS = 200;
/** A pending login replaces an older session only after a `Ping`, which shows that its client still awaits it. */
const LOGIN_CONFIRMATION_INTERVAL_MS = 400;

/** The session whose messages a {@link Router} carries. */
export interface RoutedSession {
  isLoggedIn(): boolean;
  /** Returns the sequence number of the oldest unacknowledged input, or 0 if there is none. */
  findOldestPendingSequence(): number;
  /** Sends `Login` or `Resume` on the new active connection. */
  attach(connection: Connection): void;
  onMessage(message: GatewayMessage): void;
  onViewFrame(frame: Uint8Array): void;
  onConnectionFailure(address: string, detail: string): void;
  end(reason: CloseReason, detail: string): void;
}

/**
 * Chooses the connection that carries a session. The active connection is suspect while it is closed or silent, or its
 * gateway reports a disconnection. The session then moves to the first other gateway that answers a `Ping` as connected.
 */
export class Router implements ConnectionListener {
  active: Connection | undefined;
  readonly silence = new SilenceTimer();
  private readonly pool: ConnectionPool;
  private migrationTarget: Connection | undefined;
  /** Once the migration's target is ready, the input whose acknowledgement the switch awaits; otherwise 0. */
  private migrationSequence = 0;
  private suspectedSinceMs: number | undefined;
  private suspendedUntilMs = 0;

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
    this.active = this.migrationTarget = this.suspectedSinceMs = undefined;
    this.suspendedUntilMs = this.getTimeMs() + delayMs;
  }

  poll(): void {
    this.pool.listConnections().forEach((connection) => connection.poll());
    const nowMs = this.getTimeMs();
    if (nowMs < this.suspendedUntilMs) return;
    if (!this.active || this.active.disconnected || this.silence.hasExpired(nowMs)) return this.failOver(nowMs);
    this.suspectedSinceMs = undefined;
    this.pool.maintainStandbys(this.active, this.migrationTarget, nowMs);
  }

  onData(connection: Connection, incomplete: boolean): void {
    if (connection === this.active) this.silence.onMessage(incomplete, this.getTimeMs());
  }

  onViewFrame(connection: Connection, frame: Uint8Array): void {
    if (connection !== this.active) return;
    this.session.onViewFrame(frame);
    if (this.migrationSequence !== 0 && this.migrationSequence !== this.session.findOldestPendingSequence())
      this.completeMigration();
  }

  onMessage(connection: Connection, message: GatewayMessage): void {
    const nowMs = this.getTimeMs();
    if (message.type === "Welcome") {
      if (!this.active) this.switchTo(connection);
      else if (connection === this.migrationTarget) connection.send({ type: "Prepare" });
    } else if (message.type === "Ready") {
      if (connection === this.migrationTarget && connection.state === "idle") this.onMigrationReady();
    } else if (connection !== this.active) {
      if (message.type === "Voice") this.session.onMessage(message);
    } else if (message.type === "StandbyCandidates") {
      this.pool.updateCandidates(message.gateways, message.delayMs, connection, nowMs);
    } else if (message.type === "Redirect") {
      this.startMigration(this.findStandby(message.alternativeIds) ?? this.pool.connect(message.gateway.address));
    } else if (message.type === "Health") {
      if (!this.session.isLoggedIn() && nowMs - connection.lastPingMs >= LOGIN_CONFIRMATION_INTERVAL_MS)
        connection.send({ type: "Ping" });
    } else {
      if (message.type === "Attached" || message.type === "Resumed") {
        this.silence.onViewStarted(nowMs);
        this.pool.resetBackoff();
      }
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
    if (connection === this.migrationTarget) this.migrationTarget = undefined;
    if (connection === this.active) this.active = undefined;
    if (connection.endpoint) this.pool.postponeReplacement(this.getTimeMs());
    this.session.onConnectionFailure(connection.address, detail);
  }

  private findStandby(gatewayIds: readonly number[]): Connection | undefined {
    const standbys = this.pool
      .listIdleConnections()
      .filter(({ endpoint, disconnected }) => endpoint && !disconnected && gatewayIds.includes(endpoint.nodeId));
    return standbys[Math.floor(Math.random() * standbys.length)];
  }

  private startMigration(target: Connection): void {
    if (target === this.active) return;
    this.migrationTarget = target;
    this.migrationSequence = 0;
    if (target.state === "idle") target.send({ type: "Prepare" });
  }

  /** A switch just after an acknowledgement lets the resume's round trip overlap the wait for the next tick. */
  private onMigrationReady(): void {
    this.migrationSequence = this.session.findOldestPendingSequence();
    if (this.migrationSequence === 0) this.completeMigration();
  }

  private completeMigration(): void {
    this.migrationSequence = 0;
    if (this.migrationTarget && !this.migrationTarget.disconnected) this.switchTo(this.migrationTarget);
  }

  private failOver(nowMs: number): void {
    const suspectedSinceMs = (this.suspectedSinceMs ??= nowMs);
    const standbys = this.pool.listIdleConnections();
    for (const standby of standbys) {
      if (standby.lastPingMs < suspectedSinceMs) {
        standby.send({ type: "Ping" });
      } else if (!standby.disconnected && !standby.isAwaitingAnswer()) {
        this.pool.postponeReplacement(nowMs);
        return this.switchTo(standby);
      }
    }
    if (nowMs - suspectedSinceMs >= STANDBY_TIMEOUT_MS || !standbys.some((standby) => standby.isAwaitingAnswer()))
      this.pool.dial(this.active, nowMs);
  }

  private switchTo(connection: Connection): void {
    if (this.active) {
      this.active.send({ type: "Release" });
      this.active.state = "releasing";
    }
    connection.state = "active";
    this.active = connection;
    this.migrationTarget = this.suspectedSinceMs = undefined;
    this.silence.restart(this.getTimeMs());
    this.session.attach(connection);
  }
}
