/** Decides when deadlines apply, after the "Faults" table of docs/guarantees.md. */
import type { Fault } from "../record/notes";
import { countLeading, type History, type Interval } from "./history";

export const RECOVERY_MS = 2000;
const RESTART_GRACE_MS = 10_000;
const OUTAGE_GRACE_MS = 20_000;

class IntervalSet {
  private readonly intervals: Interval[] = [];

  constructor(intervals: Interval[]) {
    for (const { startMs, endMs } of intervals.toSorted((a, b) => a.startMs - b.startMs)) {
      const last = this.intervals.at(-1);
      if (last && startMs <= last.endMs) last.endMs = Math.max(last.endMs, endMs);
      else this.intervals.push({ startMs, endMs });
    }
  }

  getOverlapMs(startMs: number, endMs: number): number {
    const firstIndex = countLeading(this.intervals, (interval) => interval.endMs < startMs);
    const endIndex = countLeading(this.intervals, (interval) => interval.startMs <= endMs);
    return this.intervals
      .slice(firstIndex, endIndex)
      .reduce((sum, interval) => sum + Math.min(endMs, interval.endMs) - Math.max(startMs, interval.startMs), 0);
  }

  overlaps(startMs: number, endMs: number): boolean {
    return this.intervals[countLeading(this.intervals, (interval) => interval.endMs < startMs)]?.startMs <= endMs;
  }
}

export class FaultTimeline {
  /** Faults that take a node away. Drains, orderly restarts and clock skew excuse nothing. */
  readonly failures: Fault[];
  private readonly stalls: IntervalSet;
  private readonly suspensions: IntervalSet;
  private readonly failovers: IntervalSet;
  private readonly downtimes: IntervalSet;
  private readonly drains: IntervalSet;

  constructor(history: History, externalFaults: Fault[], uncertaintyMs: number) {
    const faults = [...history.getNotes("fault").map(({ fault }) => fault), ...externalFaults].map((fault) => ({
      ...fault,
      startMs: fault.startMs - uncertaintyMs,
      endMs: fault.endMs + uncertaintyMs,
    }));
    this.failures = faults
      .filter(({ action }) => !["clockSkew", "drain", "restart"].includes(action))
      .sort((a, b) => a.startMs - b.startMs);
    const downtimes = this.failures.map((fault) => ({ ...fault, endMs: getRejoinMs(fault) }));
    const outages = downtimes.flatMap(({ startMs }) => {
      const concurrent = downtimes.filter((other) => other.startMs <= startMs && startMs <= other.endMs);
      const lastEndMs = Math.max(
        ...this.failures.filter((fault) => fault.startMs <= startMs).map(({ endMs }) => endMs),
      );
      return new Set(concurrent.flatMap<string | number>(({ nodeIds, failureDomains }) => failureDomains ?? nodeIds))
        .size > 2
        ? [{ startMs: startMs - 100, endMs: lastEndMs + OUTAGE_GRACE_MS }]
        : [];
    });
    const warmup = { startMs: -Infinity, endMs: history.getNotes("run")[0]?.warmupMs ?? 0 };
    this.stalls = new IntervalSet(
      history.getNotes("stall").map(({ timeMs, durationMs }) => ({ startMs: timeMs - durationMs, endMs: timeMs })),
    );
    this.suspensions = new IntervalSet([warmup, ...outages]);
    this.failovers = new IntervalSet(
      this.failures.map(({ startMs }) => ({ startMs, endMs: startMs + 2 * uncertaintyMs + RECOVERY_MS })),
    );
    this.downtimes = new IntervalSet(downtimes);
    this.drains = new IntervalSet(faults.filter(({ action }) => action === "drain" || action === "restart"));
  }

  /** True if the audit process itself was blocked during the interval. */
  isStalled(startMs: number, endMs: number): boolean {
    return this.stalls.overlaps(startMs, endMs);
  }

  getStalledMs(startMs: number, endMs: number): number {
    return this.stalls.getOverlapMs(startMs, endMs);
  }

  /** True outside the warm-up and outages. */
  isInService(startMs: number, endMs: number): boolean {
    return !this.suspensions.overlaps(startMs, endMs);
  }

  /** True while some node is drained or in an orderly restart. */
  isDraining(timeMs: number): boolean {
    return this.drains.overlaps(timeMs, timeMs);
  }

  isFailingOver(startMs: number, endMs: number): boolean {
    return this.failovers.overlaps(startMs, endMs);
  }

  /** True if every deadline applies during the interval. */
  isSteady(startMs: number, endMs: number): boolean {
    return this.isInService(startMs, endMs) && !this.isFailingOver(startMs, endMs) && !this.isStalled(startMs, endMs);
  }

  isFaultFree(startMs: number, endMs: number): boolean {
    return this.isSteady(startMs, endMs) && !this.downtimes.overlaps(startMs, endMs);
  }

  findFailure(nodeIds: number[], startMs: number, endMs: number): Fault | undefined {
    return this.failures.findLast(
      (fault) =>
        fault.startMs <= endMs &&
        startMs <= fault.endMs + RECOVERY_MS &&
        fault.nodeIds.some((id) => nodeIds.includes(id)),
    );
  }
}

function getRejoinMs({ action, endMs }: Fault): number {
  return endMs + (action === "pause" || action.startsWith("partition") ? RECOVERY_MS : RESTART_GRACE_MS);
}
