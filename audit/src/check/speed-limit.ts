/** The speed limit of docs/protocol.md. Costs are in centimetres. */
import type { Interval, SentInput } from "./history";

const MAX_STEP = 125;
const MIN_INPUT_COST = 10;
const MAX_BUDGET = 200 * MAX_STEP;
const BUDGET_PER_MS = (21 * MAX_STEP) / 1000;

/** Returns when the speed limit has let all due inputs be applied, if they are sent from the end of `absence` on. */
export function computeCatchUpMs(inputs: readonly SentInput[], absence: Interval): number {
  let deficit = -MAX_BUDGET;
  let appliedMs = absence.endMs;
  for (const { dx, dy, dz, action, dueMs, acknowledgedMs } of inputs) {
    if (acknowledgedMs < absence.startMs) continue;
    if (dueMs > appliedMs) break;
    deficit += action ? MAX_STEP : Math.max(MIN_INPUT_COST, Math.hypot(dx, dy, dz));
    appliedMs = absence.endMs + Math.max(0, deficit) / BUDGET_PER_MS;
  }
  return appliedMs;
}
