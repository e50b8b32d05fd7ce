/** Starts `throng node` processes on loopback with TLS, after docs/operations.md. It signals only its own children. */
import { type ChildProcess, execFileSync, spawn } from "node:child_process";
import { randomInt } from "node:crypto";
import { once } from "node:events";
import { closeSync, openSync } from "node:fs";
import { createServer } from "node:net";
import { constants, setPriority } from "node:os";
import { join } from "node:path";
import { Credentials } from "../client/credentials";
import type { NodeStatus } from "../record/notes";
import { AdminApi } from "./admin-api";

export interface ClusterOptions {
  throngPath: string;
  directory: string;
  nodeCount: number;
  nodeCapacity: number;
}

const HOST = "127.0.0.1";
const PORTS_PER_NODE = 8;
const REPLICA_COUNT = 5;

export class LocalNode {
  private process: ChildProcess | null = null;
  /** Until the run starts, an exit ends the audit. */
  onUnexpectedExit: (detail: string) => void = (detail) => {
    throw new Error(detail);
  };

  constructor(
    readonly nodeId: number,
    readonly dataDirectory: string,
    readonly clientAddress: string,
    readonly admin: AdminApi,
    private readonly command: string[],
  ) {}

  start(): void {
    const log = openSync(`${this.dataDirectory}.log`, "a");
    const child = spawn(this.command[0], this.command.slice(1), { stdio: ["ignore", log, log] });
    closeSync(log);
    // The clients' timestamps are the evidence, so they take precedence over the nodes on shared CPUs.
    if (child.pid) setPriority(child.pid, constants.priority.PRIORITY_BELOW_NORMAL);
    this.process = child;
    child.on("exit", (status, signal) => {
      if (this.process !== child) return;
      this.process = null;
      this.onUnexpectedExit(
        `node=${this.nodeId} exited by itself with status=${status ?? signal}; see ${this.dataDirectory}.log`,
      );
    });
  }

  sendSignal(signal: NodeJS.Signals): void {
    this.process?.kill(signal);
  }

  async stop(signal: NodeJS.Signals): Promise<void> {
    const child = this.process;
    this.process = null;
    if (child?.kill(signal)) await once(child, "exit");
  }
}

export class LocalCluster {
  private constructor(
    readonly nodes: LocalNode[],
    readonly credentials: Credentials,
  ) {}

  static async start({ throngPath, directory, nodeCount, nodeCapacity }: ClusterOptions): Promise<LocalCluster> {
    const credentialsDirectory = join(directory, "credentials");
    execFileSync(throngPath, ["credentials", credentialsDirectory, "--hosts", HOST]);
    const credentials = new Credentials(credentialsDirectory);
    const basePort = await findFreePorts(nodeCount * PORTS_PER_NODE);
    const ports = Array.from({ length: nodeCount }, (_, index) => basePort + index * PORTS_PER_NODE);
    const nodes = ports.map((port, index) => {
      const dataDirectory = join(directory, `node-${index + 1}`);
      const options = {
        "node-id": index + 1,
        "failure-domain": `domain-${index + 1}`,
        "data-directory": dataDirectory,
        credentials: credentialsDirectory,
        "client-port": port,
        "admin-port": port + 1,
        "peer-port": port + 2,
        ensemble: ports
          .slice(0, 5)
          .map((other) => `${HOST}:${other + 4}`)
          .join(","),
        founders: nodeCount,
        "node-capacity": nodeCapacity,
        tls: true,
        "fault-injection": true,
      };
      const command = [throngPath, "node", ...Object.entries(options).map(([name, value]) => `--${name}=${value}`)];
      return new LocalNode(
        index + 1,
        dataDirectory,
        `wss://${HOST}:${port}`,
        new AdminApi(`https://${HOST}:${port + 1}`, credentials),
        command,
      );
    });
    process.on("exit", () => nodes.forEach((node) => node.sendSignal("SIGKILL")));
    nodes.forEach((node) => node.start());
    return new LocalCluster(nodes, credentials);
  }

  getStatuses(): Promise<(NodeStatus | null)[]> {
    return Promise.all(this.nodes.map((node) => node.admin.getStatus()));
  }

  /** Describes each node that is not ready and each shard that lacks a replica. */
  async findProblems(): Promise<string[]> {
    return (await this.getStatuses()).flatMap((status, index) => {
      if (!status?.ready) return [`node=${index + 1} ${status ? "is not ready" : "does not answer"}`];
      const incomplete = status.shards.filter((shard) => shard.healthyNodeIds.length < REPLICA_COUNT);
      return incomplete.map(
        (shard) => `shard=${shard.shardId} on node=${status.nodeId} has healthyNodeIds=${shard.healthyNodeIds}`,
      );
    });
  }

  async stop(): Promise<void> {
    await Promise.all(this.nodes.map((node) => node.stop("SIGKILL")));
  }
}

/** Returns the first of `count` free ports below the ephemeral range, which a stopped node's clients cannot take. */
async function findFreePorts(count: number): Promise<number> {
  const isFree = (port: number) =>
    new Promise<boolean>((resolve) => {
      const server = createServer().on("error", () => resolve(false));
      server.listen(port, HOST, () => server.close(() => resolve(true)));
    });
  for (;;) {
    const basePort = randomInt(10_000, 15_000);
    if ((await Promise.all(Array.from({ length: count }, (_, index) => isFree(basePort + index)))).every(Boolean))
      return basePort;
  }
}
