import { type Action, type ActionStatus, type Input, type ThrongClient, TICK_MS } from "../client/index.js";

const WALK_STEP = 20;
const RUN_STEP = 75;
const DANCE_STEP = 3;
const DANCE_TURN = 5;
/** A background tab's timers fire once a second; a longer suspension is not made up for. */
const MAX_CATCH_UP_MS = 1_000;

/** Turns the keyboard and queued actions into 20 inputs a second. */
export class Player {
  dancing = false;
  private heading = 64;
  private nextInputMs = performance.now();
  private readonly pressedKeys = new Set<string>();
  private readonly resolvers = new Map<number, (status: ActionStatus) => void>();

  constructor(
    private readonly client: ThrongClient,
    private readonly getCameraYaw: () => number,
  ) {
    addEventListener("keydown", (event) => {
      if (!(event.target instanceof HTMLInputElement)) this.pressedKeys.add(event.code);
    });
    addEventListener("keyup", (event) => this.pressedKeys.delete(event.code));
    addEventListener("blur", () => this.pressedKeys.clear());
    let timer: ReturnType<typeof setInterval> | undefined;
    client.addListener({
      onLoggedIn: () => {
        this.nextInputMs = performance.now();
        timer = setInterval(() => this.sendDueInputs(), TICK_MS / 2);
      },
      onActionResult: (sequence, status) => {
        if (status === "PENDING") return;
        this.resolvers.get(sequence)?.(status);
        this.resolvers.delete(sequence);
      },
      onClosed: () => clearInterval(timer),
    });
  }

  /** Sends the action at once, in place of the next input, and resolves to its final status. */
  async performAction(action: Action): Promise<ActionStatus> {
    const sequence = this.client.sendInput({ ...this.createStep(), action });
    this.nextInputMs += TICK_MS;
    return new Promise((resolve) => this.resolvers.set(sequence, resolve));
  }

  private sendDueInputs(): void {
    const nowMs = performance.now();
    this.nextInputMs = Math.max(this.nextInputMs, nowMs - MAX_CATCH_UP_MS);
    for (; this.nextInputMs <= nowMs && this.client.canSendInput(); this.nextInputMs += TICK_MS) {
      this.client.sendInput(this.createStep());
    }
  }

  private createStep(): Input {
    const readKey = (...codes: string[]) => Number(codes.some((code) => this.pressedKeys.has(code)));
    const forward = readKey("KeyW", "ArrowUp") - readKey("KeyS", "ArrowDown");
    const left = readKey("KeyA", "ArrowLeft") - readKey("KeyD", "ArrowRight");
    let length = 0;
    if (forward !== 0 || left !== 0) {
      this.heading = Math.round(((this.getCameraYaw() + Math.atan2(left, forward)) / Math.PI) * 128) & 255;
      length = readKey("ShiftLeft", "ShiftRight") ? RUN_STEP : WALK_STEP;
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
