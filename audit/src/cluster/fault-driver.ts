/** Injects one fault or operation at a time into a local cluster, and waits for full replication before the next. */
import { cp, rename, rm } from "node:fs/promises";
import { setTimeout as sleep } from "node:timers/promises";
import type { Random } from "../random";
import type { Recorder } from "../record/record-file";
import { waitUntil } from "../wait";
import { type LocalCluster, type LocalServer, rankServers } from "./local-cluster";
import type { LocalAction, PlanEntry, PlannedFault } from "./fault-plan";
import { Operator } from "./operations";

interface Target {
  action: LocalAction;
  /** One server, both ends of a link, or every server of `zone`. */
  servers: LocalServer[];
  zone?: string;
}

const SNAPSHOT_AGE_MS = 4000;
/** A command needs about this long to start and do its work. */
const MAX_FAULT_DELAY_MS = 3000;
const SLOW_CPU_STOPPED_MS = 60;
const SLOW_CPU_RUNNING_MS = 40;
const SLOW_NETWORK_DELAY_MS = 80;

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
        const { operation, fault } = entry;
        if (operation) console.error(`${(this.recorder.getTimeMs() / 1000).toFixed(1)} s: ${operation}`);
        const faultDelayMs = operation && fault ? this.random.nextInteger(500, MAX_FAULT_DELAY_MS) : 0;
        await Promise.all([
          operation && operator.runOperation(operation),
          fault && sleep(faultDelayMs).then(() => this.injectFault(fault)),
        ]);
        await this.cluster.waitUntilHealthy();
      } catch (error) {
        return this.recorder.writeNote({ type: "clusterFailure", detail: `${JSON.stringify(entry)}: ${error}` });
      }
    }
  }

  private async injectFault(planned: PlannedFault): Promise<void> {
    const targets = await this.chooseTargets(planned);
    const rolledBack = targets.filter(({ action }) => action === "rollback").flatMap(({ servers }) => servers);
    await Promise.all(
      rolledBack.map((node) => this.recorder.recordFault("pause", [node.nodeId], () => copyDisk(node))),
    );
    if (rolledBack.length > 0) await sleep(SNAPSHOT_AGE_MS);
    // The second of two faults is either simultaneous or lands in the first one's failover.
    const staggerMs = planned === "all" ? 0 : this.random.pickElement([0, 0, 150, 400])!;
    const durationMs = this.random.pickElement([
      300,
      1500,
      3000,
      6000,
      ...(planned === "all" ? [] : [12_000, 25_000]),
    ])!;
    const getIds = (servers: LocalServer[]) => servers.map(({ nodeId }) => nodeId);
    console.error(
      `${(this.recorder.getTimeMs() / 1000).toFixed(1)} s: ${targets.map(({ servers, action }) => `${action} ${getIds(servers).join("-")}`).join(", ")} for ${durationMs} ms`,
    );
    await Promise.all(
      targets.map(async (target, index) => {
        await sleep(index * staggerMs);
        const { action, servers, zone } = target;
        const parts = zone ? servers.map((server) => ({ action, servers: [server] })) : [target];
        const applyParts = () => Promise.all(parts.map((part) => this.applyFault(part, durationMs)));
        await this.recorder.recordFault(action, getIds(servers), applyParts, zone);
      }),
    );
  }

  /** No server is in two targets. The other end of a cut link is the next node. */
  private async chooseTargets(planned: PlannedFault): Promise<Target[]> {
    if (planned === "all") return this.cluster.getServers().map((server) => ({ action: "kill", servers: [server] }));
    const candidates = {
      node: await this.rankNodes(),
      gateway: await rankServers(this.cluster.gateways, "sessionCount"),
    };
    return planned.map(({ action, target }) => {
      if (target !== "zone")
        return {
          action,
          servers: [candidates[target].shift()!, ...(action === "cutLink" ? [candidates.node.shift()!] : [])],
        };
      const zone = this.cluster.getZone(candidates.node[0].nodeId);
      const servers = this.cluster.getServers().filter(({ nodeId }) => this.cluster.getZone(nodeId) === zone);
      return { action, servers, zone };
    });
  }

  /** Usually starts with the leader and the replicas of the busiest region. */
  private async rankNodes(): Promise<LocalServer[]> {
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
    return [...nodeIds].map((nodeId) => this.cluster.nodes.find((node) => node.nodeId === nodeId)!);
  }

  private async applyFault({ action, servers: [server, peer] }: Target, durationMs: number): Promise<void> {
    switch (action) {
      case "cutLink":
        await Promise.all([this.setLinks(server, [peer.nodeId], 0), this.setLinks(peer, [server.nodeId], 0)]);
        await sleep(durationMs);
        await Promise.all([this.setLinks(server, [], 0), this.setLinks(peer, [], 0)]);
        return;
      case "slowNetwork":
        await this.setLinks(server, [], SLOW_NETWORK_DELAY_MS);
        await sleep(durationMs);
        return this.setLinks(server, [], 0);
      case "slowCpu":
        for (const endMs = this.recorder.getTimeMs() + durationMs; this.recorder.getTimeMs() < endMs;) {
          await pauseServer(server, SLOW_CPU_STOPPED_MS);
          await sleep(SLOW_CPU_RUNNING_MS);
        }
        return;
      case "pause":
        return pauseServer(server, durationMs);
      case "partition":
      case "partitionOneWay": {
        const inbound = action === "partition" || this.random.nextBoolean(0.5);
        await this.postFault(server, "partition", { inbound, outbound: action === "partition" || !inbound });
        await sleep(durationMs);
        return this.postFault(server, "partition", { inbound: false, outbound: false });
      }
      case "clockSkew":
        await this.postFault(server, "clock", {
          offsetMs: this.random.nextInteger(-3_600_000, 3_600_000),
          driftPpm: this.random.nextInteger(-500, 500),
        });
        await sleep(durationMs);
        return this.postFault(server, "clock", { offsetMs: 0, driftPpm: 0 });
      default:
        await server.stop(action === "restart" ? "SIGTERM" : "SIGKILL");
        if (action === "wipe" || action === "rollback")
          await rm(server.dataDirectory, { recursive: true, force: true });
        if (action === "rollback") await rename(`${server.dataDirectory}.copy`, server.dataDirectory);
        await sleep(durationMs);
        await server.startAndAwaitStatus();
    }
  }

  private setLinks(server: LocalServer, unreachableNodeIds: number[], sendDelayMs: number): Promise<void> {
    return this.postFault(server, "links", { unreachableNodeIds, sendDelayMs });
  }

  private async postFault(server: LocalServer, route: string, body: object): Promise<void> {
    if (await waitUntil(async () => (await server.admin.post(`/api/faults/${route}`, body)) === 200, 10_000)) return;
    this.recorder.writeNote({ type: "clusterFailure", detail: `server=${server.nodeId} refused /api/faults/${route}` });
  }
}

async function pauseServer(server: LocalServer, durationMs: number): Promise<void> {
  server.sendSignal("SIGSTOP");
  await sleep(durationMs);
  server.sendSignal("SIGCONT");
}

/** Pauses the node, so that the copy is a state that the disk really had. */
async function copyDisk(node: LocalServer): Promise<void> {
  node.sendSignal("SIGSTOP");
  await sleep(20);
  await cp(node.dataDirectory, `${node.dataDirectory}.copy`, { recursive: true });
  node.sendSignal("SIGCONT");
}
