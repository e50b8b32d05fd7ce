import type { Connection } from "./connection.js";
import type { Endpoint } from "./messages.js";

const STANDBY_COUNT = 2;
const STANDBY_RETRY_MS = 1_000;
/** A standby that leaves the list is replaced after one to three times this long. */
const REPLACEMENT_DELAY_MS = 1_000;
const DIAL_INTERVAL_MS = 150;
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

/** Owns a session's connections: tries addresses in turn, and keeps standbys in distinct failure domains. */
export class ConnectionPool {
  private connections: Connection[] = [];
  private candidates: Endpoint[] = [];
  private untriedAddresses: string[];
  private nextDialMs = 0;
  private nextStandbyMs = 0;
  private backoffMs = MIN_BACKOFF_MS;

  constructor(
    private readonly seedAddresses: readonly string[],
    private readonly createConnection: (address: string) => Connection,
  ) {
    this.untriedAddresses = this.listAddresses(FIRST_ROUND_SIZE);
  }

  listConnections(): Connection[] {
    return (this.connections = this.connections.filter(({ state }) => state !== "closed"));
  }

  listIdleConnections(): Connection[] {
    return this.connections.filter(({ state }) => state === "idle");
  }

  updateCandidates(candidates: Endpoint[], delayMs: number, active: Connection, nowMs: number): void {
    this.candidates = candidates;
    this.untriedAddresses = this.listAddresses(FIRST_ROUND_SIZE);
    this.nextStandbyMs = Math.max(this.nextStandbyMs, nowMs + delayMs);
    // A list of the maximum size omits healthy gateways too.
    if (candidates.length >= MAX_CANDIDATE_COUNT) return;
    for (const connection of this.listConnections()) {
      if (connection === active || candidates.some(({ address }) => isConnectedTo(connection, address))) continue;
      connection.close();
      this.postponeReplacement(nowMs);
    }
  }

  /** A gateway fails for all its clients at once, and their TLS handshakes must not come in one burst. */
  postponeReplacement(nowMs: number): void {
    this.nextStandbyMs = Math.max(this.nextStandbyMs, nowMs + REPLACEMENT_DELAY_MS * (1 + 2 * Math.random()));
  }

  resetBackoff(): void {
    this.backoffMs = MIN_BACKOFF_MS;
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

  /** Starts on the next address if that is due. Call it repeatedly while the session needs a connection. */
  dial(active: Connection | undefined, nowMs: number): void {
    if (nowMs < this.nextDialMs || this.listConnections().length >= MAX_CONNECTION_COUNT) return;
    const disconnected = this.connections.filter((connection) => connection.disconnected);
    if (disconnected.length >= OUTAGE_GATEWAY_COUNT) {
      const newest = disconnected.filter((connection) => connection !== active).at(-1)!;
      if (nowMs - newest.lastPingMs < OUTAGE_DIAL_INTERVAL_MS) return;
      newest.close();
    }
    this.untriedAddresses = this.untriedAddresses.filter((address) => this.canDial(address));
    const address = this.untriedAddresses.shift();
    if (address === undefined) {
      this.untriedAddresses = this.listAddresses(LATER_ROUND_SIZE);
      this.nextDialMs = nowMs + this.backoffMs * (0.5 + Math.random() / 2);
      this.backoffMs = Math.min(MAX_BACKOFF_MS, 2 * this.backoffMs);
    } else {
      this.openConnection(address);
      this.nextDialMs = nowMs + DIAL_INTERVAL_MS;
    }
  }

  /** Closes surplus connections and opens missing standbys. Call it while the active connection is not suspect. */
  maintainStandbys(active: Connection, migrationTarget: Connection | undefined, nowMs: number): void {
    if (nowMs < this.nextStandbyMs || this.candidates.length === 0) return;
    this.nextStandbyMs = nowMs + STANDBY_RETRY_MS;
    this.untriedAddresses = this.listAddresses(FIRST_ROUND_SIZE);
    this.backoffMs = MIN_BACKOFF_MS;

    const usedDomains = new Set([active.endpoint?.failureDomain]);
    const claimDomain = ({ failureDomain }: Endpoint) =>
      usedDomains.size <= STANDBY_COUNT && !usedDomains.has(failureDomain) && usedDomains.add(failureDomain);
    for (const connection of this.listConnections()) {
      if (connection === active || connection === migrationTarget || connection.state === "releasing") continue;
      const node =
        connection.endpoint ?? this.candidates.find((candidate) => isConnectedTo(connection, candidate.address));
      if (!node || !claimDomain(node)) connection.close();
    }
    for (const node of shuffle(this.candidates)) {
      if (!this.findConnection(node.address) && claimDomain(node)) this.connect(node.address);
    }
  }

  closeAll(): void {
    this.listConnections().forEach((connection) => connection.close());
    this.untriedAddresses = this.listAddresses(FIRST_ROUND_SIZE);
  }

  private findConnection(address: string): Connection | undefined {
    return this.listConnections().find((connection) => isConnectedTo(connection, address));
  }

  /** An address that is not a gateway's own may be a load balancer's, which leads to other gateways too. */
  private canDial(address: string): boolean {
    const connection = this.findConnection(address);
    return !connection || ![connection.endpoint, ...this.candidates].some((gateway) => gateway?.address === address);
  }

  private listAddresses(maxCount: number): string[] {
    const addresses = new Set([...this.candidates.map(({ address }) => address), ...this.seedAddresses]);
    return shuffle([...addresses].filter((address) => this.canDial(address))).slice(0, maxCount);
  }
}

/** A seed address may be a load balancer or an alias, so the gateway's own address counts too. */
function isConnectedTo(connection: Connection, address: string): boolean {
  return connection.address === address || connection.endpoint?.address === address;
}

function shuffle<T>(items: readonly T[]): T[] {
  return items
    .map((item) => ({ item, rank: Math.random() }))
    .sort((left, right) => left.rank - right.rank)
    .map(({ item }) => item);
}
