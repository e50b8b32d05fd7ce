import { setMaxListeners } from "node:events";
import type { TestContext } from "node:test";
import { WebSocket } from "ws";
import {
  type Action,
  type ActionStatus,
  type EntityView,
  login,
  type Position,
  type ThrongClient,
  TICK_MS,
} from "../../src/client/index.js";
import type { AdminApi } from "../../src/common/cluster-api.js";
import { waitUntil } from "./wait.js";

/** A Node.js client that turns on the spot, until its test ends. */
export class Bot {
  closeDetail: string | undefined;
  gatewayId: number | undefined;
  private readonly results = new Map<number, ActionStatus>();

  private constructor(
    readonly client: ThrongClient,
    readonly avatarId: number,
  ) {
    client.addListener({
      onGatewayChange: (gatewayId) => (this.gatewayId = gatewayId),
      onActionResult: (sequence, status) => status !== "PENDING" && this.results.set(sequence, status),
      onClosed: (reason, detail) => (this.closeDetail = `${reason}: ${detail}`),
    });
  }

  static async start(
    context: TestContext,
    api: AdminApi,
    avatarId: number,
    spawn: Position,
    addresses?: string[],
  ): Promise<Bot> {
    const { token, gatewayAddresses } = await api.createLoginToken(avatarId);
    const client = login({
      gatewayAddresses: addresses ?? gatewayAddresses,
      spawn,
      getToken: () => token,
      createSocket: (address) => new WebSocket(address),
    });
    const bot = new Bot(client, avatarId);
    let heading = avatarId;
    const timer = setInterval(() => {
      if (client.canSendInput()) client.sendInput({ dx: 0, dy: 0, dz: 0, heading: (heading += 5) % 256 });
    }, TICK_MS);
    setMaxListeners(0, context.signal);
    context.signal.addEventListener("abort", () => {
      clearInterval(timer);
      client.close();
    });
    await bot.waitForEntity(avatarId);
    return bot;
  }

  waitForEntity(entityId: number): Promise<EntityView> {
    return this.waitWhileOpen(`entityId=${entityId} is visible`, () => this.client.findEntity(entityId));
  }

  performAction(action: Action): Promise<ActionStatus> {
    const sequence = this.client.sendInput({ dx: 0, dy: 0, dz: 0, heading: 0, action });
    return this.waitWhileOpen(`${action.type} has a result`, () => this.results.get(sequence));
  }

  private waitWhileOpen<T>(description: string, findValue: () => T) {
    return waitUntil(`${description} for avatarId=${this.avatarId}`, () => {
      const value = findValue();
      if (!value && this.closeDetail)
        throw new Error(`session of avatarId=${this.avatarId} has ended: ${this.closeDetail}`);
      return value;
    });
  }
}
