/** The procedures of docs/operations.md, applied to a local cluster under load. */
import { rm } from "node:fs/promises";
import { setTimeout as sleep } from "node:timers/promises";
import type { Random } from "../random";
import type { FaultAction } from "../record/notes";
import type { Recorder } from "../record/record-file";
import { requireUntil } from "../wait";
import { AccessProbes } from "./access-probes";
import { ENSEMBLE_NODE_IDS, type LocalCluster, type LocalServer, rankServers } from "./local-cluster";
import { getArchivePath } from "./online-backup";

export const OPERATIONS = ["rolling", "drain", "add", "decommission", "outage", "backup", "rules", "access"] as const;
export const GATEWAY_OPERATIONS = ["drain:gateway", "add:gateway"] as const;
/** These can run beside a fault. */
export const ONLINE_OPERATIONS = ["deploy", "onlineBackup"] as const;
export type Operation = (typeof OPERATIONS | typeof ONLINE_OPERATIONS | typeof GATEWAY_OPERATIONS)[number];

/** Longer than the 60 s after which a session without inputs expires. */
const OUTAGE_MS = 70_000;
/** Twice the documented 3 s in which an unavailable shard is reported. */
const HEALTH_REPORT_MS = 6000;
/** Shards switch their rules within about a tick of each other, or of the end of their failover. */
const RULES_SWITCH_MS = 2000;

export class Operator {
  constructor(
    private readonly cluster: LocalCluster,
    private readonly recorder: Recorder,
    private readonly random: Random,
  ) {}

  /** Rejects if a step does not end as documented. */
  async runOperation(operation: Operation): Promise<void> {
    const { cluster, recorder, random } = this;
    switch (operation) {
      case "rolling":
        for (const server of random.shuffleElements(cluster.getServers())) await this.restartServer(server);
        return;
      case "drain":
        return this.drainServer((await rankServers(cluster.nodes, "load"))[0]);
      case "drain:gateway":
        return this.drainServer((await rankServers(cluster.gateways, "sessionCount"))[0]);
      case "add":
        return cluster.addNode().start();
      case "add:gateway":
        return cluster.addGateway().start();
      case "decommission":
        return this.decommissionNode();
      case "outage":
        return this.stopMajority();
      case "backup":
        return this.restartCluster(async () => {
          const stoppedMs = recorder.getTimeMs();
          await this.restoreBackup(cluster.nodes.map(({ dataDirectory }) => dataDirectory));
          recorder.writeNote({ type: "restore", stoppedMs });
        });
      case "rules": {
        const revision = await cluster.installNextRules();
        return this.restartCluster(async () => recorder.writeNote({ type: "rules", revision }));
      }
      case "deploy": {
        const { revision, jarPath } = await cluster.buildNextRules();
        const startMs = recorder.getTimeMs();
        await this.repeatCommand((address) => ["rules", "deploy", address, jarPath]);
        await sleep(RULES_SWITCH_MS);
        return recorder.writeNote({ type: "rules", revision, startMs });
      }
      case "onlineBackup": {
        await rm(getArchivePath(cluster), { force: true });
        const startMs = await this.repeatCommand((address) => ["backup", address, getArchivePath(cluster)]);
        return recorder.writeNote({ type: "backup", startMs });
      }
      case "access":
        return new AccessProbes(cluster, recorder).runProbes();
    }
  }

  private async restartServer(server: LocalServer): Promise<void> {
    await this.recordStep("restart", [server], async () => {
      await stopOrderly(server);
      server.start();
      await this.cluster.waitUntilHealthy();
    });
  }

  private drainServer(server: LocalServer): Promise<void> {
    return this.recordStep("drain", [server], async () => {
      await this.runAdminCommand("drain", server);
      const status = await server.admin.getStatus();
      if (!status || status.sessionCount > 0 || status.shards.some(({ avatarCount }) => avatarCount > 0))
        throw new Error(`server=${server.nodeId} was drained, but has status=${JSON.stringify(status)}`);
      await sleep(3000);
      await this.runAdminCommand("drain", server, "--cancel");
    });
  }

  /** Deletes the busiest node outside the ensemble as soon as it is removable, which must cost no shard a replica. */
  private async decommissionNode(): Promise<void> {
    const { nodes } = this.cluster;
    const node = (await rankServers(nodes, "load")).find(({ nodeId }) => !ENSEMBLE_NODE_IDS.includes(nodeId));
    if (!node) throw new Error(`decommission needs a node other than nodeIds=${ENSEMBLE_NODE_IDS}`);
    const statusCode = await nodes[0].admin.post("/api/decommission", {});
    if (statusCode !== 409) throw new Error(`decommission of a ZooKeeper member got statusCode=${statusCode}, not 409`);
    await this.recordStep("drain", [node], async () => {
      await this.runAdminCommand("decommission", node);
      if (!(await node.admin.getStatus())?.removable) throw new Error(`node=${node.nodeId} is not removable`);
      const shards = (await this.cluster.getStatuses()).flatMap((status) => status?.shards ?? []);
      const shard = shards.find(({ healthyNodeIds }) => healthyNodeIds.includes(node.nodeId));
      if (shard) throw new Error(`node=${node.nodeId} is removable, but a replica of shard=${JSON.stringify(shard)}`);
      nodes.splice(nodes.indexOf(node), 1);
      await node.stop("SIGKILL");
      await rm(node.dataDirectory, { recursive: true });
    });
  }

  /** Kills all nodes but two for `OUTAGE_MS`. Every surviving server must report the outage. */
  private stopMajority(): Promise<void> {
    const stopped = this.random.shuffleElements(this.cluster.nodes).slice(2);
    return this.recordStep("kill", stopped, async () => {
      await Promise.all(stopped.map((node) => node.stop("SIGKILL")));
      await sleep(HEALTH_REPORT_MS);
      for (const { nodeId, admin } of this.cluster.getServers().filter((server) => !stopped.includes(server))) {
        const { statusCode } = await admin.callRoute("GET", "/health/cluster");
        if (statusCode === 503) continue;
        const detail = `server=${nodeId} answered /health/cluster with statusCode=${statusCode} in an outage`;
        this.recorder.writeNote({ type: "clusterFailure", detail });
      }
      await sleep(OUTAGE_MS - HEALTH_REPORT_MS);
      await Promise.all(stopped.map((node) => node.startAndAwaitStatus()));
    });
  }

  /** Repeats a command at random nodes while it exits with status 1, and returns the start of the last attempt. */
  private async repeatCommand(getArguments: (adminAddress: string) => string[]): Promise<number> {
    const { cluster } = this;
    let startMs = 0;
    await requireUntil(
      async () => {
        const args = getArguments(this.random.pickElement(cluster.nodes)!.admin.address);
        startMs = this.recorder.getTimeMs();
        try {
          await cluster.runCommand(...args, "--credentials", cluster.credentialsDirectory);
          return true;
        } catch (error: any) {
          if (error.code !== 1) throw error;
          console.error(`throng ${args[0]} is repeated after: ${error.stderr.trim()}`);
          return false;
        }
      },
      () => `throng ${getArguments("ADMIN_URL").join(" ")}`,
    );
    return startMs;
  }

  private runAdminCommand(command: string, { admin }: LocalServer, ...args: string[]): Promise<void> {
    return this.cluster.runCommand(command, admin.address, ...args, "--credentials", this.cluster.credentialsDirectory);
  }

  /** Stops all nodes at once, with SIGTERM or SIGKILL by the seed, and starts them after `runWhileStopped`. */
  private restartCluster(runWhileStopped: () => Promise<unknown>): Promise<void> {
    const { nodes } = this.cluster;
    const isOrderly = this.random.nextBoolean(0.5);
    return this.recordStep("kill", nodes, async () => {
      await Promise.all(nodes.map((node) => (isOrderly ? stopOrderly(node) : node.stop("SIGKILL"))));
      console.error(
        `${(this.recorder.getTimeMs() / 1000).toFixed(1)} s: stopped by ${isOrderly ? "SIGTERM" : "SIGKILL"}`,
      );
      await runWhileStopped();
      nodes.forEach((node) => node.start());
      await this.cluster.waitUntilHealthy();
    });
  }

  private async restoreBackup(directories: string[]): Promise<void> {
    const planPath = `${directories[0]}.plan.json`;
    const archivePaths = directories.map((directory) => `${directory}.zip`);
    await Promise.all(directories.map((directory) => this.cluster.runCommand("backup", directory, `${directory}.zip`)));
    await this.cluster.runCommand("plan-restore", planPath, ...archivePaths);
    await Promise.all(
      directories.map(async (directory) => {
        await rm(directory, { recursive: true });
        await this.cluster.runCommand("restore", "--plan", planPath, `${directory}.zip`, directory);
      }),
    );
    await Promise.all([planPath, ...archivePaths].map((path) => rm(path)));
  }

  private recordStep(action: FaultAction, nodes: LocalServer[], apply: () => Promise<void>): Promise<void> {
    return this.recorder.recordFault(
      action,
      nodes.map(({ nodeId }) => nodeId),
      apply,
    );
  }
}

async function stopOrderly(node: LocalServer): Promise<void> {
  const exitStatus = await node.stop("SIGTERM");
  if (exitStatus !== 0) throw new Error(`node=${node.nodeId} exited after SIGTERM with status=${exitStatus}`);
}
