import type { Connection } from "./connection.js";
import type { Endpoint } from "./messages.js";

const STANDBY_COUNT = 2;
const STANDBY_RETRY_MS = 1_000;
/** A standby that leaves the list is replaced after one to three times this long. */
const REPLACEMENT_DELAY_MS = 1_000;
const DIAL_INTERVAL_MS = 150;
/**
 * How long a single unanswered attempt delays the next before the first session. A busy gateway's handshakes take longer than
 * the dial interval, and each further attempt would slow them. The login still takes under 1 s if three seeds are silent.
 */
const LOGIN_DIAL_INTERVAL_MS = 350;
/** The same once every seed, or four, have an unanswered attempt. It doubles for each of those after the first. */
const REPEATED_DIAL_INTERVAL_MS = 700;
const TOLERATED_FAILURE_COUNT = 3;
/** How many addresses are tried before the first backoff, and between later ones. */
const FIRST_ROUND_SIZE = 8;
const LATER_ROUND_SIZE = 3;
const MIN_BACKOFF_MS = 50;
const MAX_BACKOFF_MS = 1_000;
const MAX_CONNECTION_COUNT = 12;
const MAX_CANDIDATE_COUNT = 64;
/** More gateways than two failures explain: the cluster itself is down, and further handshakes would only add load. */
const OUTAGE_GATEWAY_COUNT = 4;
const OUTAGE_DIAL_INTERVAL_MS = 5_000;
/** How long the standbys have to answer before the client also opens new connections, to their gateways too. */
export const STANDBY_TIMEOUT_MS = 200;
const MAX_RECENT_ADDRESS_COUNT = 3;
const MAX_IMMEDIATE_RETRY_COUNT = 8;
/** A login through the next handshake is still answered within 1 s. */
const MIN_HANDSHAKE_TIMEOUT_MS = 700;

/**
 * Owns a session's connections: tries addresses in turn, and keeps standbys in distinct failure domains. Delays are in
 * real time, and a connection's timeouts on the clock of `getTimeMs`.
 */
export class ConnectionPool {
  private connections: Connection[] = [];
  private candidates: Endpoint[] = [];
  /** The addresses of the session's latest gateways. A gateway's list of candidates omits that gateway. */
  private recentAddresses: string[] = [];
  private untriedAddresses: string[];
  private immediateRetryCount = 0;
  /** The end of the interval that follows a second connection to a disconnected gateway. */
  private duplicateIntervalEndMs = -Infinity;
  private handshakeTimeoutMs = MIN_HANDSHAKE_TIMEOUT_MS;
  private lastAbortMs = -Infinity;
  private lastDialMs = -Infinity;
  private nextDialMs = 0;
  private nextStandbyMs = 0;
  private backoffMs = MIN_BACKOFF_MS;

  constructor(
    private readonly seedAddresses: readonly string[],
    private readonly getTimeMs: () => number,
    private readonly createConnection: (address: string) => Connection,
  ) {
    this.untriedAddresses = this.listFirstRound();
  }

  listConnections(): Connection[] {
    return (this.connections = this.connections.filter(({ state }) => state !== "closed"));
  }

  listIdleConnections(): Connection[] {
    return this.connections.filter(({ state }) => state === "idle");
  }

  /** Returns the known gateways' own addresses. A seed address may be an alias or a load balancer's. */
  listGatewayAddresses(): Set<string> {
    return new Set([...this.recentAddresses, ...this.candidates.map(({ address }) => address)]);
  }

  updateCandidates(candidates: Endpoint[], delayMs: number, active: Connection): void {
    this.candidates = candidates;
    this.untriedAddresses = this.listFirstRound();
    this.nextStandbyMs = Math.max(this.nextStandbyMs, performance.now() + delayMs);
    // A list of the maximum size omits healthy gateways too.
    if (candidates.length >= MAX_CANDIDATE_COUNT) return;
    for (const connection of this.listConnections()) {
      if (connection === active || candidates.some(({ address }) => isConnectedTo(connection, address))) continue;
      connection.close();
      // A surplus attempt of the login, which has no endpoint yet, shows no failure.
      if (connection.endpoint) this.postponeReplacement();
    }
  }

  /** A gateway fails for all its clients at once, and their TLS handshakes must not come in one burst. */
  postponeReplacement(): void {
    const delayMs = REPLACEMENT_DELAY_MS * (1 + 2 * Math.random());
    this.nextStandbyMs = Math.max(this.nextStandbyMs, performance.now() + delayMs);
  }

  resetBackoff(): void {
    this.backoffMs = MIN_BACKOFF_MS;
    this.immediateRetryCount = 0;
    this.handshakeTimeoutMs = MIN_HANDSHAKE_TIMEOUT_MS;
  }

  onActivated({ address }: Endpoint): void {
    this.recentAddresses = [...new Set([address, ...this.recentAddresses])].slice(0, MAX_RECENT_ADDRESS_COUNT);
  }

  /**
   * Handles a gateway's answer that it cannot serve. While no other gateway is known, an address that may be a load
   * balancer's is retried without backoff, since it leads to another gateway next.
   */
  onUnavailable({ address, endpoint }: Connection): void {
    if (this.candidates.length > 0 || endpoint?.address === address) return;
    if (this.immediateRetryCount++ >= MAX_IMMEDIATE_RETRY_COUNT) return;
    if (this.untriedAddresses.length === 0) this.untriedAddresses.push(address);
    this.nextDialMs = 0;
  }

  /** Handles a negative `Health`. It keeps one connection to that gateway, so that disconnected ones count gateways. */
  onDisconnected(connection: Connection): void {
    this.onUnavailable(connection);
    for (const other of this.listConnections()) {
      if (other === connection || !other.disconnected || other.endpoint?.nodeId !== connection.endpoint?.nodeId)
        continue;
      (other.state === "active" ? connection : other).close();
      this.duplicateIntervalEndMs = performance.now() + OUTAGE_DIAL_INTERVAL_MS;
    }
  }

  /** Returns the connection to `address`, after opening one if there is none. */
  connect(address: string): Connection {
    return this.findConnection(address) ?? this.openConnection(address);
  }

  private openConnection(address: string): Connection {
    const connection = this.createConnection(address);
    this.connections.push(connection);
    return connection;
  }

  /**
   * Starts on the next address if that is due. Call it repeatedly while the session needs a connection. `activeStalled`
   * says that the active connection may be half-open, so that its own gateway is worth a new one. Another connection that
   * has delivered a message since `suspectedSinceMs` is late and not half-open.
   */
  dial(active: Connection | undefined, activeStalled: boolean, suspectedSinceMs: number): void {
    this.abortBlockingHandshake();
    const nowMs = performance.now();
    if (nowMs < this.nextDialMs || this.listConnections().length >= MAX_CONNECTION_COUNT) return;
    if (nowMs - this.lastDialMs < this.getLoginDialIntervalMs()) return;
    const disconnected = this.connections.filter((connection) => connection.disconnected);
    if (disconnected.length >= OUTAGE_GATEWAY_COUNT) {
      const newest = disconnected.filter((connection) => connection !== active).at(-1)!;
      if (this.getTimeMs() - newest.lastPingMs < OUTAGE_DIAL_INTERVAL_MS) return;
      newest.close();
    } else if (nowMs < this.duplicateIntervalEndMs && this.areAllCandidatesAmong(disconnected)) {
      return;
    }
    const responsive = this.listConnections().filter((connection) =>
      connection === active
        ? !activeStalled
        : connection.lastReceiveMs > suspectedSinceMs ||
          !connection.isStalledSince(this.getTimeMs() - STANDBY_TIMEOUT_MS),
    );
    const canDial = (address: string) => !this.hasConnectionTo(responsive, address);
    this.untriedAddresses = this.untriedAddresses.filter(canDial);
    const address = this.untriedAddresses.shift();
    if (address === undefined) {
      this.untriedAddresses = shuffle(this.listAddresses().filter(canDial)).slice(0, LATER_ROUND_SIZE);
      this.nextDialMs = nowMs + this.backoffMs * (0.5 + Math.random() / 2);
      if (this.untriedAddresses.length > 0) this.backoffMs = Math.min(MAX_BACKOFF_MS, 2 * this.backoffMs);
    } else {
      this.openConnection(address);
      this.lastDialMs = nowMs;
      this.nextDialMs = nowMs + DIAL_INTERVAL_MS;
    }
  }

  /** Closes surplus connections and opens missing standbys. Call it while the active connection is not suspect. */
  maintainStandbys(active: Connection, migrationTarget: Connection | undefined): void {
    const nowMs = performance.now();
    if (nowMs < this.nextStandbyMs || this.candidates.length === 0) return;
    this.nextStandbyMs = nowMs + STANDBY_RETRY_MS;
    this.resetBackoff();

    const usedDomains = new Set([active.endpoint?.failureDomain]);
    const claimDomain = ({ failureDomain }: Endpoint) =>
      usedDomains.size <= STANDBY_COUNT && !usedDomains.has(failureDomain) && usedDomains.add(failureDomain);
    for (const connection of sortLast(this.listConnections(), (other) => other.isAwaitingAnswer())) {
      if (connection === active || connection === migrationTarget || connection.state === "releasing") continue;
      const node =
        connection.endpoint ?? this.candidates.find((candidate) => isConnectedTo(connection, candidate.address));
      if (!node || !claimDomain(node)) connection.close();
    }
    for (const node of shuffle(this.candidates)) {
      if (!this.findConnection(node.address) && claimDomain(node)) this.connect(node.address);
    }
    this.untriedAddresses = this.listFirstRound();
  }

  closeAll(): void {
    this.listConnections().forEach((connection) => connection.close());
    this.untriedAddresses = this.listFirstRound();
  }

  private getLoginDialIntervalMs(): number {
    const attempts = this.connections.filter(({ state }) => state === "connecting");
    if (this.recentAddresses.length > 0 || attempts.length === 0) return 0;
    const addressCount = new Set(attempts.map(({ address }) => address)).size;
    if (addressCount >= this.seedAddresses.length || attempts.length > TOLERATED_FAILURE_COUNT) {
      return REPEATED_DIAL_INTERVAL_MS * 2 ** (attempts.length - 1);
    }
    return attempts.length === 1 ? LOGIN_DIAL_INTERVAL_MS : 0;
  }

  private findConnection(address: string): Connection | undefined {
    return this.listConnections().find((connection) => isConnectedTo(connection, address));
  }

  /**
   * A browser runs one handshake at a time per address (RFC 6455, section 4.1), so one that a load balancer has passed to
   * a paused gateway blocks the later attempts. The timeout doubles, since the path may merely be slow.
   */
  private abortBlockingHandshake(): void {
    const opening = this.listConnections().filter(({ handshakeStartMs }) => handshakeStartMs !== undefined);
    const blocking = opening.find((first) =>
      opening.some((other) => other !== first && other.address === first.address),
    );
    const nowMs = this.getTimeMs();
    if (!blocking || nowMs - Math.max(blocking.handshakeStartMs!, this.lastAbortMs) < this.handshakeTimeoutMs) return;
    blocking.close();
    this.lastAbortMs = nowMs;
    this.handshakeTimeoutMs *= 2;
  }

  private areAllCandidatesAmong(connections: Connection[]): boolean {
    return (
      this.candidates.length > 0 && this.candidates.every(({ address }) => this.hasConnectionTo(connections, address))
    );
  }

  /** An address that is not a gateway's own may be a load balancer's, which leads to other gateways too. */
  private hasConnectionTo(connections: Connection[], address: string): boolean {
    const isGatewayAddress =
      this.recentAddresses.includes(address) || this.candidates.some((gateway) => gateway.address === address);
    return connections.some(
      (connection) => connection.endpoint?.address === address || (isGatewayAddress && connection.address === address),
    );
  }

  private listAddresses(): string[] {
    const listedAddresses = shuffle([...this.candidates.map(({ address }) => address), ...this.seedAddresses]);
    return [...new Set([...listedAddresses, ...this.recentAddresses])];
  }

  /** A stalled connection more often means a failed gateway than a failed connection, so its address comes last. */
  private listFirstRound(): string[] {
    const connections = this.listConnections();
    const addresses = sortLast(this.listAddresses(), (address) => this.hasConnectionTo(connections, address));
    return addresses.slice(0, FIRST_ROUND_SIZE);
  }
}

/** A seed address may be a load balancer or an alias, so the gateway's own address counts too. */
function isConnectedTo(connection: Connection, address: string): boolean {
  return connection.address === address || connection.endpoint?.address === address;
}

function sortLast<T>(items: readonly T[], isLast: (item: T) => boolean): T[] {
  return [...items.filter((item) => !isLast(item)), ...items.filter(isLast)];
}

function shuffle<T>(items: readonly T[]): T[] {
  return items
    .map((item) => ({ item, rank: Math.random() }))
    .sort((left, right) => left.rank - right.rank)
    .map(({ item }) => item);
}
