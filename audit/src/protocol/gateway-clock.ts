/** Dates frames by the client's own requests, after "Staleness" in docs/view-protocol.md. */
import type { ClientMessage, GatewayMessage } from "./messages";

const DRIFT_DIVISOR = 400;
const STEP_TOLERANCE_MS = 2;
const TRANSIT_ALLOWANCE_MS = 30;
const MAX_UPLINK_MS = 40;
const MIN_REQUEST_INTERVAL_MS = 100;
const MAX_REQUEST_INTERVAL_MS = 4000;

export class GatewayClock {
  /** The gateway's clock showed `gatewayMs` no earlier than `localMs`. */
  private sample: { localMs: number; gatewayMs: number };
  /** The lower bound of the latest frame's send time. */
  private frameBoundMs: number;
  private roundTripMs = Infinity;
  private hasReply = false;
  private requestDueMs = 0;
  private requestIntervalMs = MIN_REQUEST_INTERVAL_MS;

  /** `attachRequestMs` is when the latest `Login` or `Resume` was sent. */
  constructor(private attachRequestMs: number) {
    this.sample = { localMs: attachRequestMs, gatewayMs: 0 };
    this.frameBoundMs = attachRequestMs;
  }

  recordSent(nowMs: number, { type }: ClientMessage): void {
    if (type === "Login" || type === "Resume") this.attachRequestMs = nowMs;
  }

  recordReceived(message: GatewayMessage): void {
    if (message.type === "Attached" || message.type === "Resumed") {
      this.sample = { localMs: this.attachRequestMs, gatewayMs: 0 };
      this.frameBoundMs = this.attachRequestMs;
      this.roundTripMs = Infinity;
      this.hasReply = false;
      this.requestDueMs = 0;
      this.requestIntervalMs = MIN_REQUEST_INTERVAL_MS;
    } else if (message.type === "ClockReply") {
      this.hasReply = true;
      if (message.clientTimeMs > this.getBoundMs(message.gatewayTimeMs))
        this.sample = { localMs: message.clientTimeMs, gatewayMs: message.gatewayTimeMs };
    }
  }

  /** Returns the local time from which the frame's age counts. */
  dateFrame(nowMs: number, sendTimeMs: number): number {
    if (this.getBoundMs(sendTimeMs) > nowMs + STEP_TOLERANCE_MS)
      this.sample = { localMs: this.frameBoundMs, gatewayMs: sendTimeMs };
    this.frameBoundMs = this.getBoundMs(sendTimeMs);
    this.roundTripMs = Math.min(this.roundTripMs, nowMs - this.frameBoundMs);
    const uplinkMs = this.hasReply ? Math.min(this.roundTripMs / 3, MAX_UPLINK_MS) : 0;
    return Math.min(nowMs, this.frameBoundMs + TRANSIT_ALLOWANCE_MS + uplinkMs);
  }

  /** Returns whether the client must send a `ClockRequest` for the frame that it has just dated. */
  takeRequest(nowMs: number): boolean {
    if (nowMs <= this.frameBoundMs + TRANSIT_ALLOWANCE_MS) {
      this.requestIntervalMs = MIN_REQUEST_INTERVAL_MS;
      return false;
    }
    if (nowMs < this.requestDueMs) return false;
    this.requestDueMs = nowMs + this.requestIntervalMs;
    this.requestIntervalMs = Math.min(MAX_REQUEST_INTERVAL_MS, 2 * this.requestIntervalMs);
    return true;
  }

  private getBoundMs(gatewayMs: number): number {
    const elapsedMs = gatewayMs - this.sample.gatewayMs;
    return this.sample.localMs + elapsedMs - Math.abs(elapsedMs) / DRIFT_DIVISOR;
  }
}
