/** The failover timeouts of docs/protocol.md, which grow with the round trip and with repeated stalls and failovers. */

const SILENCE_TIMEOUT_MS = 100;
const ANSWER_TIMEOUT_MS = 50;
const ANSWER_MARGIN_MS = 75;
const REPETITION_WINDOW_MS = 2000;
const MAX_FAILOVER_FACTOR = 16;

export class AdaptiveTimeouts {
  private roundTripsMs: number[] = [];
  private failoverFactor = 1;
  private lastFailoverMs = -Infinity;
  private stallCount = 0;
  private lastStallMs = -Infinity;
  private isStalled = false;

  /** Returns true while `silenceMs` amounts to a stall, and counts consecutive stalls. */
  detectStall(nowMs: number, silenceMs: number): boolean {
    if (nowMs - this.lastStallMs > REPETITION_WINDOW_MS) this.stallCount = 0;
    const wasStalled = this.isStalled;
    this.isStalled = silenceMs >= (wasStalled ? SILENCE_TIMEOUT_MS : this.getSilenceTimeoutMs());
    if (this.isStalled) this.lastStallMs = nowMs;
    if (this.isStalled && !wasStalled) this.stallCount++;
    return this.isStalled;
  }

  recordRoundTrip(roundTripMs: number): void {
    this.roundTripsMs = [...this.roundTripsMs.slice(-3), roundTripMs];
  }

  recordFailover(nowMs: number): void {
    const isRepeated = nowMs - this.lastFailoverMs < REPETITION_WINDOW_MS;
    this.failoverFactor = isRepeated ? Math.min(2 * this.failoverFactor, MAX_FAILOVER_FACTOR) : 1;
    this.lastFailoverMs = nowMs;
  }

  getFailoverFactor(nowMs: number): number {
    return nowMs - this.lastFailoverMs < REPETITION_WINDOW_MS ? this.failoverFactor : 1;
  }

  getSilenceTimeoutMs(): number {
    return SILENCE_TIMEOUT_MS * this.getStallFactor();
  }

  getAnswerTimeoutMs(nowMs: number): number {
    const roundTripMs = this.roundTripsMs.length > 0 ? Math.min(...this.roundTripsMs) : 0;
    const factor = this.getStallFactor() * this.getFailoverFactor(nowMs);
    return ANSWER_MARGIN_MS + ANSWER_TIMEOUT_MS * factor + 2 * roundTripMs;
  }

  private getStallFactor(): number {
    return 2 ** Math.min(2, Math.max(0, this.stallCount - 3));
  }
}
