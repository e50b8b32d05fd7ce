/** Injects one fault or operation at a time into a local cluster, and waits for full replication before the next. */
import { cp, rename, rm } from "node:fs/promises";
import { setTimeout as sleep } from "node:timers/promises";
import type { Random } from "../random";
import type { FaultAction } from "../record/notes";
import type { Recorder } from "../record/record-file";
import { waitUntil } from "../wait";
import { type LocalCluster, type LocalNode, RECOVERY_TIMEOUT_MS } from "./local-cluster";
import { type Operation, Operator } from "./operations";

export const LOCAL_ACTIONS = [
  "kill",
  "pause",
  "wipe",
  "rollback",
  "partition",
  "partitionOneWay",
  "clockSkew",
  "restart",
] as const satisfies FaultAction[];
export type LocalAction = (typeof LOCAL_ACTIONS)[number];
/** One action for each of one or two nodes, or SIGKILL for every node. */
export type PlannedFault = LocalAction[] | "all";
export type PlanEntry = PlannedFault | Operation;

const SNAPSHOT_AGE_MS = 4000;

export function drawFaults(random: Random, count: number): PlannedFault[] {
  const drawAction = () => random.pickElement(random.nextBoolean(0.6) ? LOCAL_ACTIONS.slice(0, 4) : LOCAL_ACTIONS)!;
  return Array.from({ length: count }, () =>
    random.nextBoolean(0.12) ? "all" : Array.from({ length: random.nextBoolean(0.6) ? 2 : 1 }, drawAction),
  );
}

export class FaultDriver {
  constructor(
    private readonly cluster: LocalCluster,
    private readonly recorder: Recorder,
    private readonly random: Random,
  ) {
    cluster.onUnexpectedExit = (detail) => recorder.writeNote({ type: "clusterFailure", detail });
  }

  async runPlan(plan: PlanEntry[]): Promise<void> {
    const operator = new Operator(this.cluster, this.recorder, this.random);
    for (const entry of plan) {
      await sleep(this.random.nextInteger(3000, 7000));
      try {
        if (entry === "all" || Array.isArray(entry)) {
          await this.injectFault(entry);
        } else {
          console.error(`${(this.recorder.getTimeMs() / 1000).toFixed(1)} s: ${entry}`);
          await operator.runOperation(entry);
        }
        await this.cluster.waitUntilHealthy();
      } catch (error) {
        return this.recorder.writeNote({ type: "clusterFailure", detail: `${entry}: ${error}` });
      }
    }
  }

  private async injectFault(planned: PlannedFault): Promise<void> {
    const nodes = planned === "all" ? this.cluster.nodes : await this.chooseTargets(planned.length);
    const targets = nodes.map((node, index) => ({
      node,
      action: planned === "all" ? ("kill" as const) : planned[index],
    }));
    const rolledBack = targets.filter(({ action }) => action === "rollback");
    await Promise.all(
      rolledBack.map(({ node }) => this.recorder.recordFault("pause", [node.nodeId], () => copyDisk(node))),
    );
    if (rolledBack.length > 0) await sleep(SNAPSHOT_AGE_MS);
    // The second of two faults is either simultaneous or lands in the first one's failover.
    const staggerMs = planned === "all" ? 0 : this.random.pickElement([0, 0, 150, 400])!;
    const durationMs = this.random.pickElement([300, 1500, 3000, 6000, 12_000, 25_000])!;
    console.error(
      `${(this.recorder.getTimeMs() / 1000).toFixed(1)} s: ${targets.map(({ node, action }) => `${action} ${node.nodeId}`).join(", ")} for ${durationMs} ms`,
    );
    await Promise.all(
      targets.map(async ({ node, action }, index) => {
        await sleep(index * staggerMs);
        await this.recorder.recordFault(action, [node.nodeId], () =>
          this.applyFault(action, node, planned === "all" ? Math.min(durationMs, 6000) : durationMs),
        );
      }),
    );
  }

  /** Usually returns the busiest node and replicas of its busiest region. */
  private async chooseTargets(count: number): Promise<LocalNode[]> {
    const statuses = (await this.cluster.getStatuses()).filter((status) => status !== null);
    const [busiest] = statuses
      .flatMap(({ nodeId, shards }) => shards.map((shard) => ({ nodeId, ...shard })))
      .sort((a, b) => b.avatarCount - a.avatarCount);
    const aimedIds =
      busiest && this.random.nextBoolean(0.7)
        ? [busiest.nodeId, ...this.random.shuffleElements(busiest.healthyNodeIds)]
        : [];
    const nodeIds = new Set([
      ...aimedIds,
      ...this.random.shuffleElements(this.cluster.nodes).map((node) => node.nodeId),
    ]);
    return [...nodeIds].slice(0, count).map((nodeId) => this.cluster.nodes.find((node) => node.nodeId === nodeId)!);
  }

  private async applyFault(action: LocalAction, node: LocalNode, durationMs: number): Promise<void> {
    switch (action) {
      case "pause":
        node.sendSignal("SIGSTOP");
        await sleep(durationMs);
        return node.sendSignal("SIGCONT");
      case "partition":
      case "partitionOneWay": {
        const inbound = action === "partition" || this.random.nextBoolean(0.5);
        await this.postFault(node, "partition", { inbound, outbound: action === "partition" || !inbound });
        await sleep(durationMs);
        return this.postFault(node, "partition", { inbound: false, outbound: false });
      }
      case "clockSkew":
        await this.postFault(node, "clock", {
          offsetMs: this.random.nextInteger(-3_600_000, 3_600_000),
          driftPpm: this.random.nextInteger(-500, 500),
        });
        await sleep(durationMs);
        return this.postFault(node, "clock", { offsetMs: 0, driftPpm: 0 });
      default:
        await node.stop(action === "restart" ? "SIGTERM" : "SIGKILL");
        if (action === "wipe" || action === "rollback") await rm(node.dataDirectory, { recursive: true });
        if (action === "rollback") await rename(`${node.dataDirectory}.copy`, node.dataDirectory);
        await sleep(durationMs);
        node.start();
        await waitUntil(async () => (await node.admin.getStatus()) !== null, RECOVERY_TIMEOUT_MS);
    }
  }

  private async postFault(node: LocalNode, route: string, body: object): Promise<void> {
    if (await waitUntil(async () => (await node.admin.post(`/api/faults/${route}`, body)) === 200, 10_000)) return;
    this.recorder.writeNote({ type: "clusterFailure", detail: `node=${node.nodeId} refused /api/faults/${route}` });
  }
}

/** Pauses the node, so that the copy is a state that the disk really had. */
async function copyDisk(node: LocalNode): Promise<void> {
  node.sendSignal("SIGSTOP");
  await sleep(20);
  await cp(node.dataDirectory, `${node.dataDirectory}.copy`, { recursive: true });
  node.sendSignal("SIGCONT");
}
