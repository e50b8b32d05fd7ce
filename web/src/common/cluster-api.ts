/** The admin API, as the console and the viewer use it. Distances are centimetres. */

export interface Rectangle {
  minX: number;
  minY: number;
  maxX: number;
  maxY: number;
}

export interface NodeDescriptor {
  nodeId: number;
  bootNonce: number | string;
  failureDomain: string;
  adminAddress: string;
  capacity: number;
}

export interface ShardStatus {
  shardId: number;
  home: boolean;
  parentId: number;
  area: Rectangle[];
  occupied: Rectangle[];
  avatarCount: number;
  objectCount: number;
  memberNodeIds: number[];
  healthyNodeIds: number[];
}

export interface TreeChange {
  index: number;
  ageMs: number;
  merge: boolean;
  parentId: number;
  childId: number;
  bounds: Rectangle;
  reason: string;
}

export interface Refusal {
  index: number;
  ageMs: number;
  seatCount: number;
  clusterLoad: number;
  clusterCapacity: number;
}

export interface WorldStatus {
  node: NodeDescriptor;
  ready: boolean;
  draining: boolean;
  load: number;
  shards: ShardStatus[];
  counters: Record<string, number>;
  maxTickMicros: number;
  maxNeighbourSkewMicros: number;
  recentChanges: TreeChange[];
  recentRefusals: Refusal[];
}

export interface NodeStatus {
  world: WorldStatus;
  sessionCount: number;
}

export interface ClusterReport {
  /** When the server collected the report, in milliseconds since the epoch. It serves one report for up to 5 s. */
  generatedAtMs: number;
  nodes: NodeStatus[];
  unreachableNodes: NodeDescriptor[];
}

const REQUEST_TIMEOUT_MS = 5_000;
const TOKEN_STORAGE_KEY = "throng.adminToken";

export class UnauthorizedError extends Error {}

/** Moves an admin token from the URL fragment into session storage, and returns the stored token. */
export function loadAdminToken(): string {
  const token = new URLSearchParams(location.hash.slice(1)).get("token");
  if (token !== null) {
    storeAdminToken(token);
    history.replaceState(null, "", location.pathname + location.search);
  }
  return sessionStorage.getItem(TOKEN_STORAGE_KEY) ?? "";
}

export function storeAdminToken(token: string): void {
  sessionStorage.setItem(TOKEN_STORAGE_KEY, token);
}

export class AdminApi {
  constructor(
    private readonly baseUrl: string,
    private readonly adminToken: string,
  ) {}

  fetchCluster(): Promise<ClusterReport> {
    return this.request("api/cluster");
  }

  createLoginToken(avatarId: number): Promise<{ token: string; gatewayAddresses: string[] }> {
    return this.request("api/tokens", { avatarId });
  }

  private async request<T>(path: string, body?: object): Promise<T> {
    const response = await fetch(new URL(path, this.baseUrl), {
      method: body ? "POST" : "GET",
      headers: { Authorization: `Bearer ${this.adminToken}`, ...(body && { "Content-Type": "application/json" }) },
      body: body && JSON.stringify(body),
      signal: AbortSignal.timeout(REQUEST_TIMEOUT_MS),
    });
    if (response.status === 401 || response.status === 403) {
      throw new UnauthorizedError("The server rejected the admin token.");
    }
    if (!response.ok) {
      throw new Error(`/${path} returned status=${response.status}`);
    }
    return (await response.json()) as T;
  }
}
