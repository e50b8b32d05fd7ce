import { Agent as HttpAgent, request as requestHttp } from "node:http";
import { Agent as HttpsAgent, request as requestHttps } from "node:https";
import { text } from "node:stream/consumers";
import type { Credentials } from "../client/credentials";
import type { NodeStatus } from "../record/notes";
import type { Recorder } from "../record/record-file";

const REQUEST_TIMEOUT_MS = 3000;

/** One server's admin API, from docs/admin-api.md. A failed call is an expected result of a fault, not an error. */
export class AdminApi {
  /** True once a status has shown that the server is no dedicated gateway. */
  isNode = false;
  private readonly agent: HttpAgent;
  private readonly sendRequest: typeof requestHttp;
  private readonly adminToken: string;

  constructor(
    readonly address: string,
    credentials: Credentials,
  ) {
    const isSecure = address.startsWith("https:");
    this.agent = isSecure
      ? new HttpsAgent({ keepAlive: true, secureContext: credentials.secureContext })
      : new HttpAgent({ keepAlive: true });
    this.sendRequest = isSecure ? requestHttps : requestHttp;
    this.adminToken = credentials.readAdminToken();
  }

  /** Returns the HTTP status, or 0 without a response. */
  async post(path: string, body: object): Promise<number> {
    return (await this.callRoute("POST", path, JSON.stringify(body))).statusCode;
  }

  async getStatus(): Promise<NodeStatus | null> {
    const { statusCode, content } = await this.callRoute("GET", "/api/status");
    if (statusCode !== 200) return null;
    const { world, sessionCount, removable } = JSON.parse(content);
    const { node, ready, load, maxNeighbourSkewMicros, shards, counters } = world;
    const { splits = 0, merges = 0, tickOverruns = 0, stateDivergences = 0 } = counters;
    this.isNode = node.capacity > 0;
    return {
      nodeId: node.nodeId,
      capacity: node.capacity,
      ready,
      load,
      sessionCount,
      removable,
      maxNeighbourSkewMicros,
      shards: (shards as NodeStatus["shards"]).map(({ shardId, avatarCount, healthyNodeIds }) => ({
        shardId,
        avatarCount,
        healthyNodeIds,
      })),
      counters: { splits, merges, tickOverruns, stateDivergences },
    };
  }

  async recordStatus(recorder: Recorder): Promise<void> {
    const status = await this.getStatus();
    if (status) recorder.writeNote({ type: "status", status });
  }

  /** Sends no `Authorization` header if `token` is null. */
  callRoute(
    method: string,
    path: string,
    body?: string,
    token: string | null = this.adminToken,
  ): Promise<{ statusCode: number; content: string }> {
    const headers = {
      "content-type": "application/json",
      ...(token === null ? {} : { authorization: `Bearer ${token}` }),
    };
    const options = { method, headers, agent: this.agent, signal: AbortSignal.timeout(REQUEST_TIMEOUT_MS) };
    return new Promise((resolve) => {
      const fail = () => resolve({ statusCode: 0, content: "" });
      this.sendRequest(new URL(path, this.address), options, (response) =>
        text(response).then((content) => resolve({ statusCode: response.statusCode!, content }), fail),
      )
        .on("error", fail)
        .end(body);
    });
  }
}
