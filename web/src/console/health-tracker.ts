import { type ClusterReport, getRoleName, type NodeDescriptor, type NodeStatus } from "../common/cluster-api.js";
import type { Shard } from "../common/regions.js";
import type { TimelineEvent } from "./cluster-model.js";

const REPLICA_COUNT = 5;

const SERVER_EVENT_KINDS = {
  down: "fault",
  restarted: "recovery",
  "in service": "recovery",
  draining: "operation",
  decommissioning: "operation",
  removable: "operation",
} as const;

const SHARD_EVENT_KINDS = {
  "cannot commit": "fault",
  "short of replicas": "fault",
  "fully replicated": "recovery",
} as const;

type ServerState = keyof typeof SERVER_EVENT_KINDS;
type ShardState = keyof typeof SHARD_EVENT_KINDS;

/** Derives events from the differences between reports. The first report is compared with a healthy cluster. */
export class HealthTracker {
  private readonly servers = new Map<number, { state: ServerState; node: NodeDescriptor }>();
  private readonly shardStates = new Map<number, ShardState>();

  listChanges(report: ClusterReport, shards: Shard[]): TimelineEvent[] {
    const events = [
      ...[...report.nodes, ...report.gateways].flatMap((status) =>
        this.updateServer(status.world.node, getServerState(status)),
      ),
      ...[...report.unreachableNodes, ...report.unreachableGateways].flatMap((node) => this.updateServer(node, "down")),
      ...this.updateShards(shards),
    ];
    return events.map((event) => ({ ...event, timeMs: report.generatedAtMs }));
  }

  private updateServer(node: NodeDescriptor, state: ServerState): Omit<TimelineEvent, "timeMs">[] {
    const previous = this.servers.get(node.nodeId) ?? { state: "in service", node };
    this.servers.set(node.nodeId, { state, node: state === "down" ? previous.node : node });
    const restarted = state !== "down" && previous.node.bootNonce !== node.bootNonce;
    const changes: ServerState[] = restarted ? ["restarted"] : [];
    if (state !== (restarted ? "in service" : previous.state)) changes.push(state);
    const summary = `${getRoleName(node)} ${node.nodeId}`;
    return changes.map((change) => ({ kind: SERVER_EVENT_KINDS[change], summary, reason: change }));
  }

  /** One failure changes many shards, so they share an event. */
  private updateShards(shards: Shard[]): Omit<TimelineEvent, "timeMs">[] {
    const changed = shards.filter(
      (shard) => getShardState(shard) !== (this.shardStates.get(shard.shardId) ?? "fully replicated"),
    );
    changed.forEach((shard) => this.shardStates.set(shard.shardId, getShardState(shard)));
    return Object.entries(SHARD_EVENT_KINDS).flatMap(([state, kind]) => {
      const shardIds = changed.filter((shard) => getShardState(shard) === state).map((shard) => shard.shardId);
      const summary = shardIds.length === 1 ? `shard ${shardIds[0]}` : `${shardIds.length} shards`;
      return shardIds.length === 0 ? [] : [{ kind, summary, reason: state }];
    });
  }
}

function getServerState({ world, removable }: NodeStatus): ServerState {
  if (removable) return "removable";
  if (world.decommission) return "decommissioning";
  return world.draining ? "draining" : "in service";
}

function getShardState(shard: Shard): ShardState {
  if (shard.unavailable) return "cannot commit";
  return shard.healthyNodeIds.length < REPLICA_COUNT ? "short of replicas" : "fully replicated";
}
