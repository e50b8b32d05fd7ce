import { Connection, type ConnectionListener, type ConnectionOptions } from "./connection.js";
import { ConnectionPool, STANDBY_TIMEOUT_MS } from "./connection-pool.js";
import { FailoverBackoff } from "./failover-backoff.js";
import type { CloseReason, GatewayMessage } from "./messages.js";
import { SilenceTimer } from "./silence-timer.js";
import { TokenRejections } from "./token-rejections.js";
import { UplinkMonitor } from "./uplink-monitor.js";

/** After this long without a message, a suspect active connection may be half-open. */
const HALF_OPEN_TIMEOUT_MS = 500;
/**
 * A `Resume` adds its round trip to the wait of every pending input. So a migration is deferred while the oldest has waited
 * for a time in this range: behind a slow gateway and a slow leader, but still within its deadline.
 */
const MIN_DEFERRING_WAIT_MS = 300;
const MAX_DEFERRING_WAIT_MS = 500;
/** Allows for the evacuation of the slow leader. A repeated `Redirect` does not extend it. */
const MAX_DEFERRAL_MS = 2_000;
/** A pending login replaces an older session only after a `Ping`, which shows that its client still awaits it. */
const LOGIN_CONFIRMATION_INTERVAL_MS = 400;

/** The session whose messages a {@link Router} carries. */
export interface RoutedSession {
  isLoggedIn(): boolean;
  /** Returns the sequence number of the oldest unacknowledged input, or 0 if there is none. */
  findOldestPendingSequence(): number;
  /** Returns how long the oldest unacknowledged input has waited, or 0 if there is none. */
  measureInputWaitMs(): number;
  /** Sends `Login` or `Resume` on the new active connection. */
  attach(connection: Connection): void;
  onMessage(message: GatewayMessage): void;
  onViewFrame(frame: Uint8Array): void;
  onConnectionFailure(address: string, detail: string): void;
  end(reason: CloseReason, detail: string): void;
}

/**
 * Chooses the connection that carries a session. The active connection is suspect while it is closed or silent, its
 * uplink is stalled, or its gateway reports a disconnection. The session then moves to the first other connection that
 * answers a `Ping` as connected.
 */
export class Router implements ConnectionListener {
  active: Connection | undefined;
  readonly silence = new SilenceTimer();
  readonly uplink = new UplinkMonitor(this.silence);
  private readonly pool: ConnectionPool;
  private readonly rejections = new TokenRejections();
  private readonly backoff = new FailoverBackoff();
  private migrationTarget: Connection | undefined;
  /** Once the migration's target is ready, the input whose acknowledgement the switch awaits; otherwise 0. */
  private migrationSequence = 0;
  private deferralEndMs = 0;
  /** Undefined while the {@link FailoverBackoff} delays the failover. */
  private suspectedSinceMs: number | undefined;
  /** Whether the current suspicion has outlasted the wait for the standbys. */
  private dialing = false;
  /** These three are delays and not timeouts, so they are in real time. */
  private failoverDueMs: number | undefined;
  private suspendedUntilMs = 0;
  private loginConfirmationDueMs = 0;

  constructor(
    seedAddresses: readonly string[],
    options: ConnectionOptions,
    private readonly getTimeMs: () => number,
    private readonly session: RoutedSession,
  ) {
    this.pool = new ConnectionPool(
      seedAddresses,
      getTimeMs,
      (address) => new Connection(address, options, getTimeMs, this),
    );
  }

  /** Closes every connection, and opens none for `delayMs`. */
  disconnect(delayMs: number): void {
    this.pool.closeAll();
    this.active = this.migrationTarget = undefined;
    this.clearSuspicion();
    this.suspendedUntilMs = performance.now() + delayMs;
  }

  poll(): void {
    this.pool.listConnections().forEach((connection) => connection.poll());
    const nowMs = this.getTimeMs();
    if (performance.now() < this.suspendedUntilMs) return;
    if (!this.active || this.active.disconnected || this.uplink.stalled || this.silence.hasExpired(nowMs))
      return this.failOver(nowMs);
    if (this.dialing) this.backoff.recordAttempt();
    this.clearSuspicion();
    this.pool.maintainStandbys(this.active, this.migrationTarget);
  }

  onData(connection: Connection, incomplete: boolean): void {
    if (connection === this.active) this.silence.onMessage(incomplete, this.getTimeMs());
  }

  onDisconnected(connection: Connection): void {
    this.pool.onDisconnected(connection);
  }

  onViewFrame(connection: Connection, frame: Uint8Array): void {
    if (connection !== this.active) return;
    if (!this.silence.isSlow()) this.backoff.recordTimelyFrame();
    this.session.onViewFrame(frame);
    if (this.migrationSequence !== 0 && this.migrationSequence !== this.session.findOldestPendingSequence())
      this.onMigrationAcknowledged();
  }

  onMessage(connection: Connection, message: GatewayMessage): void {
    const nowMs = this.getTimeMs();
    if (message.type === "Welcome") {
      this.rejections.clear();
      if (!this.active) this.switchTo(connection);
      else if (connection === this.migrationTarget) connection.send({ type: "Prepare" });
    } else if (message.type === "Ready") {
      if (connection === this.migrationTarget && connection.state === "idle") this.onMigrationReady();
    } else if (connection !== this.active) {
      if (message.type === "Voice") this.session.onMessage(message);
    } else if (message.type === "StandbyCandidates") {
      this.pool.updateCandidates(message.gateways, message.delayMs, connection);
      if (this.migrationTarget?.state === "closed") this.migrationTarget = undefined;
    } else if (message.type === "Redirect") {
      this.startMigration(this.findStandby(message.alternativeIds) ?? this.pool.connect(message.gateway.address));
    } else if (message.type === "Late") {
      this.silence.onGatewayLate(nowMs);
      this.session.onMessage(message);
    } else if (message.type === "Health") {
      if (this.session.isLoggedIn() || performance.now() < this.loginConfirmationDueMs) return;
      this.loginConfirmationDueMs = performance.now() + LOGIN_CONFIRMATION_INTERVAL_MS;
      connection.send({ type: "Ping" });
    } else {
      if (message.type === "Attached" || message.type === "Resumed") {
        if (message.type === "Attached") this.silence.onViewStarted(nowMs);
        else this.silence.onResumed(nowMs);
        this.pool.resetBackoff();
      }
      this.session.onMessage(message);
    }
  }

  onClosed(connection: Connection, reason: CloseReason | undefined, detail: string): void {
    const rejected =
      (reason === "UNAUTHORIZED" || reason === "UNSUPPORTED_VERSION") &&
      this.rejections.recordRejection(connection.address, this.pool.listGatewayAddresses(), this.getTimeMs());
    if (
      reason &&
      (connection === this.active || (rejected && !this.pool.listConnections().some((other) => other.isLive())))
    ) {
      return this.session.end(reason, detail);
    }
    if (connection === this.migrationTarget) this.migrationTarget = undefined;
    if (connection === this.active) this.active = undefined;
    if (connection.endpoint) this.pool.postponeReplacement();
    else if (connection.unavailable) this.pool.onUnavailable(connection);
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
    if (!this.migrationTarget) this.deferralEndMs = performance.now() + MAX_DEFERRAL_MS;
    this.migrationTarget = target;
    this.migrationSequence = 0;
    if (target.state === "idle") target.send({ type: "Prepare" });
  }

  /** A switch just after an acknowledgement lets the resume's round trip overlap the wait for the next tick. */
  private onMigrationReady(): void {
    this.migrationSequence = this.session.findOldestPendingSequence();
    if (this.migrationSequence === 0) this.completeMigration();
  }

  private onMigrationAcknowledged(): void {
    const waitMs = this.session.measureInputWaitMs();
    if (waitMs >= MIN_DEFERRING_WAIT_MS && waitMs < MAX_DEFERRING_WAIT_MS && performance.now() < this.deferralEndMs)
      this.migrationSequence = this.session.findOldestPendingSequence();
    else this.completeMigration();
  }

  private completeMigration(): void {
    this.migrationSequence = 0;
    if (this.migrationTarget && !this.migrationTarget.disconnected) this.switchTo(this.migrationTarget);
  }

  private clearSuspicion(): void {
    this.suspectedSinceMs = this.failoverDueMs = undefined;
    this.dialing = false;
    this.rejections.clear();
  }

  private failOver(nowMs: number): void {
    const delayMs = this.backoff.recordSuspicion(nowMs);
    const failureReported = !this.active || this.active.disconnected;
    this.failoverDueMs = Math.min(this.failoverDueMs ?? Infinity, performance.now() + (failureReported ? 0 : delayMs));
    if (performance.now() < this.failoverDueMs) return;
    const suspectedSinceMs = (this.suspectedSinceMs ??= nowMs);
    const standbys = this.pool.listIdleConnections();
    for (const standby of standbys) {
      if (standby.lastPingMs < suspectedSinceMs) {
        standby.send({ type: "Ping" });
      } else if (!standby.disconnected && !standby.isAwaitingAnswer()) {
        this.pool.postponeReplacement();
        this.backoff.recordFailover(this.active?.endpoint?.nodeId);
        return this.switchTo(standby);
      }
    }
    if (nowMs - suspectedSinceMs < STANDBY_TIMEOUT_MS && standbys.some((standby) => standby.isAwaitingAnswer())) return;
    const activeSilenceMs = nowMs - (this.active?.lastReceiveMs ?? nowMs);
    this.dialing = true;
    this.pool.dial(this.active, this.uplink.stalled || activeSilenceMs >= HALF_OPEN_TIMEOUT_MS, suspectedSinceMs);
  }

  private switchTo(connection: Connection): void {
    if (this.active) {
      this.active.send({ type: "Release" });
      this.active.state = "releasing";
    }
    const migration = connection === this.migrationTarget && this.suspectedSinceMs === undefined;
    connection.state = "active";
    this.active = connection;
    this.migrationTarget = undefined;
    this.clearSuspicion();
    this.silence.onSwitch(this.getTimeMs(), migration);
    this.uplink.restart();
    this.loginConfirmationDueMs = 0;
    this.pool.onActivated(connection.endpoint!);
    this.session.attach(connection);
  }
}
