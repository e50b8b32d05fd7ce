import assert from "node:assert/strict";
import { test } from "node:test";
import { findCrowdBounds, listShards } from "../src/common/regions.js";
import { ClusterModel, MAX_EVENT_COUNT, MAX_SAMPLE_COUNT } from "../src/console/cluster-model.js";
import { MapViewport, WORLD_BOUNDS } from "../src/console/map-viewport.js";
import { createRegionStatus, createReport, createWorldStatus } from "./support/sample-report.js";

const createSplit = (index: number) => ({
  index,
  ageMs: 100,
  merge: false,
  parentId: 65,
  childId: 129,
  bounds: WORLD_BOUNDS,
  reason: `split ${index}`,
});
const createSquare = (minX: number, side: number) => ({ minX, minY: 0, maxX: minX + side, maxY: side });
const restartedNode = { ...createWorldStatus(1).node, bootNonce: 2 };

test("a rate ignores a cached report, a new node and a restarted node's counters", () => {
  const model = new ClusterModel();
  model.update(createReport(1_000, createWorldStatus(1, { counters: { handoffs: 500 } })));
  const report = createReport(
    3_000,
    createWorldStatus(1, { counters: { handoffs: 700 } }),
    createWorldStatus(2, { counters: { handoffs: 9_000 } }),
  );
  model.update(report);
  model.update(report);
  model.update(createReport(4_000, createWorldStatus(1, { node: restartedNode, counters: { handoffs: 800 } })));
  assert.deepEqual(
    model.samples.map((sample) => sample.handoffsPerSecond),
    [0, 100, 0],
  );
});

test("the timeline lists an event once across an outage, and a restarted node's events too", () => {
  const model = new ClusterModel();
  model.update(createReport(1_000, createWorldStatus(1, { recentChanges: [createSplit(0)] })));
  model.update(createReport(2_000));
  model.update(createReport(3_000, createWorldStatus(1, { recentChanges: [createSplit(0), createSplit(1)] })));
  model.update(createReport(4_000, createWorldStatus(1, { node: restartedNode, recentChanges: [createSplit(0)] })));
  assert.deepEqual(
    model.events.map(({ timeMs, reason }) => `${timeMs} ${reason}`),
    ["3900 split 0", "2900 split 1", "900 split 0"],
  );
});

test("samples and events are bounded", () => {
  const model = new ClusterModel();
  for (let second = 1; second <= 400; second++) {
    const recentChanges = Array.from({ length: 10 }, (_, index) => createSplit(10 * second + index));
    model.update(createReport(1_000 * second, createWorldStatus(1, { recentChanges })));
  }
  assert.deepEqual([model.samples.length, model.events.length], [MAX_SAMPLE_COUNT, MAX_EVENT_COUNT]);
});

test("a shard that a deposed leader still reports is counted once, at its new leader", () => {
  const deposed = createRegionStatus(1, WORLD_BOUNDS, WORLD_BOUNDS, 90, 1);
  const leader = createRegionStatus(2, WORLD_BOUNDS, WORLD_BOUNDS, 100, 4);
  leader.shards[0]!.shardId = deposed.shards[0]!.shardId;
  const shards = listShards(createReport(0, leader, deposed));
  assert.deepEqual(
    shards.map((shard) => [shard.leaderNodeId, shard.avatarCount]),
    [[2, 100]],
  );
});

test("the crowd spans adjoining dense regions, but no sparse or distant one", () => {
  const report = createReport(
    0,
    createRegionStatus(1, WORLD_BOUNDS, createSquare(100_000, 4_000), 1_000),
    createRegionStatus(2, WORLD_BOUNDS, createSquare(104_000, 4_000), 900),
    createRegionStatus(3, WORLD_BOUNDS, createSquare(0, 1_000_000), 2_000),
    createRegionStatus(4, WORLD_BOUNDS, createSquare(500_000, 10), 1),
  );
  assert.deepEqual(findCrowdBounds(listShards(report)), { minX: 100_000, minY: 0, maxX: 108_000, maxY: 4_000 });
  assert.equal(findCrowdBounds([]), undefined);
});

test("the crowd is not the largest occupied rectangle of its region", () => {
  const [crowd, strangers] = [createSquare(110_000, 1_200), createSquare(400_000, 14_000)];
  const [shard] = listShards(createReport(0, createRegionStatus(1, WORLD_BOUNDS, crowd, 42)));
  const bounds = createSquare(108_000, 6_000);
  assert.deepEqual(
    findCrowdBounds([{ ...shard!, occupied: [crowd, strangers], crowd: { bounds, avatarCount: 40 } }]),
    crowd,
  );
});

test("zooming keeps the point under the pointer fixed", () => {
  const viewport = Object.assign(new MapViewport(), { width: 800, height: 600 });
  viewport.fitBounds(WORLD_BOUNDS);
  const expected = viewport.toWorld(200, 100);
  viewport.zoomAt(200, 100, 50);
  const actual = viewport.toWorld(200, 100);
  assert.ok(Math.hypot(actual.x - expected.x, actual.y - expected.y) < 0.01);
  assert.equal(viewport.toPixels(createSquare(0, 1_000)), undefined);
});

test("only a node that reports it is shown as removable", () => {
  const decommission = { remainingReplicaCount: 0, blockedReason: null };
  const report = createReport(
    1_000,
    createWorldStatus(1, { draining: true }),
    createWorldStatus(2, { draining: true, decommission }),
    createWorldStatus(3, { draining: true, decommission: { ...decommission, blockedReason: "failureDomainCount=4" } }),
    createWorldStatus(4, { draining: true, decommission }),
  );
  report.nodes[3]!.removable = true;
  const model = new ClusterModel();
  model.update(report);
  assert.deepEqual(
    model.nodes.map((row) => row.state),
    ["draining", "decommissioning", "decommission blocked", "removable"],
  );
});

test("dedicated gateways have rows of their own and do not count as nodes", () => {
  const model = new ClusterModel();
  const node = { ...createWorldStatus(1_001).node, capacity: 0 };
  model.update({
    ...createReport(1_000, createWorldStatus(1)),
    gateways: [{ world: createWorldStatus(1_001, { node, draining: true }), sessionCount: 7, removable: false }],
    unreachableGateways: [{ ...node, nodeId: 1_002 }],
  });
  assert.deepEqual(
    model.gateways.map((row) => [row.node.nodeId, row.state, row.sessionCount]),
    [
      [1_001, "draining", 7],
      [1_002, "down", 0],
    ],
  );
  assert.equal(model.samples.at(-1)?.upNodeCount, 1);
});

test("an outage is reported while no gateway is in service", () => {
  const model = new ClusterModel();
  const world = createWorldStatus(1);
  world.node.clientAddress = "";
  const gateway = { ...createWorldStatus(6).node, capacity: 0 };
  const createGateways = (draining: boolean) =>
    createReport(0, createWorldStatus(6, { node: gateway, draining })).nodes;
  model.update({ ...createReport(1_000, world), gateways: createGateways(false) });
  assert.deepEqual(model.listOutages(), []);
  model.update({ ...createReport(2_000, world), gateways: createGateways(true) });
  assert.deepEqual(model.listOutages(), ["No gateway is in service: nobody can connect"]);
  model.update({ ...createReport(3_000, world), unreachableGateways: [gateway] });
  assert.deepEqual(model.listOutages(), ["No gateway is in service: nobody can connect"]);
});

test("the avatars of a leader that has just failed still count, and its shard is degraded", () => {
  const model = new ClusterModel();
  const world = createRegionStatus(1, WORLD_BOUNDS, WORLD_BOUNDS, 40);
  model.update(createReport(1_000, world));
  model.update({ ...createReport(2_000), unreachableNodes: [world.node] });
  assert.deepEqual(
    model.samples.map((sample) => sample.avatarCount),
    [40, 40],
  );
  assert.deepEqual(
    model.shards.map((shard) => shard.healthyNodeIds),
    [[]],
  );
});
