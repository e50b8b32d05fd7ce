/** The login queue of docs/admission.md. Every other avatar of the run has `PRIORITY_ROLE`, and passes it. */
import { setTimeout as sleep } from "node:timers/promises";
import type { Actor } from "./actor";
import type { Trial } from "./trial";

export const PRIORITY_ROLE = "audit";
const GROUP_SIZES = [3, 1, 6, 2, 5];
/** A closed login stays in the queue for 5 s, which is a known issue. */
const HOLD_MS = 7000;
/** Longer than the time in which the failover of a gateway or a home shard can separate two members' answers. */
const SPREAD_MS = 3000;

export async function runQueueTrial(trial: Trial): Promise<void> {
  const { api, field, allocateId } = trial.setting;
  const reserveAvatars = (reservedAvatars: number) =>
    api.callForBody("PATCH", "/api/settings", {
      admission: { maxQueuedAvatars: 100, priorityRoles: [PRIORITY_ROLE], reservedAvatars },
    });
  const isAttached = ({ session }: Actor) => session.state !== null;
  await reserveAvatars(100_000);
  await sleep(SPREAD_MS);

  const groups: Actor[][] = [];
  for (const size of GROUP_SIZES) {
    const members = Array.from({ length: size }, allocateId);
    const group = members.map((id) =>
      trial.createActor({ roles: [], ...(size > 1 && { party: members[0], members }) }, id),
    );
    const startMs = trial.getTimeMs();
    await Promise.all(group.map((actor) => actor.startLogin(field)));
    for (const actor of group)
      await actor.waitUntil(
        "the first position",
        () => actor.session.queuePosition !== null || isAttached(actor) || actor.session.hasEnded,
      );
    trial.expectWithin("first position", 5000, startMs);
    groups.push(group);
  }
  const actors = groups.flat();
  const leavers = groups.splice(1, 1).flat();
  leavers.forEach((actor) => actor.close());
  await sleep(HOLD_MS);
  trial.expectEqual(
    "logins without room that were admitted",
    [],
    actors.filter(isAttached).map(({ avatarId }) => avatarId),
  );

  const { hotspotLimit, avatarCount, absentCount } = await api.callForBody("GET", "/api/admission");
  await reserveAvatars(Math.max(0, Math.floor(0.99 * hotspotLimit) - avatarCount - absentCount - 10));
  await sleep(SPREAD_MS);
  for (const group of groups.filter((members) => members.some(isAttached)))
    for (const actor of group)
      await actor.waitUntil("the admission with its group", () => isAttached(actor) || actor.session.hasEnded);
  await reserveAvatars(0);
  for (const actor of groups.flat()) {
    await actor.waitUntil("the admission", () => isAttached(actor) || actor.session.hasEnded);
    trial.expectEqual(`close code of queued avatar=${actor.avatarId}`, 0, actor.session.closeCode);
  }
  for (const { avatarId } of leavers)
    trial.expectEqual(
      "avatar that left the queue is online",
      false,
      (await api.callRoute("GET", `/api/avatars/${avatarId}`)).body.online ?? false,
    );
}
