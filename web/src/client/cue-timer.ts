import { type Decoded, int, long, recordOf, string } from "./codec.js";

export const cueCodec = recordOf({
  id: long,
  name: string(),
  text: string(),
  minX: int,
  minY: int,
  maxX: int,
  maxY: int,
  issueTimeMs: long,
  startTimeMs: long,
  endTimeMs: long,
});
/** Something that the clients in an area show at one moment. Its times are on the cluster's clock. */
export type Cue = Decoded<typeof cueCodec>;

/** A measurement with this round trip is wrong by at most half of it, and needs no other for `MAX_SAMPLE_AGE_MS`. */
const SUFFICIENT_ROUND_TRIP_MS = 15;
const MAX_SAMPLE_AGE_MS = 10_000;
const MIN_REQUEST_INTERVAL_MS = 100;
const MAX_REQUEST_INTERVAL_MS = 2_000;
/** A round trip counts as longer by its age divided by this, so that the estimate follows a drift. */
const AGE_DIVISOR = 10_000;
/** A cue comes again when the avatar returns to its area. */
const MAX_STARTED_COUNT = 256;

const getKey = (cue: Cue) => `${cue.id} ${cue.startTimeMs}`;

/** Starts each of the client's cues once, at its time on the cluster's clock. It measures that clock only while a cue waits. */
export class CueTimer {
  private readonly startedKeys = new Set<string>();
  private cues: Cue[] = [];
  private waitingCues: Cue[] = [];
  /** `offsetMs` is the local clock minus the cluster's. */
  private clock: { offsetMs: number; roundTripMs: number; measuredMs: number } | undefined;
  private sampleMs = -Infinity;
  private requestDueMs = 0;
  private requestIntervalMs = 0;

  constructor(
    private readonly sendClockRequest: () => void,
    private readonly startCue: (cue: Cue, lateMs: number) => void,
  ) {}

  setCues(cues: Cue[]): void {
    if (this.waitingCues.length === 0) {
      // The cluster's clock can have started again since the last sample.
      this.sampleMs = this.requestDueMs = -Infinity;
      this.requestIntervalMs = MIN_REQUEST_INTERVAL_MS;
    }
    this.cues = cues;
    this.waitingCues = cues.filter((cue) => !this.startedKeys.has(getKey(cue)));
    this.waitingCues.sort((first, second) => first.startTimeMs - second.startTimeMs);
  }

  onClusterTime(requestMs: number, clusterTimeMs: number, nowMs: number): void {
    const { clock } = this;
    if (clock) {
      // A reply bounds the offset. A correction adds to the estimate's uncertainty, so a step of a clock replaces it.
      const boundedMs = Math.min(Math.max(clock.offsetMs, requestMs - clusterTimeMs), nowMs - clusterTimeMs);
      clock.roundTripMs += 2 * Math.abs(boundedMs - clock.offsetMs);
      clock.offsetMs = boundedMs;
    }
    const roundTripMs = nowMs - requestMs;
    if (!clock || roundTripMs <= clock.roundTripMs + (nowMs - clock.measuredMs) / AGE_DIVISOR)
      this.clock = { offsetMs: requestMs + roundTripMs / 2 - clusterTimeMs, roundTripMs, measuredMs: nowMs };
    this.sampleMs = nowMs;
  }

  findClusterTime(nowMs: number): { timeMs: number; errorMs: number } | undefined {
    return this.clock && { timeMs: nowMs - this.clock.offsetMs, errorMs: this.clock.roundTripMs / 2 };
  }

  listCurrentCues(nowMs: number): Cue[] {
    const timeMs = this.findClusterTime(nowMs)?.timeMs ?? Infinity;
    return this.cues.filter((cue) => this.startedKeys.has(getKey(cue)) && timeMs < cue.endTimeMs);
  }

  poll(nowMs: number): void {
    const cue = this.waitingCues[0];
    if (!cue) return;
    if (nowMs >= this.requestDueMs) {
      this.requestDueMs = nowMs + this.requestIntervalMs;
      this.requestIntervalMs = Math.min(2 * this.requestIntervalMs, MAX_REQUEST_INTERVAL_MS);
      if (nowMs - this.sampleMs >= MAX_SAMPLE_AGE_MS || this.clock!.roundTripMs > SUFFICIENT_ROUND_TRIP_MS)
        this.sendClockRequest();
    }
    if (this.sampleMs === -Infinity) return;
    const lateMs = nowMs - this.clock!.offsetMs - cue.startTimeMs;
    if (lateMs < 0) return;
    this.waitingCues.shift();
    this.startedKeys.add(getKey(cue));
    if (this.startedKeys.size > MAX_STARTED_COUNT) this.startedKeys.delete(this.startedKeys.values().next().value!);
    if (cue.startTimeMs + lateMs < cue.endTimeMs) this.startCue(cue, lateMs);
    this.poll(nowMs);
  }
}
