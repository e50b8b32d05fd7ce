/** Presents right and wrong credentials to the admin, peer and ZooKeeper ports of a local cluster, after docs/security.md. */
import { readFileSync } from "node:fs";
import { join } from "node:path";
import { setTimeout as sleep } from "node:timers/promises";
import { connect } from "node:tls";
import { UnsecuredJWT } from "jose";
import { Credentials } from "../client/credentials";
import type { Recorder } from "../record/record-file";
import { HOST, type LocalCluster, type LocalServer, PortOffset } from "./local-cluster";

const ADMIN_ROUTES = [
  "GET /metrics",
  "GET /api/status",
  "GET /api/cluster",
  "GET /api/map",
  "POST /api/drain",
  "POST /api/undrain",
  "POST /api/decommission",
  "POST /api/recommission",
  "GET /api/peer/identity",
  "GET /api/peer/map",
  "POST /api/peer/fence",
  "POST /api/items",
  "POST /api/tokens",
  "POST /api/faults/partition",
  "POST /api/faults/clock",
  "POST /api/faults/links",
];
const PUBLIC_PATHS = ["/health", "/ready", "/", "/console.html"];
const REFUSAL_TIMEOUT_MS = 2000;
/** Several times the 5 to 10 s in which a node starts. */
const FOREIGN_NODE_MS = 25_000;

export class AccessProbes {
  private readonly foreignDirectory: string;

  constructor(
    private readonly cluster: LocalCluster,
    private readonly recorder: Recorder,
  ) {
    this.foreignDirectory = join(cluster.options.directory, `foreign-credentials-${Math.round(recorder.getTimeMs())}`);
  }

  async runProbes(): Promise<void> {
    await this.cluster.runCommand("credentials", this.foreignDirectory, "--hosts", HOST);
    for (const node of this.cluster.nodes) {
      await this.probeAdminRoutes(node);
      await this.probeCertificates(node);
    }
    await this.probeForeignNode();
  }

  private async probeAdminRoutes({ nodeId, admin }: LocalServer): Promise<void> {
    const { credentials } = this.cluster;
    const foreign = new Credentials(this.foreignDirectory);
    const tokens = {
      admin: credentials.readAdminToken(),
      login: await credentials.signToken(1),
      none: null,
      empty: "",
      "truncated admin": credentials.readAdminToken().slice(0, -1),
      "foreign admin": foreign.readAdminToken(),
      "foreign login": await foreign.signToken(1),
      "expired login": await credentials.signToken(1, {}, -3600),
      "unsigned login": new UnsecuredJWT({ sub: "1", aud: "throng" }).setExpirationTime("1h").encode(),
    };
    for (const route of ADMIN_ROUTES) {
      const [method, path] = route.split(" ");
      for (const [name, token] of Object.entries(tokens)) {
        // An authorized POST would change the cluster.
        if (name === "admin" && method === "POST") continue;
        const isAllowed = name === "admin" || (name === "login" && path === "/api/map");
        const sendRequest = () => admin.callRoute(method, path, method === "POST" ? "{}" : undefined, token);
        // A timeout is no decision.
        const { statusCode } = await sendRequest().then((answer) => (answer.statusCode ? answer : sendRequest()));
        this.recordDecision(`node=${nodeId} ${route} with token=${name}`, isAllowed ? 200 : 401, statusCode);
      }
    }
    for (const path of PUBLIC_PATHS) {
      const { statusCode, content } = await admin.callRoute("GET", path, undefined, null);
      this.recordDecision(`node=${nodeId} GET ${path} without a token`, 200, statusCode);
      this.recordDecision(`node=${nodeId} GET ${path} has the admin token`, false, content.includes(tokens.admin));
    }
  }

  private async probeCertificates({ nodeId, basePort }: LocalServer): Promise<void> {
    const readNodePem = (directory: string) => readFileSync(join(directory, "node.pem"));
    const certificates = {
      own: readNodePem(this.cluster.credentialsDirectory),
      foreign: readNodePem(this.foreignDirectory),
      none: undefined,
    };
    const ports = [PortOffset.PEER, PortOffset.PEER + 1, ...(nodeId <= 5 ? [PortOffset.ZOOKEEPER] : [])];
    const probes = ports.flatMap((offset) =>
      Object.entries(certificates).map(async ([name, pem]) => {
        const isAccepted = await this.isCertificateAccepted(basePort + offset, pem);
        this.recordDecision(
          `node=${nodeId} portOffset=${offset} accepts certificate=${name}`,
          name === "own",
          isAccepted,
        );
      }),
    );
    await Promise.all(probes);
  }

  /** Under TLS 1.3 a server refuses a certificate after the client's handshake, so acceptance is staying open. */
  private isCertificateAccepted(port: number, pem: Buffer | undefined): Promise<boolean> {
    const ca = readFileSync(join(this.cluster.credentialsDirectory, "ca.pem"));
    return new Promise((resolve) => {
      const socket = connect({ host: HOST, port, ca, key: pem, cert: pem }, async () => {
        await sleep(REFUSAL_TIMEOUT_MS);
        resolve(true);
        socket.destroy();
      });
      socket
        .on("error", () => resolve(false))
        .on("close", () => resolve(false))
        .resume();
    });
  }

  /** Starts a node with the cluster's ZooKeeper addresses and another cluster's credentials. */
  private async probeForeignNode(): Promise<void> {
    const node = this.cluster.createNode({ credentials: this.foreignDirectory });
    node.onUnexpectedExit = () => {};
    node.start();
    await sleep(FOREIGN_NODE_MS);
    const { content } = await this.cluster.nodes[0].admin.callRoute("GET", "/api/cluster");
    await node.stop("SIGKILL");
    const { nodes, unreachableNodes } = JSON.parse(content);
    this.recordDecision(
      `nodes listed beside foreign node=${node.nodeId}`,
      this.cluster.nodes.length,
      nodes.length + unreachableNodes.length,
    );
  }

  private recordDecision<T extends number | boolean>(name: string, expected: T, actual: T): void {
    this.recorder.writeNote({ type: "access", name, expected, actual });
  }
}
