import type { ThrongClient } from "../client/index.js";
import { createButton } from "../common/dom.js";
import { appendLog } from "./message-log.js";
import type { Player } from "./player.js";

/** Members can have different owners, so their versions of one teleport arrive in different frames. */
const COLLECTION_TIME_MS = 1_000;
const GROUP_RADIUS = 3_000;

/** Tells both sides when a member's teleport leaves another behind. */
export function reportSeparatedMembers(client: ThrongClient, player: Player): void {
  const travellerIdsByTeleport = new Map<string, Set<number>>();

  function reportTeleport(actorId: number, travellerIds: Set<number>): void {
    const { avatarId, roster } = client.getState()!;
    const actor = client.findEntity(actorId);
    const remainingIds = roster.memberIds.filter((id) => {
      const member = client.findEntity(id);
      return (
        !travellerIds.has(id) && actor && member && Math.hypot(member.x - actor.x, member.y - actor.y) > GROUP_RADIUS
      );
    });
    if (remainingIds.includes(avatarId)) {
      const follow = createButton("Follow", () => followMember(actorId));
      appendLog("warning", `#${actorId} teleported without you. `, follow);
    } else if (travellerIds.has(avatarId) && remainingIds.length > 0) {
      const names = remainingIds.map((id) => `#${id}`).join(", ");
      appendLog("warning", `${names} stayed behind: only members within 30 m teleport together.`);
    }
  }

  function followMember(memberId: number): void {
    const member = client.findEntity(memberId);
    if (!member) return appendLog("warning", `#${memberId} is offline`);
    const destination = { x: member.x, y: member.y, z: member.z };
    void player.performAction({ type: "Teleport", destination, withGroup: false });
  }

  client.addListener({
    onUpdate(entity, events) {
      for (const { actorId, actorSequence } of events.filter((event) => event.type === "Teleported")) {
        if (!client.getState()!.roster.memberIds.includes(actorId)) continue;
        const key = `${actorId}:${actorSequence}`;
        const travellerIds = travellerIdsByTeleport.get(key) ?? new Set<number>();
        if (travellerIds.size === 0) {
          setTimeout(() => {
            travellerIdsByTeleport.delete(key);
            reportTeleport(actorId, travellerIds);
          }, COLLECTION_TIME_MS);
        }
        travellerIdsByTeleport.set(key, travellerIds.add(entity.id));
      }
    },
  });
}
