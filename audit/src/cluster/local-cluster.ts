/** Starts nodes and dedicated gateways on loopback with TLS, after docs/operations.md. It signals only its own children. */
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
  /** With 0, the nodes serve the clients. */
  gatewayCount: number;
  nodeCapacity: number;
  /** With 0, no server names a zone. */
  zoneCount: number;
  /** With 0, a free range is drawn. */
  basePort: number;
  /** The path of `throng-rules-VERSION.jar`. If set, the nodes run the audit's rules. */
  rulesApiPath: string | undefined;
}

export const HOST = "127.0.0.1";
export const PortOffset = { CLIENT: 0, ADMIN: 1, PEER: 2, ZOOKEEPER: 4 } as const;
export const ENSEMBLE_NODE_IDS = [1, 2, 3, 4, 5];
export const RECOVERY_TIMEOUT_MS = 90_000;
/** Ports are reserved for this many servers beyond the initial ones. */
const MAX_ADDED_SERVERS = 8;
const PORTS_PER_SERVER = 8;
const REPLICA_COUNT = 5;
const SESSION_THREAD_COUNT = 2;
const runProgram = promisify(execFile);

export class LocalServer {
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

  async startAndAwaitStatus(): Promise<void> {
    this.start();
    await waitUntil(async () => (await this.admin.getStatus()) !== null, RECOVERY_TIMEOUT_MS);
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
  readonly nodes: LocalServer[] = [];
  readonly gateways: LocalServer[] = [];
  readonly credentials: Credentials;
  /** Until the run starts, an exit ends the audit. */
  onUnexpectedExit: (detail: string) => void = (detail) => {
    throw new Error(detail);
  };
  private readonly createdServers: LocalServer[] = [];
  private rulesRevision = 0;
  private rulesJarPath: string | null = null;

  private constructor(
    readonly options: ClusterOptions,
    readonly credentialsDirectory: string,
    private readonly basePort: number,
  ) {
    this.credentials = new Credentials(credentialsDirectory);
    process.on("exit", () => this.createdServers.forEach((node) => node.sendSignal("SIGKILL")));
  }

  static async start(options: ClusterOptions): Promise<LocalCluster> {
    const credentialsDirectory = join(options.directory, "credentials");
    await runProgram(options.throngPath, ["credentials", credentialsDirectory, "--hosts", HOST]);
    const basePort =
      options.basePort ||
      (await findFreePorts((options.nodeCount + options.gatewayCount + MAX_ADDED_SERVERS) * PORTS_PER_SERVER));
    const cluster = new LocalCluster(options, credentialsDirectory, basePort);
    if (options.rulesApiPath) await cluster.installNextRules();
    while (cluster.nodes.length < options.nodeCount) cluster.addNode().start();
    while (cluster.gateways.length < options.gatewayCount) cluster.addGateway().start();
    return cluster;
  }

  /** Returns a stopped node with an unused identifier, which is not a member. */
  createNode(optionOverrides: Record<string, string> = {}): LocalServer {
    const { nodeCount, gatewayCount, nodeCapacity } = this.options;
    return this.createServer("node", (dataDirectory) => ({
      "data-directory": dataDirectory,
      founders: nodeCount,
      "node-capacity": nodeCapacity,
      "embedded-gateway": gatewayCount === 0,
      ...(this.rulesJarPath && { rules: this.rulesJarPath }),
      ...optionOverrides,
    }));
  }

  /** Returns a new member, which the caller starts. */
  addNode(): LocalServer {
    const node = this.createNode();
    this.nodes.push(node);
    return node;
  }

  /** Returns a new dedicated gateway, which the caller starts. */
  addGateway(): LocalServer {
    const gateway = this.createServer("gateway", () => ({
      "session-threads": SESSION_THREAD_COUNT,
      "warm-up-seconds": 4,
    }));
    this.gateways.push(gateway);
    return gateway;
  }

  getServers(): LocalServer[] {
    return [...this.nodes, ...this.gateways];
  }

  getZone(nodeId: number): string {
    return `zone-${(nodeId - 1) % this.options.zoneCount}`;
  }

  getClientAddresses(): string[] {
    return (this.gateways.length > 0 ? this.gateways : this.nodes).map(({ clientAddress }) => clientAddress);
  }

  private createServer(command: "node" | "gateway", getOptions: (dataDirectory: string) => object): LocalServer {
    const { throngPath, directory, nodeCount, gatewayCount } = this.options;
    const nodeId = this.createdServers.length + 1;
    if (nodeId > nodeCount + gatewayCount + MAX_ADDED_SERVERS)
      throw new Error(`a run can add at most ${MAX_ADDED_SERVERS} servers`);
    const getPort = (id: number, offset: number) => this.basePort + (id - 1) * PORTS_PER_SERVER + offset;
    const dataDirectory = join(directory, `${command}-${nodeId}`);
    const getCommand = () => {
      const options = {
        "node-id": nodeId,
        "failure-domain": `domain-${nodeId}`,
        ...(this.options.zoneCount > 0 && { zone: this.getZone(nodeId) }),
        credentials: this.credentialsDirectory,
        "client-port": getPort(nodeId, PortOffset.CLIENT),
        "admin-port": getPort(nodeId, PortOffset.ADMIN),
        "peer-port": getPort(nodeId, PortOffset.PEER),
        ensemble: ENSEMBLE_NODE_IDS.map((id) => `${HOST}:${getPort(id, PortOffset.ZOOKEEPER)}`).join(","),
        tls: true,
        "fault-injection": true,
        ...getOptions(dataDirectory),
      };
      return [throngPath, command, ...Object.entries(options).map(([name, value]) => `--${name}=${value}`)];
    };
    const admin = new AdminApi(`https://${HOST}:${getPort(nodeId, PortOffset.ADMIN)}`, this.credentials);
    const server = new LocalServer(nodeId, dataDirectory, getPort(nodeId, 0), admin, getCommand, (detail) =>
      this.onUnexpectedExit(detail),
    );
    this.createdServers.push(server);
    return server;
  }

  /** Builds the jar with which nodes start from now on, and returns its revision. */
  async installNextRules(): Promise<number> {
    const { revision, jarPath } = await this.buildNextRules();
    this.rulesJarPath = jarPath;
    return revision;
  }

  async buildNextRules(): Promise<{ revision: number; jarPath: string }> {
    const revision = ++this.rulesRevision;
    return { revision, jarPath: await buildRulesJar(this.options.directory, this.options.rulesApiPath!, revision) };
  }

  /** Runs a `throng` command, and rejects unless it exits with status 0. */
  async runCommand(...args: string[]): Promise<void> {
    const result = runProgram(this.options.throngPath, args);
    lowerPriority(result.child);
    await result;
  }

  /** Rejects unless every server is ready and every shard has all its replicas within `timeoutMs`. */
  async waitUntilHealthy(timeoutMs = RECOVERY_TIMEOUT_MS): Promise<void> {
    if (await waitUntil(async () => (await this.findProblems()).length === 0, timeoutMs)) return;
    throw new Error(`the cluster was not healthy within ${timeoutMs} ms: ${(await this.findProblems()).join("; ")}`);
  }

  getStatuses(): Promise<(NodeStatus | null)[]> {
    return Promise.all(this.getServers().map(({ admin }) => admin.getStatus()));
  }

  /** Describes each server that is not ready and each shard that lacks a replica. */
  private async findProblems(): Promise<string[]> {
    return (await this.getStatuses()).flatMap((status, index) => {
      if (!status?.ready)
        return [`node=${this.getServers()[index].nodeId} ${status ? "is not ready" : "does not answer"}`];
      const incomplete = status.shards.filter((shard) => shard.healthyNodeIds.length < REPLICA_COUNT);
      return incomplete.map(
        (shard) => `shard=${shard.shardId} on node=${status.nodeId} has healthyNodeIds=${shard.healthyNodeIds}`,
      );
    });
  }

  async stop(): Promise<void> {
    await Promise.all(this.getServers().map((server) => server.stop("SIGKILL")));
  }
}

/** Returns the servers in descending order of a field of their status. */
export async function rankServers(servers: LocalServer[], field: "load" | "sessionCount"): Promise<LocalServer[]> {
  const values = await Promise.all(servers.map(async ({ admin }) => (await admin.getStatus())?.[field] ?? 0));
  return servers.toSorted((a, b) => values[servers.indexOf(b)] - values[servers.indexOf(a)]);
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
