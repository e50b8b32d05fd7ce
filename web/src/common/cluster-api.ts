/** The HTTP API, as the console and the viewer use it. Distances are centimetres. */

import type { AccessArea, Cue, Position } from "../client/index.js";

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
  /** Empty without zones. */
  zone: string;
  /** Empty for a node without a gateway. */
  clientAddress: string;
  adminAddress: string;
  capacity: number;
}

export interface LeafStatus {
  bounds: Rectangle;
  epoch: number;
  lastRegionId: number;
  avatarCount: number;
}

export interface ShardStatus {
  shardId: number;
  home: boolean;
  leaves: LeafStatus[];
  area: Rectangle[];
  occupied: Rectangle[];
  /** The square with the region's densest crowd, if it has one. */
  crowd?: { bounds: Rectangle; avatarCount: number } | null;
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
  kind: "LOGIN" | "QUEUED_LOGIN" | "TELEPORT";
  reason: "GATEWAYS_FULL" | "NODES_FULL" | "HOTSPOT_FULL" | "QUEUE" | "NO_NODE";
  position: { x: number; y: number };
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
  health: { serving: boolean };
  decommission: { remainingReplicaCount: number; blockedReason: string | null } | null;
}

export interface NodeStatus {
  world: WorldStatus;
  sessionCount: number;
  removable: boolean;
}

/** A shard that cannot commit. `lastLeaderNodeId` is 0 if no running node has heard from a leader. */
export interface UnavailableShard extends Omit<ShardStatus, "leaves" | "occupied" | "objectCount" | "healthyNodeIds"> {
  lastLeaderNodeId: number;
}

export interface ClusterReport {
  /** When the server collected the report, in milliseconds since the epoch. It serves one report for up to 5 s. */
  generatedAtMs: number;
  nodes: NodeStatus[];
  unreachableNodes: NodeDescriptor[];
  unavailableShards: UnavailableShard[];
  /** The dedicated gateways. Each has `capacity` 0 and no shards. */
  gateways: NodeStatus[];
  unreachableGateways: NodeDescriptor[];
  /** The servers that the lists omit, since they have not been asked yet. */
  pendingServerCount: number;
  /** Which further losses the cluster would survive. It is null before the server has joined. */
  redundancy: {
    healthy: boolean;
    zoneCount: number;
    layoutProblems: string[];
    twoNodes: { problems: string[] };
    zone: { problems: string[] };
  } | null;
  /** It is null before the server has joined. */
  admission: { queuedCount: number } | null;
  /** What the answering server has seen since its start, oldest first. */
  events: { timeMs: number; kind: "fault" | "recovery" | "operation"; summary: string; reason: string }[];
}

/** `occupied` has the square of the world's densest crowd if this region has it, and is empty otherwise. */
export interface MapRegion extends Pick<ShardStatus, "shardId" | "area" | "occupied" | "avatarCount"> {
  leaderNodeId: number;
}

/** What a player may know of the cluster. */
export interface WorldMap {
  gatewayAddresses: string[];
  regions: MapRegion[];
}

/** The fields are in docs/settings.md. */
export interface Settings extends Record<string, unknown> {
  accessAreas: AccessArea[];
  version: number;
}

export interface AvatarDescription {
  avatarId: number;
  online: boolean;
  position: { x: number; y: number; z: number };
  groupId: number;
  roles: string[];
  commandRoles: string[];
  muted: boolean;
  banned: boolean;
  banReason: string;
  erased: boolean;
  itemCount: number;
  itemIds: number[];
}

/** The identifiers of the first avatars or objects of an area's listing. */
export interface AreaPage {
  ids: number[];
  remainingCount: number;
  unavailableRegionIds: number[];
}

export interface ObjectDescription {
  objectId: number;
  position: Position;
  /** Base64. */
  state: string;
  itemIds: number[];
  timerMs: number;
}

export type AvatarCommand =
  | { type: "setRoles"; roles: string[] }
  | { type: "mute" | "unmute" | "unban" | "erase" | "removeFromGroup" }
  | { type: "kick" | "ban"; reason: string }
  | { type: "revokeItem"; itemId: number };

const READ_TIMEOUT_MS = 5_000;
/** A node waits 10 s for a commit, and then says so. */
const WRITE_TIMEOUT_MS = 15_000;

export function getRoleName(server: NodeDescriptor): "node" | "gateway" {
  return server.capacity > 0 ? "node" : "gateway";
}

export type CueRequest = Pick<Cue, "name" | "text"> & { delayMs: number; durationMs: number };

export interface FeedPage {
  events: { id: string; order: number; type: string; moves: unknown[] }[];
  cursor: object;
  remainingCount: number;
}

export class UnauthorizedError extends Error {}

/** The request has had no effect. After any other error, its outcome is unknown. */
export class RejectedError extends Error {}

export class NotFoundError extends RejectedError {}

export class AdminApi {
  constructor(
    private readonly baseUrl: string,
    private readonly adminToken: string,
  ) {}

  fetchCluster(): Promise<ClusterReport> {
    return sendRequest(new URL("api/cluster", this.baseUrl), "admin", this.adminToken);
  }

  /** As `fetchCluster`, but the server asks only a part of a large cluster, and repeats the others' earlier answers. */
  fetchRotatingReport(): Promise<ClusterReport> {
    return sendRequest(new URL("api/cluster/rotating", this.baseUrl), "admin", this.adminToken);
  }

  async listAvatars(area: Rectangle, afterAvatarId = 0): Promise<AreaPage> {
    const { avatars, ...rest } = await this.sendPost<Omit<AreaPage, "ids"> & { avatars: { avatarId: number }[] }>(
      "api/avatars/list",
      { ...area, afterAvatarId },
    );
    return { ids: avatars.map(({ avatarId }) => avatarId), ...rest };
  }

  async listObjects(area: Rectangle, afterObjectId = 0): Promise<AreaPage> {
    const { objects, ...rest } = await this.sendPost<Omit<AreaPage, "ids"> & { objects: { objectId: number }[] }>(
      "api/objects/list",
      { ...area, afterObjectId },
    );
    return { ids: objects.map(({ objectId }) => objectId), ...rest };
  }

  /** `avatarId` 0 selects a random avatar. */
  createLoginToken(avatarId: number, roles: string[] = []): Promise<{ token: string; gatewayAddresses: string[] }> {
    return sendRequest(
      new URL("api/tokens", this.baseUrl),
      "admin",
      this.adminToken,
      "POST",
      JSON.stringify({ avatarId, roles }),
    );
  }

  async fetchAvatar(avatarId: number): Promise<AvatarDescription> {
    if (!Number.isSafeInteger(avatarId) || avatarId < 1)
      throw new RejectedError("An avatar's identifier is a positive integer.");
    return sendRequest(new URL(`api/avatars/${avatarId}`, this.baseUrl), "admin", this.adminToken);
  }

  sendCommand(avatarId: number, requestId: string, command: AvatarCommand): Promise<AvatarDescription> {
    const url = new URL(`api/avatars/${avatarId}/commands`, this.baseUrl);
    return sendRequest(url, "admin", this.adminToken, "POST", JSON.stringify({ requestId, ...command }));
  }

  /** `holderId` is an avatar or a shared object. A repeated grant creates no second item. */
  grantItem(holderId: number, itemId: number): Promise<unknown> {
    return this.sendPost("api/items", { avatarId: holderId, itemId });
  }

  fetchObject(objectId: number): Promise<ObjectDescription> {
    return sendRequest(new URL(`api/objects/${objectId}`, this.baseUrl), "admin", this.adminToken);
  }

  /** `state` is Base64. */
  createObject(objectId: number, position: Position, state: string, timerMs = 0): Promise<ObjectDescription> {
    const url = new URL(`api/objects/${objectId}`, this.baseUrl);
    return sendRequest(url, "admin", this.adminToken, "PUT", JSON.stringify({ position, state, timerMs }));
  }

  /** An object that has items needs a `recipientId`. */
  removeObject(objectId: number, recipientId: number | undefined): Promise<unknown> {
    return this.sendPost(`api/objects/${objectId}/remove`, { recipientId });
  }

  fetchCues(): Promise<{ cues: Cue[] }> {
    return sendRequest(new URL("api/cues", this.baseUrl), "admin", this.adminToken);
  }

  addCue(requestId: string, request: CueRequest): Promise<Cue> {
    return this.sendPost("api/cues", { requestId, ...request });
  }

  cancelCue(cueId: number): Promise<Cue> {
    return this.sendPost(`api/cues/${cueId}/cancel`, {});
  }

  readFeed(request: { cursor?: object; skipToHead?: boolean; maxBytes?: number }): Promise<FeedPage> {
    return this.sendPost("api/feed", request);
  }

  setDraining(serverId: number, draining: boolean): Promise<unknown> {
    const url = new URL(`api/servers/${serverId}/${draining ? "drain" : "undrain"}`, this.baseUrl);
    return sendRequest(url, "admin", this.adminToken, "POST");
  }

  fetchSettings(): Promise<Settings> {
    return sendRequest(new URL("api/settings", this.baseUrl), "admin", this.adminToken);
  }

  /** `patch` is JSON text, which the server validates. */
  changeSettings(patch: string): Promise<Settings> {
    return sendRequest(new URL("api/settings", this.baseUrl), "admin", this.adminToken, "PATCH", patch);
  }

  private sendPost<T>(path: string, body: object): Promise<T> {
    return sendRequest(new URL(path, this.baseUrl), "admin", this.adminToken, "POST", JSON.stringify(body));
  }
}

export function fetchWorldMap(baseUrl: string, loginToken: string): Promise<WorldMap> {
  return sendRequest(new URL("api/map", baseUrl), "login", loginToken);
}

/** Every error has a message for a person. */
async function sendRequest<T>(
  url: URL,
  tokenKind: "admin" | "login",
  token: string,
  method = "GET",
  body?: string,
): Promise<T> {
  const wrongToken = new UnauthorizedError(`Wrong token: the server rejected the ${tokenKind} token.`);
  // `fetch` would throw for a header with other characters.
  if (!/^[!-~]*$/.test(token)) throw wrongToken;
  const response = await fetch(url, {
    method,
    headers: { Authorization: `Bearer ${token}`, ...(body && { "Content-Type": "application/json" }) },
    body,
    signal: AbortSignal.timeout(method === "GET" ? READ_TIMEOUT_MS : WRITE_TIMEOUT_MS),
  }).catch((cause: unknown) => {
    throw new Error(`The server at ${url.host} does not answer.`, { cause });
  });
  if (response.status === 401 || response.status === 403) throw wrongToken;
  if (!response.ok) {
    const { error } = (await response.json().catch(() => ({}))) as { error?: string };
    throw new (response.status === 404 ? NotFoundError : response.status < 500 ? RejectedError : Error)(
      error ?? `The server at ${url.host} answered with status ${response.status}.`,
    );
  }
  return (await response.json()) as T;
}
