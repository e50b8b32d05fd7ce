/** P3: who must be in which tier, decided from the positions that all clients saw. */
import { FIRST_OBJECT_ID, getDistance } from "../protocol/messages";
import type { CrowdSummary } from "../protocol/view-decoder";
import type { Context } from "./context";
import type { DisplayedEntity, DisplayedView } from "./displayed-view";
import { describeSession, getOrCreate, isPresent, type Version } from "./history";
import { computeMinExpiryTimes } from "./item-rules";

const GRID_MS = 250;
/** The promised lag of 1 s, the latency goal, and one grid step of uncertainty. */
const WINDOW_MS = 1500;
const NEARBY_RADIUS = 9900;
const PERFORMER_RADIUS = 100_000;
const PIN_RADIUS = 50_000;
/** No promise hides a performer just beyond its radius. */
const MAX_PERFORMER_DISTANCE = 110_000;
const CROWD_RADIUS = 45_000;
const MAX_CROWD_INTERVAL_MS = 1250;
const MAX_DEPARTURE_LAG_MS = 3000;
const DISTANCE_REASONS = ["neighbour", "object", "performer", "pin"];

type Requirements = Map<number, { tier: 1 | 2; reason: string }>;

export class TierRules {
  /** By grid time, the newest version of each avatar and object that can be in a view. */
  private readonly snapshots = new Map<number, Version[]>();
  /** By object, when the first pickup was sent and when it was confirmed. */
  private readonly pickups = new Map<number, { startMs: number; endMs: number }>();
  private readonly minExpiryTimesMs: Map<number, number>;

  constructor(private readonly context: Context) {
    this.minExpiryTimesMs = computeMinExpiryTimes(context);
    for (const log of context.logs.values()) {
      for (const { action, status, input, resultMs } of log.outcomes.values()) {
        if (action.type === "Pickup" && (status ?? "OK") === "OK")
          this.pickups.set(action.targetId, { startMs: input.dueMs, endMs: resultMs });
      }
    }
  }

  checkView(timeMs: number, view: DisplayedView): void {
    const { history, findings } = this.context;
    const startMs = timeMs - WINDOW_MS;
    if (!this.isJudged(view, startMs, timeMs)) return;
    const gridTimes = Array.from(
      { length: WINDOW_MS / GRID_MS },
      (_, index) => (Math.floor(timeMs / GRID_MS) - index) * GRID_MS,
    );
    const samples = [
      this.findRequirements(timeMs, this.createSnapshot(timeMs), view),
      ...gridTimes.map((gridMs) => this.findRequirements(gridMs, this.getSnapshot(gridMs), view)),
    ];
    // Selection by distance may lag a teleport, even one that ends beside the same entities.
    const hasTeleported = (id: number) => history.getEntity(id).getVersionsBetween(startMs, timeMs).some(isTeleport);
    const subject = describeSession(view.session);
    const describeDistance = (id: number) => {
      const [own, other] = [view.session.avatarId, id].map((entityId) =>
        history.getEntity(entityId).findVersionAt(timeMs),
      );
      return `at distance=${own && other ? Math.round(getDistance(own, other)) : "unknown"} cm`;
    };
    for (const [id, { reason }] of samples[0]) {
      const tier = Math.max(...samples.map((sample) => sample.get(id)?.tier ?? Infinity));
      const exists =
        id >= FIRST_OBJECT_ID
          ? (this.pickups.get(id)?.startMs ?? Infinity) > timeMs
          : history.isOnline(id, startMs, timeMs);
      if (tier === Infinity || !exists) continue;
      findings.addEvidence(`requiredInTier${tier}`);
      if (reason === "pin") findings.addEvidence("requiredPins");
      const displayed = view.entities.get(id);
      const actualTier = displayed && !displayed.isHidden ? displayed.tier : 0;
      if (actualTier !== 0 && actualTier <= tier) continue;
      if (DISTANCE_REASONS.includes(reason) && [id, view.session.avatarId].some(hasTeleported)) continue;
      if (DISTANCE_REASONS.includes(reason) && displayed && this.hasLeftByTeleport(displayed, view, timeMs)) continue;
      if (!this.isRequiredAtEveryVersion(id, actualTier, view, gridTimes.at(-1)!, timeMs)) continue;
      findings.reportDeadline(
        "P3",
        `missing-${reason}`,
        timeMs,
        `${subject} has entity=${id} in tier=${actualTier} instead of ${tier}, ${describeDistance(id)}`,
      );
    }
    for (const id of view.pins.keys())
      if (this.isDistantStranger(id, view, startMs, timeMs)) findings.addEvidence("forbiddenPins");
    for (const [id, { tier }] of view.entities) {
      if (tier && this.isDistantStranger(id, view, startMs, timeMs)) {
        findings.reportDeadline(
          "P3",
          "distant-stranger-shown",
          timeMs,
          `${subject} has entity=${id} in tier=${tier}, ${describeDistance(id)}`,
        );
      }
      const goneMs = tier ? this.findDepartureMs(id, timeMs) : Infinity;
      if (timeMs - goneMs > MAX_DEPARTURE_LAG_MS && this.isJudged(view, timeMs - MAX_DEPARTURE_LAG_MS, timeMs)) {
        findings.reportDeadline(
          "P3",
          "departed-entity-shown",
          timeMs,
          `${subject} has entity=${id} in tier=${tier}, which left the world at ${Math.round(goneMs)} ms`,
        );
      }
    }
    this.checkCrowdInterval(timeMs, view);
  }

  /** The summary may omit the avatars in view, and includes any that are not the audit's, so only a lower bound holds. */
  checkCrowd(timeMs: number, view: DisplayedView, { counts }: CrowdSummary): void {
    const { history, findings } = this.context;
    this.checkCrowdInterval(timeMs, view);
    view.lastCrowdMs = timeMs;
    if (!this.isJudged(view, timeMs - 2500, timeMs)) return;
    const own = history.getEntity(view.session.avatarId);
    const sampleTimes = [0, 500, 1000, 1500, 2000].map((ageMs) => timeMs - ageMs);
    const expectedCount = this.getSnapshot(Math.floor(timeMs / GRID_MS) * GRID_MS).filter(
      ({ id }) =>
        !view.entities.get(id)?.tier &&
        history.isOnline(id, timeMs - 2500, timeMs) &&
        sampleTimes.every((sampleMs) => {
          const [observer, other] = [own.findVersionAt(sampleMs), history.getEntity(id).findVersionAt(sampleMs)];
          return observer && other && getDistance(observer, other) < CROWD_RADIUS;
        }),
    ).length;
    const actualCount = counts.reduce((sum, count) => sum + count, 0);
    findings.addEvidence("crowdSummaries");
    if (actualCount < 0.9 * expectedCount - 10)
      findings.reportDeadline(
        "P3",
        "crowd-undercounted",
        timeMs,
        `${describeSession(view.session)} got ${actualCount} of ${expectedCount}`,
      );
  }

  /** A stranger who teleports out of range leaves instead of that version, possibly before any client has seen it. */
  private hasLeftByTeleport(
    { entity, version, tier, sinceMs }: DisplayedEntity,
    view: DisplayedView,
    timeMs: number,
  ): boolean {
    const { history, logs } = this.context;
    const next = entity.versions[version + 1];
    if (tier !== 0 || !next || next.firstSeenMs <= timeMs) return false;
    const wasSentBeforeLeave = next.publicEvents?.some(
      (event) =>
        event.type === "Teleported" &&
        (logs.get(event.actorId)?.inputs.get(event.actorSequence)?.dueMs ?? Infinity) <= sinceMs,
    );
    const ownVersions = history.getEntity(view.session.avatarId).getVersionsBetween(sinceMs - WINDOW_MS, timeMs);
    return !!wasSentBeforeLeave && ownVersions.some((own) => getDistance(own, next) > PIN_RADIUS);
  }

  /** Returns whether each version of the entity and the observer requires a better tier. A backlog outruns the grid. */
  private isRequiredAtEveryVersion(
    id: number,
    actualTier: number,
    view: DisplayedView,
    startMs: number,
    endMs: number,
  ): boolean {
    return [id, view.session.avatarId]
      .flatMap((entityId) => this.context.history.getEntity(entityId).getVersionsBetween(startMs, endMs))
      .filter(({ firstSeenMs }) => firstSeenMs > startMs)
      .every(({ firstSeenMs }) => {
        const requirement = this.findRequirements(firstSeenMs, this.createSnapshot(firstSeenMs), view).get(id);
        return requirement !== undefined && (actualTier === 0 || requirement.tier < actualTier);
      });
  }

  /** Returns whether nothing entitled the observer to the entity at any version of either during the interval. */
  private isDistantStranger(id: number, view: DisplayedView, startMs: number, endMs: number): boolean {
    const entities = [view.session.avatarId, id].map((entityId) => this.context.history.getEntity(entityId));
    const isForbiddenAt = (timeMs: number) => {
      const [own, other] = entities.map((entity) => entity.findVersionAt(timeMs));
      if (!own || !other || (own.groupId && own.groupId === other.groupId)) return false;
      return getDistance(own, other) > (other.performer ? MAX_PERFORMER_DISTANCE : PIN_RADIUS);
    };
    return (
      isForbiddenAt(endMs) &&
      !view.hasTradedSince(id, startMs) &&
      entities
        .flatMap((entity) => entity.getVersionsBetween(startMs, endMs))
        .every(({ firstSeenMs }) => isForbiddenAt(Math.max(startMs, firstSeenMs)))
    );
  }

  private checkCrowdInterval(timeMs: number, view: DisplayedView): void {
    const intervalMs = timeMs - view.lastCrowdMs;
    if (intervalMs > MAX_CROWD_INTERVAL_MS && this.isJudged(view, timeMs - MAX_CROWD_INTERVAL_MS, timeMs)) {
      this.context.findings.reportDeadline(
        "P3",
        "late-crowd-summary",
        timeMs,
        `${describeSession(view.session)} had none for ${Math.round(intervalMs)} ms`,
      );
    }
  }

  private isJudged(view: DisplayedView, startMs: number, endMs: number): boolean {
    return (
      view.lastAttachedMs <= startMs &&
      isPresent(view.session, startMs, endMs) &&
      this.context.faults.isSteady(startMs, endMs)
    );
  }

  /** Returns when the object was picked up or the avatar logged out, or Infinity if it may be in the world. */
  private findDepartureMs(id: number, timeMs: number): number {
    if (id >= FIRST_OBJECT_ID) return this.pickups.get(id)?.endMs ?? Infinity;
    const sessions = this.context.history.sessionsByAvatar.get(id)?.filter(({ openedMs }) => openedMs <= timeMs) ?? [];
    return sessions.length > 0 && sessions.at(-1)!.logoutMs < Infinity
      ? Math.max(...sessions.map(({ endedMs }) => endedMs))
      : Infinity;
  }

  private findRequirements(timeMs: number, snapshot: Version[], view: DisplayedView): Requirements {
    const requirements: Requirements = new Map();
    const own = this.context.history.getEntity(view.session.avatarId).findVersionAt(timeMs);
    if (!own) return requirements;
    const others = snapshot.map((version) => ({ version, distance: getDistance(own, version) }));
    const nearest = others
      .filter(({ version, distance }) => !version.itemId && distance < NEARBY_RADIUS)
      .sort((a, b) => a.distance - b.distance)
      .slice(0, 1000);
    nearest.forEach(({ version }, rank) =>
      requirements.set(version.id, { tier: rank < 100 ? 1 : 2, reason: "neighbour" }),
    );
    const firstTierRadius = nearest[99]?.distance ?? NEARBY_RADIUS;
    for (const {
      version: { id, itemId, groupId, performer },
      distance,
    } of others) {
      if (itemId && distance < firstTierRadius) requirements.set(id, { tier: 1, reason: "object" });
      else if (groupId && groupId === own.groupId) requirements.set(id, { tier: 1, reason: "member" });
      else if (performer && distance < PERFORMER_RADIUS) requirements.set(id, { tier: 1, reason: "performer" });
      else if (distance <= PIN_RADIUS && (view.pins.get(id) ?? Infinity) <= timeMs)
        requirements.set(id, { tier: 1, reason: "pin" });
    }
    for (const { partnerId, sinceMs } of view.trades.values())
      if (sinceMs <= timeMs) requirements.set(partnerId, { tier: 1, reason: "trade-partner" });
    return requirements;
  }

  private getSnapshot(gridMs: number): Version[] {
    return getOrCreate(this.snapshots, gridMs, () => this.createSnapshot(gridMs));
  }

  private createSnapshot(timeMs: number): Version[] {
    return [...this.context.history.entities].flatMap(([id, entity]) =>
      Math.min(this.findDepartureMs(id, timeMs), this.minExpiryTimesMs.get(id) ?? Infinity) > timeMs
        ? (entity.findVersionAt(timeMs) ?? [])
        : [],
    );
  }
}

function isTeleport({ publicEvents }: Version): boolean {
  return publicEvents?.some(({ type }) => type === "Teleported") ?? false;
}
