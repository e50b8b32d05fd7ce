/** Chooses an avatar's actions from what its own session shows. */
import type { Session } from "../client/session";
import { type Action, type AvatarState, type EntityEvent, FIRST_OBJECT_ID, getDistance } from "../protocol/messages";
import type { Random } from "../random";
import type { Population, Profile } from "./population";

export class ActionChooser {
  constructor(
    private readonly profile: Profile,
    private readonly population: Population,
    private readonly random: Random,
    private readonly findState: (avatarId: number) => AvatarState | null | undefined,
  ) {}

  /** Returns a spontaneous action, or null if the drawn one has no target or item. */
  chooseAction(session: Session): Action | null {
    const { random } = this;
    const { itemIds, roster } = session.state!;
    const itemId = random.pickElement(itemIds);
    const draw = random.nextInteger(0, 99);
    if (draw < 4) return this.chooseIrregularAction(session);
    if (draw < 8) return { type: "Emote", emoteId: random.nextInteger(0, 15) };
    if (draw < 25) {
      const text = `é${random.nextInteger(0, 1e9)}`.padEnd(random.nextBoolean(0.05) ? 255 : 0, "x");
      return { type: "Chat", groupOnly: random.nextBoolean(roster.groupId ? 0.5 : 0.05), text };
    }
    if (draw < 50) {
      const targetId = this.pickTarget(session, "avatar", 1100);
      return targetId
        ? { type: "Push", targetId, dx: random.nextInteger(-200, 200), dy: random.nextInteger(-200, 200) }
        : null;
    }
    if (draw < 78) {
      const targetId = this.pickTarget(session, "avatar", 10_000);
      return targetId && itemId
        ? { type: "OfferTrade", targetId, itemId, requestedItemId: this.pickRequestedItem(targetId) }
        : null;
    }
    if (draw < 83) return itemId ? { type: "Drop", itemId } : null;
    if (draw < 95) {
      const targetId = this.pickTarget(session, "object", 1100);
      return targetId ? { type: "Pickup", targetId } : null;
    }
    return this.chooseGroupAction(session);
  }

  /** The audit's rules reject a first byte of 0, throw on 1, and return too large a state for over 248 bytes. */
  chooseCustomAction(): Action {
    const byteCount = this.random.nextBoolean(0.1) ? this.random.nextInteger(244, 256) : this.random.nextInteger(1, 8);
    return { type: "Custom", payload: Buffer.alloc(byteCount, this.random.nextInteger(0, 30)).toString("hex") };
  }

  /** Returns the avatar's reply to one of its own events, if any. */
  chooseReply(session: Session, event: EntityEvent): Action | null {
    if (event.type === "Invited") return { type: "JoinGroup", groupId: event.groupId };
    if (event.type !== "TradeOpened") return null;
    const { offererId, offerSequence, receiverId, requestedItemId } = event.trade;
    const draw = this.random.nextInteger(0, 99);
    if (offererId === this.profile.avatarId)
      return draw < 20 ? { type: "CancelTrade", targetId: receiverId, offerSequence } : null;
    if (draw < 70 && requestedItemId) return { type: "AcceptTrade", offererId, offerSequence, itemId: requestedItemId };
    if (draw < 5) return { type: "AcceptTrade", offererId, offerSequence, itemId: 0 };
    if (draw < 85)
      return {
        type: "AcceptTrade",
        offererId,
        offerSequence,
        itemId: this.random.pickElement(session.state!.itemIds) ?? 0,
      };
    return draw < 97 ? { type: "DeclineTrade", offererId, offerSequence } : null;
  }

  /** Returns a well-formed action that names the avatar itself, the wrong kind of entity, or what is not the avatar's. */
  private chooseIrregularAction(session: Session): Action {
    const { avatarId, itemIds, openTrades } = session.state!;
    const itemId = itemIds[0] ?? 1;
    const otherId = this.random.pickElement(this.population.profiles)!.avatarId;
    const objectId = this.pickTarget(session, "object", 1100) ?? FIRST_OBJECT_ID;
    const otherTrade = this.findState(otherId)?.openTrades[0];
    const { offererId, offerSequence } = this.random.pickElement([otherTrade, openTrades[0]]) ?? {
      offererId: otherId,
      offerSequence: 1,
    };
    return this.random.pickElement<Action>([
      { type: "Push", targetId: avatarId, dx: 1, dy: 1 },
      { type: "Push", targetId: objectId, dx: 1, dy: 1 },
      { type: "Push", targetId: otherId, dx: 1, dy: 1 },
      { type: "OfferTrade", targetId: avatarId, itemId, requestedItemId: 0 },
      { type: "OfferTrade", targetId: objectId, itemId, requestedItemId: 0 },
      { type: "OfferTrade", targetId: otherId, itemId, requestedItemId: itemId },
      { type: "AcceptTrade", offererId, offerSequence, itemId },
      { type: "DeclineTrade", offererId, offerSequence },
      { type: "Drop", itemId: openTrades[0]?.itemId ?? 1 },
      { type: "Pickup", targetId: otherId },
      { type: "InviteToGroup", targetId: avatarId },
      { type: "Custom", payload: "00" },
    ])!;
  }

  private pickRequestedItem(targetId: number): number {
    return this.random.nextBoolean(0.3) ? (this.random.pickElement(this.findState(targetId)?.itemIds ?? []) ?? 0) : 0;
  }

  private chooseGroupAction(session: Session): Action | null {
    const { groupId } = session.state!.roster;
    if (this.profile.partyId) return null;
    if (groupId && (this.profile.isApplicant || this.random.nextBoolean(0.3))) return { type: "LeaveGroup" };
    if (this.profile.isApplicant) return null;
    if (!groupId) return { type: "CreateGroup" };
    const target = this.random.pickElement(
      this.population.profiles.filter((other) => !other.partyId && !other.isApplicant && other !== this.profile),
    );
    return target ? { type: "InviteToGroup", targetId: target.avatarId } : null;
  }

  /** All avatars rank targets alike, so a few targets get most of the traffic. Other runs' entities are left alone. */
  private pickTarget(session: Session, kind: "avatar" | "object", reach: number): number | undefined {
    const { firstAvatarId, profiles } = this.population;
    const candidateIds = session.view
      .getFirstTier()
      .slice(1)
      .filter((entity) => (kind === "object" ? entity.itemId !== 0 : profiles[entity.id - firstAvatarId] !== undefined))
      .filter((entity) => getDistance(entity, session.state!.position) < reach)
      .map((entity) => entity.id);
    return this.random.pickZipfElement(candidateIds.sort((a, b) => b - a));
  }
}
