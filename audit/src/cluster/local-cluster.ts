/** Starts `throng node` processes on loopback with TLS, after docs/operations.md. It signals only its own children. */
import { type ChildProcess, execFile, spawn } from "node:child_process";
import { randomInt } from "node:crypto";
import { once } from "node:events";
import { closeSync, openSync } from "node:fs";
import { createServer } from "node:net";
import { constants, setPriority } from "node:os";
import { join } from "node:path";
import { promisify } from "node:util";
import { Credentials } from "../client/credentials";
import type { NodeStatus } from "../record/notes";
import { waitUntil } from "../wait";
import { AdminApi } from "./admin-api";
import { buildRulesJar } from "./rules-jar";

export interface ClusterOptions {
  throngPath: string;
  directory: string;
  nodeCount: number;
  nodeCapacity: number;
  /** The path of `throng-rules-VERSION.jar`. If set, the nodes run the audit's rules. */
  rulesApiPath: string | undefined;
}

export const HOST = "127.0.0.1";
export const PortOffset = { CLIENT: 0, ADMIN: 1, PEER: 2, ZOOKEEPER: 4 } as const;
export const RECOVERY_TIMEOUT_MS = 90_000;
/** Ports are reserved for this many nodes beyond the founders. */
const MAX_ADDED_NODES = 8;
const PORTS_PER_NODE = 8;
const REPLICA_COUNT = 5;
const runProgram = promisify(execFile);

export class LocalNode {
  private process: ChildProcess | null = null;
  private isStopping = false;
  readonly clientAddress: string;

  constructor(
    readonly nodeId: number,
    readonly dataDirectory: string,
    readonly basePort: number,
    readonly admin: AdminApi,
    private readonly getCommand: () => string[],
    public onUnexpectedExit: (detail: string) => void,
  ) {
    this.clientAddress = `wss://${HOST}:${basePort + PortOffset.CLIENT}`;
  }

  start(): void {
    const log = openSync(`${this.dataDirectory}.log`, "a");
    const [program, ...args] = this.getCommand();
    const child = spawn(program, args, { stdio: ["ignore", log, log] });
    closeSync(log);
    lowerPriority(child);
    this.process = child;
    child.on("exit", (status, signal) => {
      this.process = null;
      if (this.isStopping) return;
      this.onUnexpectedExit(
        `node=${this.nodeId} exited by itself with status=${status ?? signal}; see ${this.dataDirectory}.log`,
      );
    });
  }

  sendSignal(signal: NodeJS.Signals): void {
    this.process?.kill(signal);
  }

  /** Returns the exit status, or null if the node was not running or the signal ended it. */
  async stop(signal: NodeJS.Signals): Promise<number | null> {
    this.isStopping = true;
    const [exitStatus] = this.process?.kill(signal) ? await once(this.process, "exit") : [null];
    this.isStopping = false;
    return exitStatus;
  }
}

export class LocalCluster {
  /** The members, without removed nodes. */
  readonly nodes: LocalNode[] = [];
  readonly credentials: Credentials;
  /** Until the run starts, an exit ends the audit. */
  onUnexpectedExit: (detail: string) => void = (detail) => {
    throw new Error(detail);
  };
  private readonly createdNodes: LocalNode[] = [];
  private rules: { revision: number; jarPath: string } | null = null;

  private constructor(
    readonly options: ClusterOptions,
    readonly credentialsDirectory: string,
    private readonly basePort: number,
  ) {
    this.credentials = new Credentials(credentialsDirectory);
    process.on("exit", () => this.createdNodes.forEach((node) => node.sendSignal("SIGKILL")));
  }

  static async start(options: ClusterOptions): Promise<LocalCluster> {
    const credentialsDirectory = join(options.directory, "credentials");
    await runProgram(options.throngPath, ["credentials", credentialsDirectory, "--hosts", HOST]);
    const basePort = await findFreePorts((options.nodeCount + MAX_ADDED_NODES) * PORTS_PER_NODE);
    const cluster = new LocalCluster(options, credentialsDirectory, basePort);
    if (options.rulesApiPath) await cluster.installNextRules();
    while (cluster.nodes.length < options.nodeCount) cluster.addNode().start();
    return cluster;
  }

  /** Returns a stopped node with an unused identifier, which is not a member. */
  createNode(optionOverrides: Record<string, string> = {}): LocalNode {
    const { throngPath, directory, nodeCount, nodeCapacity } = this.options;
    const nodeId = this.createdNodes.length + 1;
    if (nodeId > nodeCount + MAX_ADDED_NODES) throw new Error(`a run can add at most ${MAX_ADDED_NODES} nodes`);
    const getPort = (id: number, offset: number) => this.basePort + (id - 1) * PORTS_PER_NODE + offset;
    const dataDirectory = join(directory, `node-${nodeId}`);
    const getCommand = () => {
      const options = {
        "node-id": nodeId,
        "failure-domain": `domain-${nodeId}`,
        "data-directory": dataDirectory,
        credentials: this.credentialsDirectory,
        "client-port": getPort(nodeId, PortOffset.CLIENT),
        "admin-port": getPort(nodeId, PortOffset.ADMIN),
        "peer-port": getPort(nodeId, PortOffset.PEER),
        ensemble: [1, 2, 3, 4, 5].map((id) => `${HOST}:${getPort(id, PortOffset.ZOOKEEPER)}`).join(","),
        founders: nodeCount,
        "node-capacity": nodeCapacity,
        tls: true,
        "fault-injection": true,
        ...(this.rules && { rules: this.rules.jarPath }),
        ...optionOverrides,
      };
      return [throngPath, "node", ...Object.entries(options).map(([name, value]) => `--${name}=${value}`)];
    };
    const admin = new AdminApi(`https://${HOST}:${getPort(nodeId, PortOffset.ADMIN)}`, this.credentials);
    const node = new LocalNode(nodeId, dataDirectory, getPort(nodeId, 0), admin, getCommand, (detail) =>
      this.onUnexpectedExit(detail),
    );
    this.createdNodes.push(node);
    return node;
  }

  /** Returns a new member, which the caller starts. */
  addNode(): LocalNode {
    const node = this.createNode();
    this.nodes.push(node);
    return node;
  }

  /** Builds the jar with which nodes start from now on, and returns its revision. */
  async installNextRules(): Promise<number> {
    const revision = (this.rules?.revision ?? 0) + 1;
    this.rules = {
      revision,
      jarPath: await buildRulesJar(this.options.directory, this.options.rulesApiPath!, revision),
    };
    return revision;
  }

  /** Runs a `throng` command, and rejects unless it exits with status 0. */
  async runCommand(...args: string[]): Promise<void> {
    const result = runProgram(this.options.throngPath, args);
    lowerPriority(result.child);
    await result;
  }

  async findBusiestNode(): Promise<LocalNode> {
    const loads = (await this.getStatuses()).map((status) => status?.load ?? 0);
    return this.nodes[loads.indexOf(Math.max(...loads))];
  }

  /** Rejects unless every node is ready and every shard has all its replicas within `timeoutMs`. */
  async waitUntilHealthy(timeoutMs = RECOVERY_TIMEOUT_MS): Promise<void> {
    if (await waitUntil(async () => (await this.findProblems()).length === 0, timeoutMs)) return;
    throw new Error(`the cluster was not healthy within ${timeoutMs} ms: ${(await this.findProblems()).join("; ")}`);
  }

  getStatuses(): Promise<(NodeStatus | null)[]> {
    return Promise.all(this.nodes.map((node) => node.admin.getStatus()));
  }

  /** Describes each node that is not ready and each shard that lacks a replica. */
  private async findProblems(): Promise<string[]> {
    return (await this.getStatuses()).flatMap((status, index) => {
      if (!status?.ready) return [`node=${this.nodes[index].nodeId} ${status ? "is not ready" : "does not answer"}`];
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

/** The clients' timestamps are the evidence, so they take precedence over other processes on shared CPUs. */
function lowerPriority({ pid }: ChildProcess): void {
  if (pid) setPriority(pid, constants.priority.PRIORITY_BELOW_NORMAL);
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
