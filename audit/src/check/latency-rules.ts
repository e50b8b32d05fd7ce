/** The latency goal: from an input being due until a first-tier observer has the version that includes it. */
import type { Context } from "./context";
import type { DisplayedEntity, DisplayedView } from "./displayed-view";
import { findHit } from "./failure-hits";
import { isAbsent } from "./history";

const GOAL_MS = 100;
const WINDOW_SECONDS = 10;
const MAX_LATENCY_MS = 3000;
/** One update in this many is a sample, chosen by version and session only. */
const SAMPLE_STRIDE = 16;

export class LatencyRules {
  /** By second, the count of samples for each latency in milliseconds. */
  private readonly histograms: Uint32Array[] = [];

  constructor(private readonly context: Context) {}

  addSample(
    timeMs: number,
    { session }: DisplayedView,
    { entity, sinceMs }: DisplayedEntity,
    versionNumber: number,
  ): void {
    if ((versionNumber + session.index) % SAMPLE_STRIDE !== 0) return;
    const { id, lastInputSequence } = entity.versions[versionNumber]!;
    const previousSequence = entity.versions[versionNumber - 1]?.lastInputSequence;
    if (previousSequence === undefined || lastInputSequence === undefined) return;
    for (let sequence = previousSequence + 1; sequence <= lastInputSequence; sequence++) {
      const input = this.context.logs.get(id)?.inputs.get(sequence);
      if (!input || input.dueMs < sinceMs) continue;
      const { faults } = this.context;
      if (!faults.isInService(input.dueMs, timeMs) || faults.isStalled(input.dueMs, timeMs)) continue;
      if ([session, input.session].some((party) => findHit(this.context, party, input.dueMs, timeMs))) continue;
      if (isAbsent(session, input.dueMs, timeMs) || isAbsent(input.session, input.dueMs, timeMs)) continue;
      const histogram = (this.histograms[Math.floor(input.dueMs / 1000)] ??= new Uint32Array(MAX_LATENCY_MS + 1));
      histogram[Math.min(MAX_LATENCY_MS, Math.ceil(timeMs - input.dueMs))]++;
    }
  }

  checkWindows(): void {
    const { findings, roundTripMs } = this.context;
    let worst = { second: 0, p99Ms: 0 };
    for (let second = 0; second < Math.max(1, this.histograms.length - WINDOW_SECONDS + 1); second++) {
      const p99Ms = getP99(this.histograms.slice(second, second + WINDOW_SECONDS));
      if (p99Ms > worst.p99Ms) worst = { second, p99Ms };
    }
    findings.recordMaximum("latencyP99Ms", getP99(this.histograms));
    findings.recordMaximum("worstWindowP99Ms", worst.p99Ms);
    if (worst.p99Ms > GOAL_MS + roundTripMs)
      findings.reportDeadline(
        "latency",
        "latency-goal",
        worst.second * 1000,
        `p99=${worst.p99Ms} ms in the next ${WINDOW_SECONDS} s`,
      );
  }
}

function getP99(histograms: Uint32Array[]): number {
  const merged = new Float64Array(MAX_LATENCY_MS + 1);
  histograms.forEach((histogram) => histogram.forEach((count, latencyMs) => (merged[latencyMs] += count)));
  let remaining = 0.99 * merged.reduce((sum, count) => sum + count, 0);
  return merged.findIndex((count) => (remaining -= count) <= 0);
}
