import type { ClusterReport, NodeDescriptor, NodeStatus, Rectangle, WorldStatus } from "../common/cluster-api.js";
import { formatCount } from "../common/dom.js";
import { listShards, type Shard } from "../common/regions.js";
import { describeRefusal } from "./refusal-text.js";

export const MAX_SAMPLE_COUNT = 300;
export const MAX_EVENT_COUNT = 2_000;
const COMMIT_QUORUM = 3;
const TICK_MS = 50;
const BUSY_LOAD_FRACTION = 0.85;
/** Gossip reports a shard as unavailable about 3 s after its leader has stopped reporting it. */
const MISSING_SHARD_RETENTION_MS = 10_000;

export type Severity = "healthy" | "warning" | "critical";

export interface NodeRow {
  node: NodeDescriptor;
  state: string;
  severity: Severity;
  load: number;
  sessionCount: number;
  acceptsPlayers: boolean;
  draining: boolean;
  /** The oldest version among the shards that a running node leads. */
  settingsVersion: number | undefined;
  tickMs: number;
  skewMs: number;
  shards: Shard[];
}

export interface Sample {
  avatarCount: number;
  regionCount: number;
  upNodeCount: number;
  tickMs: number;
  handoffsPerSecond: number;
  refusalsPerSecond: number;
}

export interface TimelineEvent {
  timeMs: number;
  kind: "split" | "merge" | "refusal" | "fault" | "recovery" | "operation";
  summary: string;
  reason: string;
  bounds?: Rectangle;
}

export function getReplicaSeverity(shard: Shard): Severity {
  if (shard.healthyNodeIds.length < COMMIT_QUORUM) return "critical";
  return shard.healthyNodeIds.length < shard.memberNodeIds.length ? "warning" : "healthy";
}

/** The latest cluster report, with the time series and events of the reports before it. */
export class ClusterModel {
  shards: Shard[] = [];
  nodes: NodeRow[] = [];
  gateways: NodeRow[] = [];
  readonly samples: Sample[] = [];
  /** Newest first. */
  events: TimelineEvent[] = [];
  /** The further losses that the cluster would not survive. */
  redundancyProblems: string[] = [];
  queuedCount = 0;
  /** The latest status of each node, kept while it is unreachable so that its return repeats no event. */
  private readonly statuses = new Map<number, WorldStatus>();
  private readonly reportTimesByShardId = new Map<number, number>();
  /** The events that nodes report about themselves. */
  private nodeEvents: TimelineEvent[] = [];
  private previousTimeMs = 0;
  private pendingServerCount = 0;

  update(report: ClusterReport): void {
    const timeMs = report.generatedAtMs;
    if (timeMs === this.previousTimeMs) return;
    const worlds = report.nodes.map(({ world }) => world);
    this.updateShards(listShards(report), timeMs);
    this.nodes = this.createRows(report.nodes, report.unreachableNodes);
    this.gateways = this.createRows(report.gateways, report.unreachableGateways);

    const elapsedSeconds = Math.max(1, timeMs - this.previousTimeMs) / 1000;
    this.samples.push({
      avatarCount: this.shards.reduce((sum, shard) => sum + (shard.home ? 0 : shard.avatarCount), 0),
      regionCount: this.shards.filter((shard) => shard.area.length > 0).length,
      upNodeCount: report.nodes.length,
      tickMs: Math.max(0, ...this.nodes.map((row) => row.tickMs)),
      handoffsPerSecond: this.sumIncrease(worlds, "handoffs") / elapsedSeconds,
      refusalsPerSecond: this.sumIncrease(worlds, "refusals") / elapsedSeconds,
    });
    if (this.samples.length > MAX_SAMPLE_COUNT) this.samples.shift();

    this.nodeEvents = selectNewest([
      ...worlds.flatMap((status) => this.listNewEvents(status, timeMs)),
      ...this.nodeEvents,
    ]);
    this.events = selectNewest([...this.nodeEvents, ...report.events]);
    this.redundancyProblems = listRedundancyProblems(report);
    this.queuedCount = report.admission?.queuedCount ?? 0;
    worlds.forEach((status) => this.statuses.set(status.node.nodeId, status));
    this.previousTimeMs = timeMs;
    this.pendingServerCount = report.pendingServerCount;
  }

  /** Sums a counter over the latest status of every node. A node's counters restart with its process. */
  sumCounter(name: string): number {
    return [...this.statuses.values()].reduce((sum, status) => sum + (status.counters[name] ?? 0), 0);
  }

  /** Lists what stops players from playing. */
  listOutages(): string[] {
    const frozen = this.shards.filter((shard) => shard.unavailable);
    const avatarCount = frozen.reduce((sum, shard) => sum + (shard.home ? 0 : shard.avatarCount), 0);
    const outages: string[] = [];
    if (frozen.length > 0) {
      const suffix = frozen.some((shard) => shard.home) ? ", and logins fail" : "";
      outages.push(
        `${frozen.length} shards cannot commit: about ${formatCount(avatarCount)} avatars are frozen${suffix}`,
      );
    }
    if (this.pendingServerCount === 0 && ![...this.nodes, ...this.gateways].some((row) => row.acceptsPlayers))
      outages.push("No gateway is in service: nobody can connect");
    return outages;
  }

  /** A shard whose leader has just failed is in no report, and keeps its last figures without healthy replicas. */
  private updateShards(reported: Shard[], timeMs: number): void {
    reported.forEach((shard) => this.reportTimesByShardId.set(shard.shardId, timeMs));
    const missing = this.shards.filter(({ shardId }) => {
      const ageMs = timeMs - this.reportTimesByShardId.get(shardId)!;
      return ageMs > 0 && ageMs < MISSING_SHARD_RETENTION_MS;
    });
    this.shards = [...reported, ...missing.map((shard) => ({ ...shard, healthyNodeIds: [] }))];
  }

  private findPreviousStatus({ node }: WorldStatus): WorldStatus | undefined {
    const previous = this.statuses.get(node.nodeId);
    return previous?.node.bootNonce === node.bootNonce ? previous : undefined;
  }

  private sumIncrease(worlds: WorldStatus[], name: string): number {
    return worlds.reduce((sum, status) => {
      const previous = this.findPreviousStatus(status) ?? status;
      return sum + Math.max(0, (status.counters[name] ?? 0) - (previous.counters[name] ?? 0));
    }, 0);
  }

  private listNewEvents(status: WorldStatus, timeMs: number): TimelineEvent[] {
    const previous = this.findPreviousStatus(status);
    const changes = filterUnseen(status.recentChanges, previous?.recentChanges).map(
      ({ ageMs, merge, parentId, childId, bounds, reason }): TimelineEvent => ({
        timeMs: timeMs - ageMs,
        kind: merge ? "merge" : "split",
        summary: merge ? `region ${childId} → ${parentId}` : `region ${parentId} → ${childId}`,
        reason,
        bounds,
      }),
    );
    const refusals = filterUnseen(status.recentRefusals, previous?.recentRefusals).map((refusal): TimelineEvent => ({
      timeMs: timeMs - refusal.ageMs,
      kind: "refusal",
      ...describeRefusal(refusal),
    }));
    return [...changes, ...refusals];
  }

  private createRows(statuses: NodeStatus[], unreachable: NodeDescriptor[]): NodeRow[] {
    return [...statuses.map((status) => this.createRow(status)), ...unreachable.map(createUnreachableRow)].sort(
      (left, right) => left.node.nodeId - right.node.nodeId,
    );
  }

  private createRow({ world: status, sessionCount, removable }: NodeStatus): NodeRow {
    const { node, load } = status;
    const shards = this.shards.filter((shard) => shard.leaderNodeId === node.nodeId);
    const tickMs = status.maxTickMicros / 1000;
    const problems: [boolean, string, Severity][] = [
      [(status.counters.stateDivergences ?? 0) > 0, "diverged", "critical"],
      [shards.some((shard) => getReplicaSeverity(shard) === "critical"), "no quorum", "critical"],
      [tickMs > TICK_MS, "overrun", "critical"],
      [removable, "removable", "warning"],
      [Boolean(status.decommission?.blockedReason), "decommission blocked", "critical"],
      [Boolean(status.decommission), "decommissioning", "warning"],
      [status.draining, "draining", "warning"],
      [status.counters.avoided === 1, "slow, avoided", "warning"],
      [!status.health.serving, "not ready", "warning"],
      [load > (status.counters.usableCapacity ?? node.capacity) * BUSY_LOAD_FRACTION, "full", "warning"],
    ];
    const [, state, severity] = problems.find(([present]) => present) ?? [true, "up", "healthy"];
    return {
      node,
      state,
      severity,
      load,
      sessionCount,
      acceptsPlayers: node.clientAddress !== "" && !status.draining,
      draining: status.draining,
      settingsVersion: status.counters.settingsVersion,
      tickMs,
      skewMs: Math.max(0, status.maxNeighbourSkewMicros) / 1000,
      shards,
    };
  }
}

function selectNewest(events: TimelineEvent[]): TimelineEvent[] {
  return events.toSorted((left, right) => right.timeMs - left.timeMs).slice(0, MAX_EVENT_COUNT);
}

function listRedundancyProblems({ redundancy }: ClusterReport): string[] {
  if (!redundancy || redundancy.healthy) return [];
  const { layoutProblems, twoNodes, zone, zoneCount } = redundancy;
  return [...new Set([...layoutProblems, ...twoNodes.problems, ...(zoneCount > 1 ? zone.problems : [])])];
}

function createUnreachableRow(node: NodeDescriptor): NodeRow {
  return {
    node,
    state: "down",
    severity: "critical",
    load: 0,
    sessionCount: 0,
    acceptsPlayers: false,
    draining: false,
    settingsVersion: undefined,
    tickMs: 0,
    skewMs: 0,
    shards: [],
  };
}

function filterUnseen<T extends { index: number }>(items: T[], seenItems: T[] = []): T[] {
  const lastSeenIndex = Math.max(-1, ...seenItems.map((item) => item.index));
  return items.filter((item) => item.index > lastSeenIndex);
}
