/** The commands and blocks of docs/commands.md, with their avatars in handoffs, trades and logouts. */
import { randomUUID } from "node:crypto";
import { setTimeout as sleep } from "node:timers/promises";
import { type Action, CloseCode } from "../protocol/messages";
import { type Actor, ATTACHED } from "./actor";
import { sortIds, type Trial } from "./trial";

const CHAT: Action = { type: "Chat", groupOnly: false, text: "trial" };

export async function runModerationTrial(trial: Trial): Promise<void> {
  const { field, remoteSite } = trial.setting;
  const actor = await trial.addActor(field);
  const itemIds = sortIds(actor.state.itemIds);
  const [muteId, banId] = [randomUUID(), randomUUID()];
  await Promise.all([actor.teleportTo(remoteSite), trial.applyCommand(actor, { type: "mute" }, muteId)]);
  trial.expectEqual("chat while muted", "FORBIDDEN", await actor.runAction(CHAT));
  trial.expectEqual("muted in the state", true, actor.state.muted);
  await Promise.all([actor.teleportTo(field), trial.applyCommand(actor, { type: "unmute" })]);
  await trial.applyCommand(actor, { type: "mute" }, muteId);
  trial.expectEqual("chat after an unmute and a repeated mute", "OK", await actor.runAction(CHAT));
  trial.expectEqual(
    "requestId of another command",
    400,
    (await trial.sendCommand(actor, { type: "kick" }, muteId)).statusCode,
  );

  actor.sendAction({ type: "Teleport", destination: remoteSite, withGroup: false });
  await trial.applyCommand(actor, { type: "kick" });
  await expectSessionEnd(trial, actor, "kick");
  trial.expectEqual("login after a kick", ATTACHED, await actor.logIn(field));

  const racingLogin = trial.createActor({}, actor.avatarId);
  await Promise.all([racingLogin.startLogin(field), trial.applyCommand(actor, { type: "ban", reason: "é" }, banId)]);
  await Promise.all([
    expectSessionEnd(trial, actor, "ban"),
    expectSessionEnd(trial, racingLogin, "ban during its login"),
  ]);
  trial.expectEqual("login while banned", CloseCode.BANNED, await actor.logIn(field));
  await trial.applyCommand(actor, { type: "unban" });
  await trial.applyCommand(actor, { type: "ban", reason: "é" }, banId);
  trial.expectEqual("login after an unban and a repeated ban", ATTACHED, await actor.logIn(field));
  trial.expectEqual("items after a ban", itemIds, sortIds(actor.state.itemIds));
}

/** An action that is sent after the command's answer must have no result. */
async function expectSessionEnd(trial: Trial, actor: Actor, cause: string): Promise<void> {
  const sequence = actor.session.canSendInput() ? actor.sendAction(CHAT) : -1;
  await actor.waitForEnd();
  trial.expectEqual(`result of a chat after a ${cause}`, null, actor.session.results.get(sequence) ?? null);
}

export async function runBlockTrial(trial: Trial): Promise<void> {
  const { field } = trial.setting;
  const [blocker, other] = await Promise.all([trial.addActor(field), trial.addActor(field)]);
  const targetId = blocker.avatarId;
  const itemIds = sortIds(other.state.itemIds);
  trial.expectEqual("block", "OK", await blocker.runAction({ type: "Block", avatarId: other.avatarId, blocked: true }));
  await blocker.logOut();
  await blocker.logIn(field);
  trial.expectEqual("blocks after a logout", [other.avatarId], blocker.state.blockedIds);
  await other.runAction({ type: "CreateGroup" });
  for (const action of [
    { type: "Push", targetId, dx: 1, dy: 1 },
    { type: "OfferTrade", targetId, itemId: itemIds[0], requestedItemId: 0 },
    { type: "InviteToGroup", targetId },
  ] satisfies Action[])
    trial.expectEqual(`blocked ${action.type}`, "FORBIDDEN", await other.runAction(action));
  trial.expectEqual("items after a blocked offer", itemIds, sortIds(other.state.itemIds));
  await blocker.runAction({ type: "Block", avatarId: other.avatarId, blocked: false });
  trial.expectEqual("push after the block", "OK", await other.runAction({ type: "Push", targetId, dx: 1, dy: 1 }));
  await trial.applyCommand(other, { type: "removeFromGroup" });
  await other.waitUntil("the removal from its group", () => other.state.roster.groupId === 0);
}

/** A gateway withholds the chat and voice of a blocked group member, and the voice of a muted one. */
export async function runSpeechTrial(trial: Trial): Promise<void> {
  const { field, allocateId } = trial.setting;
  const members = [allocateId(), allocateId()];
  const actors = members.map((avatarId) => trial.createActor({ party: members[0], members }, avatarId));
  const [listener, speaker] = actors;
  await Promise.all(actors.map((actor) => actor.logIn(field)));
  for (const actor of actors) await actor.waitUntil("the roster", () => actor.state.roster.memberIds.length === 2);
  const setBlocked = (blocked: boolean) => listener.runAction({ type: "Block", avatarId: speaker.avatarId, blocked });
  const speak = async (hexTag: string) => {
    speaker.session.sendVoice(hexTag);
    for (const groupOnly of [false, true])
      await speaker.runAction({ type: "Chat", groupOnly, text: `${hexTag} ${groupOnly}` });
  };
  const listHeard = (hexTag: string) => [...listener.heard].filter((content) => content.startsWith(hexTag));

  await setBlocked(true);
  await speak("b1");
  listener.session.startAbsence("disconnect", 500);
  await speak("b2");
  // The block applies at a chat's delivery, so the resume must be over before it is lifted.
  await listener.runAction({ type: "Emote", emoteId: 0 });
  const marker = randomUUID();
  await listener.runAction({ type: "Chat", groupOnly: true, text: marker });
  await listener.waitUntil("its own chat", () => listener.heard.has(marker));
  trial.expectEqual("speech of a blocked member", [], [...listHeard("b1"), ...listHeard("b2")]);
  await setBlocked(false);
  await speak("b3");
  await listener.waitUntil("group chat after the block", () => listener.heard.has("b3 true"));
  await trial.applyCommand(speaker, { type: "mute" });
  await speaker.waitUntil("the mute", () => speaker.state.muted);
  await speak("b4");
  await sleep(500);
  trial.expectEqual("speech of a muted member", [], listHeard("b4"));
}

/** A revocation races with a gift of its item, and an erasure with the acceptance of an offer. */
export async function runErasureTrial(trial: Trial): Promise<void> {
  const { field, random } = trial.setting;
  const [giver, receiver] = await Promise.all([trial.addActor(field), trial.addActor(field)]);
  const expectedIds = [...receiver.state.itemIds];
  const [revokedId, offeredId, ...keptIds] = sortIds(giver.state.itemIds);
  const sendOffer = (itemId: number) =>
    giver.sendAction({ type: "OfferTrade", targetId: receiver.avatarId, itemId, requestedItemId: 0 });
  const acceptOffer = (offerSequence: number, itemId: number) =>
    receiver.runAction({ type: "AcceptTrade", offererId: giver.avatarId, offerSequence, itemId });
  const waitForOffer = (sequence: number) =>
    giver.waitUntil(
      "the offer",
      () =>
        giver.session.results.has(sequence) ||
        receiver.state.openTrades.some((trade) => trade.offerSequence === sequence),
    );

  const revocation = trial.sendCommand(giver, { type: "revokeItem", itemId: revokedId });
  await sleep(random.nextInteger(0, 150));
  const giftSequence = sendOffer(revokedId);
  await waitForOffer(giftSequence);
  await acceptOffer(giftSequence, 0);
  const [giftStatus, { statusCode }] = await Promise.all([giver.waitForResult(giftSequence), revocation]);
  if (giftStatus === "OK") expectedIds.push(revokedId);
  if (giftStatus !== "EXPIRED")
    trial.expectEqual(`revocation with a gift that got ${giftStatus}`, giftStatus === "OK" ? 409 : 200, statusCode);
  const returnedIds = giftStatus === "EXPIRED" && statusCode === 409 ? [revokedId] : [];
  trial.expectEqual("items after a revocation", [...returnedIds, offeredId, ...keptIds], await trial.getItemIds(giver));

  const offerSequence = sendOffer(offeredId);
  await waitForOffer(offerSequence);
  const [acceptance] = await Promise.all([
    sleep(random.nextInteger(0, 200)).then(() => acceptOffer(offerSequence, expectedIds[0])),
    trial.applyCommand(giver, { type: "erase" }),
  ]);
  if (acceptance === "OK") expectedIds.splice(0, 1, offeredId);
  await giver.waitForEnd();
  trial.expectEqual(
    `partner's items after an acceptance that got ${acceptance}`,
    sortIds(expectedIds),
    await trial.getItemIds(receiver),
  );
  trial.expectEqual("login after an erasure", CloseCode.BANNED, await giver.logIn(field));
  await sleep(1000);
  trial.expectEqual("items after an erasure", [], await trial.getItemIds(giver));
  await trial.applyCommand(giver, { type: "unban" });
  trial.expectEqual("login to the empty account", ATTACHED, await giver.logIn(field));
  trial.expectEqual("items of the empty account", [], giver.state.itemIds);
}
