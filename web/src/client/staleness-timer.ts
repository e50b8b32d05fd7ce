const STALE_AFTER_MS = 200;
const UNKNOWN_AGE = 255;
/** The estimated clock offset may grow by this share of elapsed time, which follows drift but not a backlog. */
const MAX_DRIFT = 1 / 400;
/** A new gateway's first frame was sent after the previous frame arrived, so a short gap bounds its age. */
const MAX_TRUSTED_GAP_MS = 150;
/** A frame that is faster than all before it by this much shows that a backlog is being read. */
const BACKLOG_STEP_MS = 20;
const SETTLING_TIME_MS = 30;

/** Tracks, on the client's clock, when the first tier was last known to be current. */
export class StalenessTimer {
  private offsetMs: number | undefined;
  private previousFrameMs = Infinity;
  /** Until then, every frame so far may have waited in a buffer, so none shows that the first tier is current. */
  private settledMs = -Infinity;
  private freshMs: number | undefined;

  /** Notes that the current frame's `sendTimeMs` is from another clock than the previous frame's. */
  onStart(nowMs: number): void {
    this.offsetMs = undefined;
    this.settledMs = nowMs - this.previousFrameMs > MAX_TRUSTED_GAP_MS ? nowMs + SETTLING_TIME_MS : -Infinity;
  }

  onOwnEntry(nowMs: number): void {
    if (nowMs >= this.settledMs) this.freshMs = nowMs;
  }

  onFrame(sendTimeMs: number, ageMs: number, nowMs: number): void {
    const observedMs = nowMs - sendTimeMs;
    if (this.offsetMs === undefined) {
      this.offsetMs = observedMs;
    } else {
      if (this.offsetMs - observedMs > BACKLOG_STEP_MS) this.settledMs = nowMs + SETTLING_TIME_MS;
      this.offsetMs = Math.min(observedMs, this.offsetMs + (nowMs - this.previousFrameMs) * MAX_DRIFT);
    }
    this.previousFrameMs = nowMs;
    if (ageMs !== UNKNOWN_AGE && nowMs >= this.settledMs) this.freshMs = sendTimeMs + this.offsetMs - ageMs;
  }

  isExpired(nowMs: number): boolean {
    return this.freshMs === undefined || nowMs - this.freshMs >= STALE_AFTER_MS;
  }
}
