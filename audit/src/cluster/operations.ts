/** The procedures of docs/operations.md, applied to a local cluster under load. */
import { rm } from "node:fs/promises";
import { setTimeout as sleep } from "node:timers/promises";
import type { Random } from "../random";
import type { FaultAction } from "../record/notes";
import type { Recorder } from "../record/record-file";
import { AccessProbes } from "./access-probes";
import type { LocalCluster, LocalNode } from "./local-cluster";

export const OPERATIONS = ["rolling", "drain", "add", "remove", "backup", "rules", "access"] as const;
export type Operation = (typeof OPERATIONS)[number];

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
        for (const node of random.shuffleElements(cluster.nodes)) await this.restartNode(node);
        return;
      case "drain": {
        const node = await cluster.findBusiestNode();
        return this.recordStep("drain", [node], async () => {
          await this.drainNode(node);
          await sleep(3000);
          await cluster.runCommand(
            "drain",
            node.admin.address,
            "--cancel",
            "--credentials",
            cluster.credentialsDirectory,
          );
        });
      }
      case "add":
        return cluster.addNode().start();
      case "remove": {
        const node = cluster.nodes.at(-1)!;
        return this.recordStep("drain", [node], async () => {
          await this.drainNode(node);
          await stopOrderly(cluster.nodes.pop()!);
        });
      }
      case "backup":
        return this.restartCluster(() => Promise.all(cluster.nodes.map((node) => this.restoreBackup(node))));
      case "rules": {
        const revision = await cluster.installNextRules();
        return this.restartCluster(async () => recorder.writeNote({ type: "rules", revision }));
      }
      case "access":
        return new AccessProbes(cluster, recorder).runProbes();
    }
  }

  private async restartNode(node: LocalNode): Promise<void> {
    await this.recordStep("restart", [node], async () => {
      await stopOrderly(node);
      node.start();
      await this.cluster.waitUntilHealthy();
    });
  }

  private async drainNode(node: LocalNode): Promise<void> {
    await this.cluster.runCommand("drain", node.admin.address, "--credentials", this.cluster.credentialsDirectory);
    const shards = (await node.admin.getStatus())?.shards;
    if (!shards || shards.some(({ avatarCount }) => avatarCount > 0))
      throw new Error(`node=${node.nodeId} was drained, but has shards=${JSON.stringify(shards)}`);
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

  private async restoreBackup({ dataDirectory }: LocalNode): Promise<void> {
    const archivePath = `${dataDirectory}.zip`;
    await this.cluster.runCommand("backup", dataDirectory, archivePath);
    await rm(dataDirectory, { recursive: true });
    await this.cluster.runCommand("restore", archivePath, dataDirectory);
    await rm(archivePath);
  }

  private recordStep(action: FaultAction, nodes: LocalNode[], apply: () => Promise<void>): Promise<void> {
    return this.recorder.recordFault(
      action,
      nodes.map(({ nodeId }) => nodeId),
      apply,
    );
  }
}

async function stopOrderly(node: LocalNode): Promise<void> {
  const exitStatus = await node.stop("SIGTERM");
  if (exitStatus !== 0) throw new Error(`node=${node.nodeId} exited after SIGTERM with status=${exitStatus}`);
}
