/** What an application on one session would show, rebuilt in the second pass. */
import { GatewayClock } from "../protocol/gateway-clock";
import type { FrameHeader } from "../protocol/view-decoder";
import type { EntityHistory, SessionHistory } from "./history";

const TIMER_MS = 200;
const UNKNOWN_AGE = 255;

export interface DisplayedEntity {
  entity: EntityHistory;
  /** The greatest version that the session has had. */
  version: number;
  /** 0 after it has left. */
  tier: 0 | 1 | 2;
  /** Entered again at an older version, and not shown until it has caught up. */
  isHidden: boolean;
  /** When it was last shown in a new tier. */
  sinceMs: number;
  isMarked: boolean;
  /** When it was last shown in a new tier, or the gateway cleared its mark. */
  unmarkedMs: number;
}

export class DisplayedView {
  readonly entities = new Map<number, DisplayedEntity>();
  /** By avatar, when it was pinned. */
  readonly pins = new Map<number, number>();
  /** By trade, the partner and when the trade opened. */
  readonly trades = new Map<string, { partnerId: number; sinceMs: number }>();
  /** By partner, when the latest trade closed. */
  readonly tradeClosureTimes = new Map<number, number>();
  firstTierCount = 0;
  markedCount = 0;
  lastFrameMs: number;
  /** When the latest interval of 5 s without a frame ended. */
  lastLongGapMs = -Infinity;
  lastAttachedMs = Infinity;
  lastCrowdMs = Infinity;
  nextSampleMs = 0;
  /** Set when the own avatar enters, until the end of that frame. */
  hasOwnEntry = false;
  readonly clock: GatewayClock;
  private timerExpiryMs = 0;
  private lastUnexpiredMs = 0;

  constructor(readonly session: SessionHistory) {
    this.lastFrameMs = session.openedMs;
    this.clock = new GatewayClock(session.openedMs);
  }

  hasTradedSince(avatarId: number, startMs: number): boolean {
    return (
      (this.tradeClosureTimes.get(avatarId) ?? -Infinity) >= startMs ||
      [...this.trades.values()].some(({ partnerId }) => partnerId === avatarId)
    );
  }

  setTier(displayed: DisplayedEntity, tier: DisplayedEntity["tier"], timeMs: number): void {
    this.setMark(displayed, false, timeMs);
    this.firstTierCount += Number(tier === 1) - Number(displayed.tier === 1);
    displayed.tier = tier;
    displayed.sinceMs = timeMs;
  }

  setMark(displayed: DisplayedEntity, isMarked: boolean, timeMs: number): void {
    this.markedCount += Number(isMarked) - Number(displayed.isMarked);
    displayed.isMarked = isMarked;
    if (!isMarked) displayed.unmarkedMs = timeMs;
  }

  /** Returns the latest time, up to `nowMs`, at which the client's staleness timer had not expired. */
  getLastUnexpiredMs(nowMs: number): number {
    return this.timerExpiryMs > this.lastFrameMs ? Math.min(nowMs, this.timerExpiryMs) : this.lastUnexpiredMs;
  }

  /** The timer of docs/view-protocol.md. */
  applyFrame(nowMs: number, { ageMs, sendTimeMs }: FrameHeader): void {
    this.lastUnexpiredMs = this.getLastUnexpiredMs(nowMs);
    const gapMs = nowMs - this.lastFrameMs;
    const sentMs = this.clock.dateFrame(nowMs, sendTimeMs);
    if (ageMs !== UNKNOWN_AGE) this.timerExpiryMs = sentMs - ageMs + TIMER_MS;
    else if (this.hasOwnEntry) this.timerExpiryMs = sentMs + TIMER_MS;
    this.hasOwnEntry = false;
    if (gapMs >= 5000) this.lastLongGapMs = nowMs;
    this.lastFrameMs = nowMs;
  }
}
