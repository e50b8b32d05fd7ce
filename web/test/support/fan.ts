import { setMaxListeners } from "node:events";
import type { TestContext } from "node:test";
import { WebSocket } from "ws";
import {
  type Action,
  type ActionStatus,
  type CloseReason,
  type Cue,
  type EntityView,
  login,
  type Position,
  type ThrongClient,
} from "../../src/client/index.js";
import type { AdminApi } from "../../src/common/cluster-api.js";
import { waitUntil } from "./wait.js";

const INPUT_INTERVAL_MS = 4_000;

/** A client that stands still and sends few inputs, so that one process can run hundreds. */
export class Fan {
  closeReason: CloseReason | undefined;
  /** The position of each of the own avatar's versions. */
  readonly positions: Position[] = [];
  readonly cueStarts: { cue: Cue; scheduledMs: number; actualMs: number; errorMs: number }[] = [];
  private readonly results = new Map<number, ActionStatus>();

  private constructor(
    readonly client: ThrongClient,
    readonly avatarId: number,
  ) {
    client.addListener({
      onLoggedIn: ({ position }) => this.positions.push(position),
      onAcknowledged: ({ x, y, z }) => this.positions.push({ x, y, z }),
      onActionResult: (sequence, status) => status !== "PENDING" && this.results.set(sequence, status),
      onCue: (cue) => {
        // The process can lose its CPU between the two clocks. The better of two readings excludes that.
        const readOffset = () => client.findClusterTime()!.timeMs - performance.now();
        const offsetMs = Math.max(readOffset(), readOffset());
        const { errorMs } = client.findClusterTime()!;
        const actualMs = performance.now();
        this.cueStarts.push({ cue, scheduledMs: cue.startTimeMs - offsetMs, actualMs, errorMs });
      },
      onClosed: (reason) => (this.closeReason = reason),
    });
  }

  /** Returns once the avatar is in the world or banned. A login that is refused while the field splits is repeated. */
  static async start(
    context: TestContext,
    api: AdminApi,
    avatarId: number,
    roles: string[],
    spawn: Position,
  ): Promise<Fan> {
    const { token, gatewayAddresses } = await api.createLoginToken(avatarId, roles);
    return waitUntil(`avatarId=${avatarId} is admitted`, async () => {
      const client = login({
        gatewayAddresses,
        spawn,
        getToken: () => token,
        createSocket: (address) => new WebSocket(address),
      });
      const fan = new Fan(client, avatarId);
      const timer = setInterval(
        () => client.canSendInput() && client.sendInput({ dx: 0, dy: 0, dz: 0, heading: 0 }),
        INPUT_INTERVAL_MS,
      );
      setMaxListeners(0, context.signal);
      context.signal.addEventListener("abort", () => {
        clearInterval(timer);
        client.close();
      });
      await waitUntil(`the login of avatarId=${avatarId} ends`, () => fan.closeReason ?? client.findEntity(avatarId));
      return fan.closeReason !== "REFUSED" && fan;
    });
  }

  getEntity(): EntityView {
    return this.client.findEntity(this.avatarId)!;
  }

  listItemIds(): readonly number[] {
    return this.client.getState()!.itemIds;
  }

  /** Sends `action` with a step of `dy`. */
  performAction(action: Action, dy = 0): Promise<ActionStatus> {
    const sequence = this.client.sendInput({ dx: 0, dy, dz: 0, heading: 0, action });
    return waitUntil(`${action.type} of avatarId=${this.avatarId} has a result`, () => this.results.get(sequence));
  }
}
