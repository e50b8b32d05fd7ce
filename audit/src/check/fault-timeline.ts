/** Decides when deadlines apply, after "Exemptions" in loadtest/README.md. */
import type { Fault, FaultAction } from "../record/notes";
import { countLeading, type History, type Interval } from "./history";

export const RECOVERY_MS = 2000;
export const ZONE_RECOVERY_MS = 5000;
const SLOW_RECOVERY_MS = 5000;
const SETTLING_MS = 10_000;
const TOLERATED_FAILURE_COUNT = 2;
const SLOW_ACTIONS: FaultAction[] = ["slowCpu", "slowNetwork"];
const KILL_ACTIONS: FaultAction[] = ["kill", "wipe", "rollback", "powerCut"];

class IntervalSet {
  readonly intervals: Interval[] = [];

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
  /** Faults that take a server or a link away, or slow a server. Drains, orderly restarts and clock skew excuse nothing. */
  readonly failures: Fault[];
  private readonly gatewayIds: Set<number>;
  private readonly stalls: IntervalSet;
  private readonly outages: IntervalSet;
  private readonly suspensions: IntervalSet;
  private readonly failovers: IntervalSet;
  private readonly downtimes: IntervalSet;
  private readonly drains: IntervalSet;

  constructor(
    history: History,
    externalFaults: Fault[],
    readonly uncertaintyMs: number,
  ) {
    const faults = [...history.getNotes("fault").map(({ fault }) => fault), ...externalFaults].map((fault) => ({
      ...fault,
      startMs: fault.startMs - uncertaintyMs,
      endMs: fault.endMs + uncertaintyMs,
    }));
    this.failures = faults
      .filter(({ action }) => !["clockSkew", "drain", "restart"].includes(action))
      .sort((a, b) => a.startMs - b.startMs);
    const downtimes = this.failures.map((fault) => ({ ...fault, endMs: getRejoinMs(fault) }));
    this.gatewayIds = new Set(
      history.getNotes("status").flatMap(({ status }) => (status.capacity === 0 ? [status.nodeId] : [])),
    );
    const stops = this.failures.filter((fault) => isStopOrPartition(fault) && this.getFailedNodeIds(fault).length > 0);
    const outages = stops
      .filter(({ startMs }) => this.exceedsTolerance(stops, startMs))
      .map(({ startMs }) => {
        const gatewayStops = this.failures.filter(
          (fault) => isStopOrPartition(fault) && !stops.includes(fault) && fault.startMs <= startMs + RECOVERY_MS,
        );
        // Clients cannot return before the dedicated gateways that failed with the nodes do.
        const endTimes = [startMs, ...[...stops, ...gatewayStops].map(({ endMs }) => endMs)].filter(
          (timeMs) =>
            timeMs >= startMs &&
            !this.exceedsTolerance(stops, timeMs) &&
            gatewayStops.flatMap(({ nodeIds, endMs }) => (timeMs < endMs ? nodeIds : [])).length <=
              TOLERATED_FAILURE_COUNT,
        );
        return { startMs: startMs - 100, endMs: Math.min(...endTimes) + SETTLING_MS };
      });
    const warmup = { startMs: -Infinity, endMs: history.getNotes("run")[0]?.warmupMs ?? 0 };
    this.stalls = new IntervalSet(
      history.getNotes("stall").map(({ timeMs, durationMs }) => ({ startMs: timeMs - durationMs, endMs: timeMs })),
    );
    this.outages = new IntervalSet(outages);
    this.suspensions = new IntervalSet([warmup, ...outages]);
    this.failovers = new IntervalSet(
      this.failures.map((fault) => ({ startMs: fault.startMs, endMs: getFailoverEndMs(fault, uncertaintyMs) })),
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

  getFailoverOrStalledMs(startMs: number, endMs: number): number {
    return new IntervalSet([...this.failovers.intervals, ...this.stalls.intervals]).getOverlapMs(startMs, endMs);
  }

  hasOutage(startMs: number, endMs: number): boolean {
    return this.outages.overlaps(startMs, endMs);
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

  /** True if the server was failed, or catching up, at some time in the interval. */
  isUnavailable(serverId: number, startMs: number, endMs: number): boolean {
    return this.failures.some(
      (fault) =>
        fault.nodeIds.includes(serverId) &&
        fault.startMs <= endMs &&
        startMs <= (fault.action === "cutLink" ? getFailoverEndMs(fault, this.uncertaintyMs) : getRejoinMs(fault)),
    );
  }

  /** Leaves out dedicated gateways, and a node that is cut only from those. */
  getFailedNodeIds({ action, nodeIds }: Fault): number[] {
    const failedIds = nodeIds.filter((id) => !this.gatewayIds.has(id));
    return action === "cutLink" && failedIds.length < 2 ? [] : failedIds;
  }

  private exceedsTolerance(faults: Fault[], timeMs: number): boolean {
    const failedUnits = faults
      .filter((fault) => isStopOrPartition(fault) && fault.startMs <= timeMs && timeMs < fault.endMs)
      .flatMap<string | number>((fault) => {
        const nodeIds = this.getFailedNodeIds(fault);
        return nodeIds.length > 0 ? (fault.zone ?? fault.failureDomains ?? nodeIds) : [];
      });
    return new Set(failedUnits).size > TOLERATED_FAILURE_COUNT;
  }
}

export function getFailoverEndMs({ action, zone, startMs }: Fault, uncertaintyMs: number): number {
  const recoveryMs = zone ? ZONE_RECOVERY_MS : SLOW_ACTIONS.includes(action) ? SLOW_RECOVERY_MS : RECOVERY_MS;
  return startMs + 2 * uncertaintyMs + recoveryMs;
}

function isStopOrPartition({ action }: Fault): boolean {
  return action !== "cutLink" && !SLOW_ACTIONS.includes(action);
}

function getRejoinMs({ action, endMs }: Fault): number {
  return endMs + (KILL_ACTIONS.includes(action) ? SETTLING_MS : RECOVERY_MS);
}
