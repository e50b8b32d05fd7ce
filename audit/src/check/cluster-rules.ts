/** What only the servers can report (P7, P8), the probes' results, and the health of the run itself. */
import { isDeepStrictEqual } from "node:util";
import { CloseCode } from "../protocol/messages";
import type { NodeStatus } from "../record/notes";
import type { Context } from "./context";

const MAX_SKEW_MICROS = 5000;
/** A status reports the maximum skew of this much time. */
const REPORT_MEMORY_MS = 5000;
const MAX_STALLED_FRACTION = 0.1;
/** Results of a probe that a fault can cause. 0 is a connection that stayed open. */
const INCONCLUSIVE_CODES: number[] = [0, CloseCode.CONNECTION_LOST, CloseCode.UNAVAILABLE];

export function checkCluster(context: Context): void {
  const { history, faults, findings } = context;
  for (const { timeMs, detail } of history.getNotes("clusterFailure"))
    findings.reportSafety("P2", "cluster-failure", timeMs, detail);
  for (const { timeMs, name, expectedCode, actualCode } of history.getNotes("probe")) {
    if (actualCode === CloseCode.UNAVAILABLE && faults.isDraining(timeMs)) continue;
    if (actualCode === expectedCode) findings.addEvidence("probes");
    else if (!INCONCLUSIVE_CODES.includes(actualCode) || faults.isFaultFree(timeMs - 10_000, timeMs)) {
      findings.reportSafety(
        "protocol",
        "wrong-close-code",
        timeMs,
        `${name}: expectedCode=${expectedCode} actualCode=${actualCode}`,
      );
    }
  }
  for (const { timeMs, name, expected, actual } of history.getNotes("access")) {
    if (actual === expected) findings.addEvidence("accessDecisions");
    else
      findings.reportSafety(
        "protocol",
        "wrong-access-decision",
        timeMs,
        `${name}: expected=${expected} actual=${actual}`,
      );
  }
  checkExpectations(context);
  checkStatuses(context);
  for (const entity of history.entities.values()) {
    findings.addEvidence(
      "handoffs",
      entity.timeline.slice(1).filter(({ regionId }, index) => regionId !== entity.timeline[index].regionId).length,
    );
  }
  const stalledMs = Math.round(history.getNotes("stall").reduce((sum, { durationMs }) => sum + durationMs, 0));
  findings.addEvidence("stalledMs", stalledMs);
  findings.addEvidence("durationMs", Math.round(history.durationMs));
  findings.addEvidence("failedNodes", faults.failures.flatMap(({ nodeIds }) => nodeIds).length);
  if (stalledMs > MAX_STALLED_FRACTION * history.durationMs)
    findings.voidReasons.push(`the audit process was blocked for ${stalledMs} ms`);
  if (history.getNotes("end").length === 0) findings.voidReasons.push("the record is truncated");
}

function checkExpectations({ history, faults, findings }: Context): void {
  for (const { trial, subject, avatarIds, expected, actual, sinceMs, timeMs } of history.getNotes("expectation")) {
    const detail = `trial=${trial} avatars=${avatarIds.slice(0, 4)}: ${subject}: expected=${JSON.stringify(expected)} actual=${JSON.stringify(actual)}`;
    if (isDeepStrictEqual(expected, actual))
      findings.addEvidence(subject === "completion" ? `trial.${trial}` : "trialAnswers");
    else if (sinceMs === undefined || !faults.hasOutage(sinceMs, timeMs))
      findings.reportSafety("protocol", "wrong-trial-answer", timeMs, detail);
  }
  for (const { trial, subject, startMs, endMs, limitMs } of history.getNotes("trialWait")) {
    const waitMs = Math.round(endMs - startMs - faults.getFailoverOrStalledMs(startMs, endMs));
    if (waitMs > limitMs && faults.isInService(startMs, endMs)) {
      const detail = `trial=${trial}: ${subject}: waitMs=${waitMs} exceeds limitMs=${limitMs}`;
      findings.reportDeadline("protocol", "late-trial-answer", startMs, detail);
    }
  }
}

function checkStatuses({ history, faults, findings }: Context): void {
  const previous = new Map<number, { status: NodeStatus; timeMs: number }>();
  for (const sample of history.getNotes("status")) {
    const {
      status: { nodeId, counters, maxNeighbourSkewMicros },
      timeMs,
    } = sample;
    const before = previous.get(nodeId) ?? sample;
    previous.set(nodeId, sample);
    const getIncrease = (name: keyof NodeStatus["counters"]) =>
      Math.max(0, counters[name] - before.status.counters[name]);
    findings.addEvidence("splits", getIncrease("splits"));
    findings.addEvidence("merges", getIncrease("merges"));
    if (counters.stateDivergences > 0) findings.reportSafety("P1", "replicas-diverged", timeMs, `node=${nodeId}`);
    if (
      !faults.isSteady(before.timeMs - 1000, timeMs) ||
      faults.isUnavailable(nodeId, before.timeMs - REPORT_MEMORY_MS, timeMs)
    )
      continue;
    if (getIncrease("tickOverruns") > 0)
      findings.reportDeadline(
        "P7",
        "tick-overrun",
        timeMs,
        `node=${nodeId} overran ${getIncrease("tickOverruns")} ticks`,
      );
    if (Math.abs(maxNeighbourSkewMicros) > MAX_SKEW_MICROS)
      findings.reportDeadline("P8", "neighbour-skew", timeMs, `node=${nodeId} skewMicros=${maxNeighbourSkewMicros}`);
  }
}
