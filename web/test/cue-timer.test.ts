import assert from "node:assert/strict";
import { test } from "node:test";
import { type Cue, CueTimer } from "../src/client/cue-timer.js";

const CLUSTER_LEAD_MS = 50_000;
const CUE: Cue = {
  id: 1,
  name: "fireworks",
  text: "",
  minX: 0,
  minY: 0,
  maxX: 1,
  maxY: 1,
  issueTimeMs: 50_000,
  startTimeMs: 53_000,
  endTimeMs: 54_000,
};

/** Polls each millisecond. The reply to request number N takes `downlinksMs[N]`, or the last of them, after an uplink of 20 ms. */
function runTimer(firstMs: number, downlinksMs: number[], changesByTimeMs: Record<number, Cue[]>) {
  const starts: { nowMs: number; lateMs: number }[] = [];
  const requestTimesByArrivalMs = new Map<number, number>();
  let nowMs = firstMs;
  const timer = new CueTimer(
    () =>
      requestTimesByArrivalMs.set(
        nowMs + 20 + (downlinksMs[requestTimesByArrivalMs.size] ?? downlinksMs.at(-1)!),
        nowMs,
      ),
    (_, lateMs) => starts.push({ nowMs, lateMs }),
  );
  for (; nowMs < 6_000; nowMs++) {
    const cues = changesByTimeMs[nowMs];
    if (cues) timer.setCues(cues);
    const requestMs = requestTimesByArrivalMs.get(nowMs);
    if (requestMs !== undefined) timer.onClusterTime(requestMs, requestMs + 20 + CLUSTER_LEAD_MS, nowMs);
    timer.poll(nowMs);
  }
  return starts;
}

test("a cue starts once, by the reply with the shortest round trip", () => {
  assert.deepEqual(runTimer(0, [400, 20, 300], { 0: [CUE], 3_200: [], 3_400: [CUE] }), [{ nowMs: 3_000, lateMs: 0 }]);
});

test("a late arrival gets a current cue, and no ended or withdrawn one", () => {
  assert.deepEqual(runTimer(3_500, [20], { 3_500: [CUE] }), [{ nowMs: 3_540, lateMs: 540 }]);
  assert.deepEqual(runTimer(3_990, [20], { 3_990: [CUE] }), []);
  assert.deepEqual(runTimer(0, [20], { 0: [CUE], 2_900: [] }), []);
});
