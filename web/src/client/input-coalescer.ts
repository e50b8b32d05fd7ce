import type { Input } from "./game.js";
import { TICK_MS } from "./limits.js";
import type { ClientMessage } from "./messages.js";

/** A second report within this time shows that the first was no single stall. Coalescing lasts as long after the last. */
const LATE_DURATION_MS = 1_000;
const MAX_INPUT_COUNT = 3;
const MAX_DELAY_MS = (MAX_INPUT_COUNT - 0.5) * TICK_MS;

/** Sends three inputs in one message while the gateway stays late, which leaves it time for the frames. */
export class InputCoalescer {
  private reportEndMs = -Infinity;
  private coalescingEndMs = -Infinity;
  private dueMs = Infinity;
  private firstSequence = 0;
  private inputs: Input[] = [];

  onGatewayLate(nowMs: number): void {
    if (nowMs < this.reportEndMs) this.coalescingEndMs = nowMs + LATE_DURATION_MS;
    this.reportEndMs = nowMs + LATE_DURATION_MS;
  }

  /** A report on a new connection can be about another gateway, or about the same stall, so it is a first one. */
  onConnectionChange(): void {
    this.reportEndMs = -Infinity;
  }

  addInput(sequence: number, input: Input, nowMs: number): void {
    if (this.inputs.push({ ...input }) === 1) this.firstSequence = sequence;
    const held = !input.action && nowMs < this.coalescingEndMs && this.inputs.length < MAX_INPUT_COUNT;
    this.dueMs = Math.min(this.dueMs, held ? nowMs + MAX_DELAY_MS : nowMs);
  }

  /** Returns the message of the held inputs, if it is due. */
  takeMessage(nowMs: number): ClientMessage | undefined {
    if (nowMs < this.dueMs) return undefined;
    const { firstSequence, inputs } = this;
    this.inputs = [];
    this.dueMs = Infinity;
    return { type: "Inputs", firstSequence, inputs };
  }
}
