import { execFile } from "node:child_process";
import { mkdtemp, readFile, rm } from "node:fs/promises";
import { tmpdir } from "node:os";
import { join } from "node:path";
import type { TestContext } from "node:test";
import { fileURLToPath } from "node:url";
import { promisify } from "node:util";
import { AdminApi } from "../../src/common/cluster-api.js";
import { listShards, type Shard } from "../../src/common/regions.js";
import { waitUntil } from "./wait.js";

export const REPOSITORY_ROOT = fileURLToPath(new URL("../../..", import.meta.url));
export const runCommand = promisify(execFile);
const LAUNCHER = join(REPOSITORY_ROOT, "throng");

/** A cluster of real processes, which stops when its test ends. */
export class LocalCluster {
  private constructor(
    private readonly directory: string,
    private readonly adminToken: string,
    private readonly liveAdminAddresses: Map<number, string>,
  ) {}

  static async start(context: TestContext, ...options: string[]): Promise<LocalCluster> {
    const directory = await mkdtemp(join(tmpdir(), "throng-web-"));
    context.after(async () => {
      await runCommand(LAUNCHER, ["cluster", "down", "--state-directory", directory]);
      if (!process.env.KEEP_CLUSTER_DIRECTORY) await rm(directory, { recursive: true });
    });
    const { stdout } = await runCommand(LAUNCHER, ["cluster", "up", "--state-directory", directory, ...options]);
    return LocalCluster.attach(directory, /^Viewer: +(\S+)/m.exec(stdout)![1]!);
  }

  /** Uses a running cluster, which its caller stops. */
  static async attach(directory: string, adminAddress: string): Promise<LocalCluster> {
    const adminToken = (await readFile(join(directory, "credentials", "admin.token"), "utf8")).trim();
    const api = new AdminApi(adminAddress, adminToken);
    // Cold servers on a busy machine can miss the timeouts of the first report.
    const { nodes } = await waitUntil("every server reports", async () => {
      const report = await api.fetchCluster().catch(() => undefined);
      return report?.unreachableNodes.length === 0 && report.unreachableGateways.length === 0 && report;
    });
    return new LocalCluster(
      directory,
      adminToken,
      new Map(nodes.map(({ world }) => [world.node.nodeId, world.node.adminAddress])),
    );
  }

  getApi(): AdminApi {
    return new AdminApi(this.getAdminAddress(), this.adminToken);
  }

  resolvePath(name: string): string {
    return join(this.directory, name);
  }

  /** Runs a subcommand of the CLI against a live node, and returns its output. */
  async runAdminCommand(subcommand: string[], options: string[]): Promise<string> {
    const credentials = ["--credentials", this.resolvePath("credentials")];
    return (await runCommand(LAUNCHER, [...subcommand, this.getAdminAddress(), ...options, ...credentials])).stdout;
  }

  getConsoleUrl(): string {
    return `${this.getAdminAddress()}/console.html#token=${this.adminToken}`;
  }

  /** Returns a link that holds a login token for `avatarId`, and no other secret. */
  async createViewerUrl(avatarId: number, spawn: { x: number; y: number }): Promise<string> {
    const { token } = await this.getApi().createLoginToken(avatarId);
    return `${this.getAdminAddress()}/?x=${spawn.x / 100}&y=${spawn.y / 100}#login=${token}`;
  }

  async fetchShards(): Promise<Shard[]> {
    return listShards(await this.getApi().fetchCluster());
  }

  async killNode(nodeId: number): Promise<void> {
    this.liveAdminAddresses.delete(nodeId);
    await this.signalProcess(`node-${nodeId}`, "SIGKILL");
  }

  async signalGateway(gatewayId: number, signal: NodeJS.Signals): Promise<void> {
    await this.signalProcess(`gateway-${gatewayId}`, signal);
  }

  private async signalProcess(directoryName: string, signal: NodeJS.Signals): Promise<void> {
    process.kill(Number(await readFile(join(this.directory, directoryName, "pid"), "utf8")), signal);
  }

  private getAdminAddress(): string {
    return [...this.liveAdminAddresses.values()][0]!;
  }
}
