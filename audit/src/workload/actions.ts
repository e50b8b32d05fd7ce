/** Chooses an avatar's actions from what its own session shows. */
import type { Session } from "../client/session";
import { type Action, type EntityEvent, getDistance } from "../protocol/messages";
import type { Random } from "../random";
import type { Population, Profile } from "./population";

export class ActionChooser {
  constructor(
    private readonly profile: Profile,
    private readonly population: Population,
    private readonly random: Random,
  ) {}

  /** Returns a spontaneous action, or null if the drawn one has no target or item. */
  chooseAction(session: Session): Action | null {
    const { random } = this;
    const { itemIds, roster } = session.state!;
    const itemId = random.pickElement(itemIds);
    const draw = random.nextInteger(0, 99);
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
      return targetId && itemId ? { type: "OfferTrade", targetId, itemId, requestedItemId: 0 } : null;
    }
    if (draw < 83) return itemId ? { type: "Drop", itemId } : null;
    if (draw < 95) {
      const targetId = this.pickTarget(session, "object", 1100);
      return targetId ? { type: "Pickup", targetId } : null;
    }
    return this.chooseGroupAction(session);
  }

  /** Returns the avatar's reply to one of its own events, if any. */
  chooseReply(session: Session, event: EntityEvent): Action | null {
    if (event.type === "Invited") return { type: "JoinGroup", groupId: event.groupId };
    if (event.type !== "TradeOpened") return null;
    const { offererId, offerSequence, receiverId } = event.trade;
    const draw = this.random.nextInteger(0, 99);
    if (offererId === this.profile.avatarId)
      return draw < 20 ? { type: "CancelTrade", targetId: receiverId, offerSequence } : null;
    if (draw < 85)
      return {
        type: "AcceptTrade",
        offererId,
        offerSequence,
        itemId: this.random.pickElement(session.state!.itemIds) ?? 0,
      };
    return draw < 97 ? { type: "DeclineTrade", offererId, offerSequence } : null;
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
