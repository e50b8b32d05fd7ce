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

/** Owns a session's connections: tries addresses in turn, and keeps standbys in distinct failure domains. */
export class ConnectionPool {
  private connections: Connection[] = [];
  private nearbyNodes: Endpoint[] = [];
  private nearbyNodesSender: Connection | undefined;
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

  /** A failed node leaves the lists of all clients at once, and their TLS handshakes must not come in one burst. */
  setNearbyNodes(nodes: Endpoint[], sender: Connection, nowMs: number): void {
    const isRemovedStandby = ({ address }: Endpoint) =>
      this.findConnection(address) && !nodes.some((node) => node.address === address);
    if (sender !== this.nearbyNodesSender) this.nextStandbyMs = 0;
    else if (this.nearbyNodes.some(isRemovedStandby))
      this.nextStandbyMs = nowMs + REPLACEMENT_DELAY_MS * (1 + 2 * Math.random());
    this.nearbyNodes = nodes;
    this.nearbyNodesSender = sender;
  }

  /** Returns the connection to `address`, after opening one if there is none. */
  connect(address: string): Connection {
    const existing = this.findConnection(address);
    if (existing) return existing;
    const connection = this.createConnection(address);
    this.connections.push(connection);
    return connection;
  }

  /** Starts on the next address if that is due. Call it repeatedly while the session needs a connection. */
  dial(nowMs: number, pongTimeoutMs: number): void {
    if (nowMs < this.nextDialMs || this.listConnections().length >= MAX_CONNECTION_COUNT) return;
    this.untriedAddresses = this.untriedAddresses.filter((address) => !this.findConnection(address));
    const address = this.untriedAddresses.shift();
    if (address === undefined) {
      this.untriedAddresses = this.listAddresses(LATER_ROUND_SIZE);
      this.nextDialMs = nowMs + this.backoffMs * (0.5 + Math.random() / 2);
      this.backoffMs = Math.min(MAX_BACKOFF_MS, 2 * this.backoffMs);
    } else {
      this.connect(address);
      this.nextDialMs = nowMs + Math.max(DIAL_INTERVAL_MS, pongTimeoutMs);
    }
  }

  /** Closes surplus connections and opens missing standbys. Call it while the session makes progress. */
  maintainStandbys(active: Connection, migrationTarget: Connection | undefined, nowMs: number): void {
    if (nowMs < this.nextStandbyMs) return;
    this.nextStandbyMs = nowMs + STANDBY_RETRY_MS;
    this.untriedAddresses = this.listAddresses(FIRST_ROUND_SIZE);
    this.backoffMs = MIN_BACKOFF_MS;

    const usedDomains = new Set([active.endpoint?.failureDomain]);
    const claimDomain = ({ failureDomain }: Endpoint) =>
      usedDomains.size <= STANDBY_COUNT && !usedDomains.has(failureDomain) && usedDomains.add(failureDomain);
    for (const connection of this.listConnections()) {
      if (connection === active || connection === migrationTarget || connection.state === "releasing") continue;
      const node = this.nearbyNodes.find((candidate) => isConnectedTo(connection, candidate.address));
      if (!node || !claimDomain(node)) connection.close();
    }
    for (const node of shuffle(this.nearbyNodes)) {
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

  /** Picks addresses at random among those without a connection. */
  private listAddresses(maxCount: number): string[] {
    const addresses = new Set([...this.nearbyNodes.map(({ address }) => address), ...this.seedAddresses]);
    return shuffle([...addresses].filter((address) => !this.findConnection(address))).slice(0, maxCount);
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
