const STALE_AFTER_MS = 200;
const UNKNOWN_AGE = 255;
/** The estimated clock offset may grow by this share of elapsed time, which follows drift but not a backlog. */
const MAX_DRIFT = 1 / 64;

/** Tracks, on the client's clock, when the first tier was last known to be current. */
export class StalenessTimer {
  private offsetMs = 0;
  private previousFrameMs = 0;
  private freshMs = 0;

  restart(nowMs: number): void {
    this.freshMs = nowMs;
  }

  /** `newGateway` says that `sendTimeMs` is from another clock than the previous frame's. */
  onFrame(sendTimeMs: number, ageMs: number, newGateway: boolean, nowMs: number): void {
    const observedOffsetMs = nowMs - sendTimeMs;
    const maxOffsetMs = newGateway ? Infinity : this.offsetMs + (nowMs - this.previousFrameMs) * MAX_DRIFT;
    this.offsetMs = Math.min(observedOffsetMs, maxOffsetMs);
    this.previousFrameMs = nowMs;
    if (ageMs !== UNKNOWN_AGE) this.freshMs = sendTimeMs + this.offsetMs - ageMs;
  }

  isExpired(nowMs: number): boolean {
    return nowMs - this.freshMs >= STALE_AFTER_MS;
  }
}
