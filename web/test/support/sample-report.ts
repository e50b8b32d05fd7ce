import type { ClusterReport, Rectangle, WorldStatus } from "../../src/common/cluster-api.js";

export function createWorldStatus(nodeId: number, overrides: Partial<WorldStatus> = {}): WorldStatus {
  return {
    node: {
      nodeId,
      bootNonce: 1,
      failureDomain: `rack-${nodeId % 40}`,
      zone: "",
      clientAddress: "ws://gateway",
      adminAddress: "",
      capacity: 2_000,
    },
    ready: true,
    draining: false,
    health: { serving: true },
    decommission: null,
    load: 0,
    shards: [],
    counters: {},
    maxTickMicros: 2_000,
    maxNeighbourSkewMicros: 0,
    recentChanges: [],
    recentRefusals: [],
    ...overrides,
  };
}

export function createRegionStatus(
  nodeId: number,
  area: Rectangle,
  occupied: Rectangle,
  avatarCount: number,
  healthyCount = 5,
): WorldStatus {
  const memberNodeIds = [0, 1, 2, 3, 4].map((offset) => nodeId + offset);
  const shard = {
    shardId: nodeId * 64 + 1,
    home: false,
    leaves: [{ bounds: area, epoch: 0, lastRegionId: 0, avatarCount }],
    area: [area],
    occupied: [occupied],
    avatarCount,
    objectCount: 0,
  };
  return createWorldStatus(nodeId, {
    load: avatarCount,
    shards: [{ ...shard, memberNodeIds, healthyNodeIds: memberNodeIds.slice(0, healthyCount) }],
  });
}

export function createReport(generatedAtMs: number, ...worlds: WorldStatus[]): ClusterReport {
  return {
    generatedAtMs,
    nodes: worlds.map((world) => ({ world, sessionCount: world.load, removable: false })),
    unreachableNodes: [],
    unavailableShards: [],
    gateways: [],
    pendingServerCount: 0,
    unreachableGateways: [],
    admission: null,
    redundancy: null,
    events: [],
  };
}
