import { type Action, type ActionStatus, type Input, type ThrongClient, TICK_MS } from "../client/index.js";
import { getElement } from "../common/dom.js";
import { appendLog } from "./message-log.js";
import { ACTION_NAMES, STATUS_TEXTS } from "./player-text.js";
import { TeleportQueue } from "./teleport-queue.js";
import { type Steering, TouchStick } from "./touch-stick.js";

const WALK_STEP = 20;
const RUN_STEP = 75;
const DANCE_STEP = 3;
const DANCE_TURN = 5;
/** A background tab's timers fire once a second; a longer suspension is not made up for. */
const MAX_CATCH_UP_MS = 1_000;
/** The inputs of 3 s. A failover takes at most 2 s. */
const OFFLINE_INPUT_COUNT = 60;
const OFFLINE_INPUT_INTERVAL_MS = 1_000;

/** Turns the keyboard, the stick and actions into 20 inputs a second. */
export class Player {
  dancing = false;
  private heading = 64;
  private nextInputMs = performance.now();
  private sentSequence = 0;
  private readonly stick = new TouchStick(getElement("stick"));
  private readonly teleportQueue: TeleportQueue;
  private readonly pressedKeys = new Set<string>();
  private readonly waitingActions = new Map<number, { action: Action; resolve: (status: ActionStatus) => void }>();

  constructor(
    private readonly client: ThrongClient,
    private readonly getCameraYaw: () => number,
  ) {
    this.teleportQueue = new TeleportQueue(client, (action) => this.sendAction(action));
    addEventListener("keydown", (event) => {
      if (!(event.target instanceof HTMLInputElement)) this.pressedKeys.add(event.code);
    });
    addEventListener("keyup", (event) => this.pressedKeys.delete(event.code));
    addEventListener("blur", () => this.pressedKeys.clear());
    const timer = setInterval(() => this.sendDueInputs(), TICK_MS / 2);
    client.addListener({
      onActionResult: (sequence, status) => {
        if (status === "PENDING") return;
        this.waitingActions.get(sequence)?.resolve(status);
        this.waitingActions.delete(sequence);
      },
      onClosed: () => clearInterval(timer),
    });
  }

  /** Returns whether the inputs go unacknowledged. The avatar then stands still, so that it replays no walk later. */
  isOffline(): boolean {
    return this.sentSequence - this.client.getState()!.lastInputSequence >= OFFLINE_INPUT_COUNT;
  }

  /** Returns the actions without a final status, oldest first. */
  listWaitingActions(): Action[] {
    return [...this.waitingActions.values()].map(({ action }) => action);
  }

  /**
   * Sends the action at once, in place of the next input, and logs any outcome but success. It resolves to whether the
   * action succeeded, and never resolves if the session ends first, since the outcome is then unknown.
   */
  async performAction(action: Action): Promise<boolean> {
    const status = await this.sendAction(action);
    if (action.type === "Teleport" && status !== "BUSY")
      this.teleportQueue.setTeleport(status === "REFUSED" ? action : undefined);
    if (status !== "OK") appendLog("warning", `${ACTION_NAMES[action.type]}: ${STATUS_TEXTS[status]}`);
    return status === "OK";
  }

  private sendAction(action: Action): Promise<ActionStatus> {
    if (!this.client.canSendAction()) return Promise.resolve("BUSY");
    this.sendInput({ ...this.createStep(), action });
    return new Promise((resolve) => this.waitingActions.set(this.sentSequence, { action, resolve }));
  }

  private sendDueInputs(): void {
    const nowMs = performance.now();
    if (this.isOffline()) {
      if (nowMs - this.nextInputMs < OFFLINE_INPUT_INTERVAL_MS) return;
      this.nextInputMs = nowMs;
    }
    this.nextInputMs = Math.max(this.nextInputMs, nowMs - MAX_CATCH_UP_MS);
    while (this.nextInputMs <= nowMs && this.client.canSendInput()) this.sendInput(this.createStep());
  }

  private sendInput(input: Input): void {
    this.sentSequence = this.client.sendInput(input);
    this.nextInputMs += TICK_MS;
  }

  private readSteering(): Steering {
    const readKey = (...codes: string[]) => Number(codes.some((code) => this.pressedKeys.has(code)));
    const forward = readKey("KeyW", "ArrowUp") - readKey("KeyS", "ArrowDown");
    const left = readKey("KeyA", "ArrowLeft") - readKey("KeyD", "ArrowRight");
    return forward || left ? { forward, left, running: readKey("ShiftLeft", "ShiftRight") === 1 } : this.stick.steering;
  }

  private createStep(): Input {
    if (this.isOffline()) return { dx: 0, dy: 0, dz: 0, heading: this.heading };
    const { forward, left, running } = this.readSteering();
    let length = 0;
    if (forward !== 0 || left !== 0) {
      this.heading = Math.round(((this.getCameraYaw() + Math.atan2(left, forward)) / Math.PI) * 128) & 255;
      length = running ? RUN_STEP : WALK_STEP;
    } else if (this.dancing) {
      this.heading = (this.heading + DANCE_TURN) & 255;
      length = DANCE_STEP;
    }
    const angle = (this.heading / 128) * Math.PI;
    return {
      dx: Math.round(length * Math.cos(angle)),
      dy: Math.round(length * Math.sin(angle)),
      dz: 0,
      heading: this.heading,
    };
  }
}
