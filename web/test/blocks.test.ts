import assert from "node:assert/strict";
import { test } from "node:test";
import { FakeGateways } from "./support/fake-gateways.js";

test("a blocked avatar's group chat and voice reach no listener until the block is lifted", async (context) => {
  const [gateways, socket] = await FakeGateways.createLoggedIn(context);
  const heard: string[] = [];
  gateways.client.addListener({
    onGroupChat: ({ id }) => heard.push(`chat ${id}`),
    onVoice: (id) => heard.push(`voice ${id}`),
  });
  let sequence = 0;
  for (const blocked of [true, false]) {
    socket.deliverOwnVersion(0, gateways.client.getState()!.lastInputSequence, {
      type: "BlockChanged",
      avatarId: 8,
      blocked,
    });
    for (const speakerId of [8, 9]) {
      socket.deliver({ type: "GroupChat", groupId: 5, sequence: ++sequence, speakerId, inputSequence: 1, text: "hi" });
      socket.deliver({ type: "Voice", speakerId, sessionEpoch: 1, sequence, frame: Uint8Array.of(1) });
    }
  }
  assert.deepEqual(heard, ["chat 9", "voice 9", "chat 8", "voice 8", "chat 9", "voice 9"]);
});
