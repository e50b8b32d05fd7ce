/** How long the active connection may be silent, after "Failover" in docs/protocol.md. */

const TIMEOUT_MS = 240;
const SLOW_TIMEOUT_MS = 1000;
const LATE_TIMEOUT_MS = 750;
const REPEATED_LATE_TIMEOUT_MS = 1500;
const MAX_GAP_MS = 120;
const SLOW_WINDOW_MS = 200;
const EXTENDED_SLOW_WINDOW_MS = 2000;

export class SilenceTimer {
  private lastMessageMs = 0;
  /** A message that arrives until then starts the slow timeout. */
  private slowUntilMs = Infinity;
  private lateUntilMs = 0;
  private lastLateMs = -Infinity;
  private isInFragments = false;

  /** Counts the silence from `nowMs`, as after a switch of the connection. */
  restartTimeout(nowMs: number): void {
    this.lastMessageMs = nowMs;
    this.isInFragments = false;
  }

  recordMessage(nowMs: number, isFragment: boolean): void {
    if (nowMs - this.lastMessageMs > MAX_GAP_MS)
      this.slowUntilMs = Math.max(this.slowUntilMs, nowMs + (this.isSlow() ? EXTENDED_SLOW_WINDOW_MS : SLOW_WINDOW_MS));
    this.lastMessageMs = nowMs;
    this.isInFragments = isFragment;
  }

  /** Call it on `Attached` and `Resumed`. */
  recordViewStart(nowMs: number): void {
    this.slowUntilMs = Math.max(this.slowUntilMs === Infinity ? 0 : this.slowUntilMs, nowMs + SLOW_WINDOW_MS);
  }

  /** Call it on `Late`. */
  recordLateness(nowMs: number): void {
    const isRepeated = nowMs - this.lastLateMs <= REPEATED_LATE_TIMEOUT_MS;
    this.lateUntilMs = nowMs + (isRepeated ? REPEATED_LATE_TIMEOUT_MS : LATE_TIMEOUT_MS);
    this.lastLateMs = nowMs;
  }

  hasExpired(nowMs: number): boolean {
    return nowMs >= this.lateUntilMs && nowMs - this.lastMessageMs >= (this.isSlow() ? SLOW_TIMEOUT_MS : TIMEOUT_MS);
  }

  private isSlow(): boolean {
    return this.isInFragments || this.lastMessageMs <= this.slowUntilMs;
  }
}
