const TIMEOUT_MS = 240;
/** Applies to a connection that is slow, or may be. A full packet takes this long at 1.4 kB/s. */
const SLOW_TIMEOUT_MS = 1_000;
/** Applies once the reply to an uplink probe is overdue: a gateway that gets no TCP acknowledgements soon stops sending. */
const PROBING_TIMEOUT_MS = 75;
/**
 * Applies after a gateway's second report within this time that it is late. If it then fails, the client still resumes
 * within 2 s. A first report may be of a single stall, and counts for half as long.
 */
const LATE_TIMEOUT_MS = 1_500;
const LONG_GAP_MS = TIMEOUT_MS / 2;
/** How long a connection may be slow after the start of a view, or after one long gap between messages. */
const OBSERVATION_MS = 200;
/** How long a connection counts as slow after a further long gap. */
const SLOW_DURATION_MS = 2_000;

/** Decides when the active connection counts as silent. A gateway sends a message about every 70 ms or sooner. */
export class SilenceTimer {
  /** Adapts the timeout to a long path. */
  adjustmentMs = 0;
  private replyDeadlineMs: number | undefined;
  private lastMessageMs = 0;
  private slowUntilMs = -Infinity;
  private lateUntilMs = -Infinity;
  private lateReportMs = -Infinity;
  private messageIncomplete = false;
  private loggedIn = false;
  private migrated = false;

  /** Restarts the timer. A new connection's first answer takes a round trip, so a long path's decrease becomes an increase. */
  onSwitch(nowMs: number, migration: boolean): void {
    this.migrated = migration;
    this.adjustmentMs = Math.abs(this.adjustmentMs);
    this.lastMessageMs = nowMs;
    this.messageIncomplete = false;
    this.lateUntilMs = -Infinity;
    this.lateReportMs = -Infinity;
  }

  onGatewayLate(nowMs: number): void {
    this.lateUntilMs = nowMs + (nowMs - this.lateReportMs < LATE_TIMEOUT_MS ? LATE_TIMEOUT_MS : LATE_TIMEOUT_MS / 2);
    this.lateReportMs = nowMs;
  }

  /** Returns whether the gateway was late at its latest message. */
  isGatewayLate(): boolean {
    return this.lastMessageMs < this.lateUntilMs;
  }

  onViewStarted(nowMs: number): void {
    this.loggedIn = true;
    this.slowUntilMs = Math.max(this.slowUntilMs, nowMs + OBSERVATION_MS);
  }

  /** A migration keeps the client's downlink and has no backlog to send, so it gives no reason to expect a slow connection. */
  onResumed(nowMs: number): void {
    if (!this.migrated) this.onViewStarted(nowMs);
  }

  /** `incomplete` is true for a fragment other than the last. */
  onMessage(incomplete: boolean, nowMs: number): void {
    if (nowMs - this.lastMessageMs > LONG_GAP_MS)
      this.slowUntilMs = nowMs + (this.isSlow() ? SLOW_DURATION_MS : OBSERVATION_MS);
    this.lastMessageMs = nowMs;
    this.messageIncomplete = incomplete;
  }

  /** Records an uplink probe that follows the latest message. */
  onProbe(timeoutMs: number): void {
    this.replyDeadlineMs = this.lastMessageMs + timeoutMs;
  }

  clearProbe(): void {
    this.replyDeadlineMs = undefined;
  }

  hasExpired(nowMs: number): boolean {
    const minTimeoutMs = this.isSlow() || !this.loggedIn ? SLOW_TIMEOUT_MS : 0;
    const timeoutMs =
      this.replyDeadlineMs !== undefined
        ? Math.max(PROBING_TIMEOUT_MS, this.replyDeadlineMs - this.lastMessageMs)
        : TIMEOUT_MS + this.adjustmentMs;
    return nowMs >= this.lateUntilMs && nowMs - this.lastMessageMs >= Math.max(minTimeoutMs, timeoutMs);
  }

  /** Returns whether the connection was slow, or may have been, at its latest message. */
  isSlow(): boolean {
    return this.messageIncomplete || this.lastMessageMs < this.slowUntilMs;
  }
}
