/** The second pass: P3 order, privacy and resets, and P4 staleness, for every update of every session. */
import {
  type ClientMessage,
  type EntityEvent,
  type GatewayMessage,
  getDistance,
  type Status,
  TICK_MS,
} from "../protocol/messages";
import type { FrameHeader } from "../protocol/view-decoder";
import type { EntityObservation, Observation } from "../record/replay";
import type { Context } from "./context";
import { type DisplayedEntity, DisplayedView } from "./displayed-view";
import { describeSession, getOrCreate, isAbsent, isPresent, isPublicEvent } from "./history";
import { LatencyRules } from "./latency-rules";
import { TierRules } from "./tier-rules";

const MAX_UNMARKED_MS = 250;
const MAX_SECOND_TIER_LAG_MS = 600;
const SECOND_TIER_RADIUS = 10_000;
const MAX_STALE_FRACTION = 0.001;
const SAMPLE_INTERVAL_MS = 2000;
const REJECTION_STATUSES: Status[] = ["NOT_FOUND", "OUT_OF_REACH", "BUSY"];

export class ViewRules {
  private readonly views = new Map<number, DisplayedView>();
  private readonly tiers: TierRules;
  private readonly latency: LatencyRules;
  private observationCount = 0;
  private markedCount = 0;

  constructor(private readonly context: Context) {
    this.tiers = new TierRules(context);
    this.latency = new LatencyRules(context);
  }

  observe(timeMs: number, index: number, observation: Observation): void {
    if (observation.type === "session")
      this.views.set(index, new DisplayedView(this.context.history.sessions.get(index)!));
    const view = this.views.get(index);
    if (!view) return;
    switch (observation.type) {
      case "entity":
        return this.applyEntity(timeMs, view, observation);
      case "leave":
      case "demote":
        return view.setTier(view.entities.get(observation.id)!, observation.type === "leave" ? 0 : 2, timeMs);
      case "mark": {
        const displayed = view.entities.get(observation.id)!;
        this.checkLag(timeMs, view, displayed);
        return view.setMark(displayed, observation.marked, timeMs);
      }
      case "frameEnd":
        return this.applyFrame(timeMs, view, observation.header);
      case "crowd":
        return this.tiers.checkCrowd(timeMs, view, observation.summary);
      case "received":
        return this.applyMessage(timeMs, view, observation.message);
      case "sent":
        view.clock.recordSent(timeMs, observation.message);
        return trackPins(timeMs, view, observation.message);
      case "sessionEnded":
        this.views.delete(index);
    }
  }

  checkTotals(): void {
    const { findings, history } = this.context;
    findings.addEvidence("staleObservations", this.markedCount);
    findings.addEvidence("faultFreeObservations", this.observationCount);
    if (this.markedCount > MAX_STALE_FRACTION * this.observationCount) {
      findings.reportDeadline(
        "P4",
        "too-many-marks",
        history.durationMs,
        `${this.markedCount} of ${this.observationCount} observations were marked`,
      );
    }
    this.latency.checkWindows();
  }

  private applyMessage(timeMs: number, view: DisplayedView, message: GatewayMessage): void {
    const { findings, faults } = this.context;
    const { session } = view;
    view.clock.recordReceived(message);
    if (message.type === "Attached") {
      view.lastAttachedMs = view.lastCrowdMs = timeMs;
      view.trades.clear();
      for (const trade of message.state.openTrades) trackTrade(timeMs, view, { type: "TradeOpened", trade });
      const ownVersion =
        view.entities.get(session.avatarId)?.version ??
        this.context.history.getEntity(session.avatarId).findVersionAt(session.openedMs)?.version ??
        0;
      if (message.state.version < ownVersion) {
        findings.reportSafety(
          "P2",
          "version-went-back",
          timeMs,
          `${describeSession(session)} was attached at version=${message.state.version} after ${ownVersion}`,
        );
      }
    } else if (message.type === "Redirect") {
      findings.addEvidence("redirects");
    } else if (message.type === "ResetRequired") {
      findings.addEvidence("resets");
      const wasAway = timeMs - view.lastFrameMs >= 5000 || timeMs - view.lastLongGapMs < 10_000;
      if (wasAway || faults.isStalled(view.lastFrameMs + 1000, view.lastFrameMs + 1000)) return;
      findings.reportDeadline(
        "P3",
        "needless-reset",
        timeMs,
        `${describeSession(session)} had a frame ${Math.round(timeMs - view.lastFrameMs)} ms earlier`,
      );
    }
  }

  private applyEntity(
    timeMs: number,
    view: DisplayedView,
    { state, cause, tier, isShadow, events, lastInputSequence }: EntityObservation,
  ): void {
    const { history, findings } = this.context;
    const displayed =
      view.entities.get(state.id) ??
      getOrCreate(view.entities, state.id, () => ({
        entity: history.getEntity(state.id),
        version: state.version,
        tier: 0,
        isHidden: false,
        sinceMs: timeMs,
        isMarked: false,
        unmarkedMs: timeMs,
      }));
    if (cause !== "update") {
      view.setTier(displayed, tier, timeMs);
      if (cause === "enter") displayed.isHidden = state.version < displayed.version;
      if (lastInputSequence !== undefined) view.hasOwnEntry = true;
    } else if (!isShadow && !displayed.isHidden) {
      if (tier === 1 ? state.version !== displayed.version + 1 : state.version < displayed.version) {
        findings.reportSafety(
          "P3",
          "version-out-of-order",
          timeMs,
          `${describeSession(view.session)} got entity=${state.id} version=${state.version} after ${displayed.version}`,
        );
      }
      this.checkLag(timeMs, view, displayed);
      if (tier === 1) {
        this.latency.addSample(timeMs, view, displayed, state.version);
        if (lastInputSequence === undefined) this.checkEventAudience(timeMs, view, displayed, state.version, events);
        else this.applyOwnEvents(timeMs, view, events);
      }
    }
    if (state.version < displayed.version) return;
    if (displayed.isHidden) displayed.sinceMs = displayed.unmarkedMs = timeMs;
    displayed.isHidden = false;
    displayed.version = state.version;
  }

  /** An open trade shows the partner at any distance, so an offer that is rejected must never be open. */
  private applyOwnEvents(timeMs: number, view: DisplayedView, events: readonly EntityEvent[]): void {
    for (const event of events) {
      if (event.type !== "TradeClosed" || !REJECTION_STATUSES.includes(event.status)) continue;
      this.context.findings.addEvidence("rejectedOffers");
      if (view.trades.has(getTradeKey(event)))
        this.context.findings.reportSafety(
          "P3",
          "rejected-offer-was-open",
          timeMs,
          `${describeSession(view.session)} had an open trade before ${JSON.stringify(event)}`,
        );
    }
    for (const event of events) trackTrade(timeMs, view, event);
  }

  /** Called before a displayed version is replaced or marked, and for samples of the view. */
  private checkLag(
    timeMs: number,
    view: DisplayedView,
    { entity, version, tier, unmarkedMs, isMarked, isHidden }: DisplayedEntity,
  ): void {
    const limitMs = (tier === 1 ? MAX_UNMARKED_MS : MAX_SECOND_TIER_LAG_MS) + this.context.roundTripMs;
    if (isHidden || isMarked || tier === 0 || timeMs - (entity.versions[version + 1]?.firstSeenMs ?? 0) <= limitMs)
      return;
    const { faults, findings } = this.context;
    const supersededMs = entity.getSupersededMs(version);
    const shownUntilMs = tier === 1 ? view.getLastUnexpiredMs(timeMs) : timeMs;
    const lagMs = shownUntilMs - supersededMs;
    if (lagMs <= limitMs || shownUntilMs <= unmarkedMs) return;
    if (lagMs - faults.getStalledMs(supersededMs, shownUntilMs) <= limitMs) return;
    const detail = `${describeSession(view.session)} showed entity=${entity.timeline[0].id} version=${version} until ${Math.round(shownUntilMs)} ms, ${Math.round(lagMs)} ms after a newer one was seen`;
    // An entity that has moved out of range gets no updates during the second in which it may still be shown.
    const own = this.context.history.getEntity(view.session.avatarId);
    const isNearby = (atMs: number) =>
      getDistance(own.findVersionAt(atMs) ?? own.timeline[0], entity.findVersionAt(atMs)!) <= SECOND_TIER_RADIUS;
    if (tier === 1) findings.reportDeadline("P4", "stale-without-mark", timeMs, detail);
    else if (
      isPresent(view.session, supersededMs, timeMs) &&
      faults.isInService(supersededMs, timeMs) &&
      !faults.isFailingOver(supersededMs, timeMs) &&
      [supersededMs, timeMs].every(isNearby)
    )
      findings.reportDeadline("P3", "slow-second-tier", timeMs, detail);
  }

  /** Public events are compared in the first pass. This covers the others. */
  private checkEventAudience(
    timeMs: number,
    view: DisplayedView,
    { entity }: DisplayedEntity,
    versionNumber: number,
    events: readonly EntityEvent[],
  ): void {
    for (const event of events.filter((event) => !isPublicEvent(event))) {
      const { id } = entity.versions[versionNumber]!;
      const detail = `${describeSession(view.session)}, entity=${id} version=${versionNumber}, ${JSON.stringify(event)}`;
      this.context.findings.reportSafety("P3", "private-event-leaked", timeMs, detail);
    }
  }

  private applyFrame(timeMs: number, view: DisplayedView, header: FrameHeader): void {
    const previousMs = view.lastFrameMs;
    if (
      previousMs > view.lastAttachedMs &&
      this.context.faults.isFaultFree(previousMs, timeMs) &&
      !isAbsent(view.session, previousMs, timeMs)
    ) {
      const expiredMs = timeMs - Math.max(previousMs, view.getLastUnexpiredMs(timeMs));
      this.observationCount += Math.round((view.firstTierCount * (timeMs - previousMs)) / TICK_MS);
      this.markedCount += Math.round(
        (view.firstTierCount * expiredMs + view.markedCount * (timeMs - previousMs - expiredMs)) / TICK_MS,
      );
    }
    view.applyFrame(timeMs, header);
    if (timeMs < view.nextSampleMs) return;
    view.nextSampleMs = timeMs + SAMPLE_INTERVAL_MS;
    for (const displayed of view.entities.values()) this.checkLag(timeMs, view, displayed);
    this.tiers.checkView(timeMs, view);
  }
}

function trackPins(timeMs: number, { pins }: DisplayedView, message: ClientMessage): void {
  let pinnedIds = [...pins.keys()];
  if (message.type === "Resume") pinnedIds = message.pinnedIds;
  if (message.type === "Pin")
    pinnedIds = message.pinned ? [...pinnedIds, message.avatarId] : pinnedIds.filter((id) => id !== message.avatarId);
  for (const id of pins.keys()) if (!pinnedIds.includes(id)) pins.delete(id);
  for (const id of pinnedIds) getOrCreate(pins, id, () => timeMs);
}

function trackTrade(timeMs: number, view: DisplayedView, event: EntityEvent): void {
  if (event.type === "TradeClosed") {
    const key = getTradeKey(event);
    const trade = view.trades.get(key);
    if (trade && !REJECTION_STATUSES.includes(event.status)) view.tradeClosureTimes.set(trade.partnerId, timeMs);
    view.trades.delete(key);
  }
  if (event.type !== "TradeOpened") return;
  const { offererId, receiverId } = event.trade;
  view.trades.set(getTradeKey(event.trade), {
    partnerId: offererId === view.session.avatarId ? receiverId : offererId,
    sinceMs: timeMs,
  });
}

function getTradeKey({ offererId, offerSequence }: { offererId: number; offerSequence: number }): string {
  return `${offererId}/${offerSequence}`;
}
