import { computeRepairMs } from "./silence-adjustment.js";
import type { SilenceTimer } from "./silence-timer.js";

/** Under two ticks, so that the second frame without an acknowledgement starts the probe. */
const PROBE_DELAY_MS = 90;
const PROBE_INTERVAL_MS = 500;
const TIMEOUT_MS = 130;

/**
 * Detects an active connection that delivers frames, but carries nothing to the gateway. When acknowledgements stop, the
 * client sends a `ClockRequest` as a probe. The uplink is stalled if a frame that the gateway sent long after that
 * precedes the reply, so neither a region's failover nor a slow downlink counts.
 */
export class UplinkMonitor {
  stalled = false;
  private pendingSequence = 0;
  private probeDueMs = 0;
  private replyDeadlineMs: number | undefined;

  constructor(private readonly silence: SilenceTimer) {}

  /** Records a frame, and returns whether to send a probe now. `oldestPendingSequence` is 0 if no input is pending. */
  recordFrame(oldestPendingSequence: number, frameBoundMs: number, roundTripMs: number, nowMs: number): boolean {
    if (oldestPendingSequence === 0 || oldestPendingSequence !== this.pendingSequence || this.silence.isGatewayLate()) {
      this.restart();
      this.pendingSequence = oldestPendingSequence;
      this.probeDueMs = nowMs + PROBE_DELAY_MS;
    } else if (this.replyDeadlineMs !== undefined) {
      this.stalled = frameBoundMs >= this.replyDeadlineMs;
    } else if (nowMs >= this.probeDueMs) {
      this.probeDueMs = nowMs + PROBE_INTERVAL_MS;
      this.replyDeadlineMs = nowMs + TIMEOUT_MS + computeRepairMs(roundTripMs);
      if (computeRepairMs(roundTripMs) === 0) this.silence.onProbe(TIMEOUT_MS);
      return true;
    }
    return false;
  }

  onReply(): void {
    this.replyDeadlineMs = undefined;
    this.stalled = false;
    this.silence.clearProbe();
  }

  /** Discards the probe, for a new active connection. */
  restart(): void {
    this.onReply();
    this.pendingSequence = 0;
  }
}
