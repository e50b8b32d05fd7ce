import assert from "node:assert/strict";
import { test } from "node:test";
import { SegmentStream } from "../src/client/segment-stream";

test("delivers each message once and in order from reversed and repeated packets", () => {
  const packets: Buffer[] = [];
  const received: Buffer[] = [];
  const sender = new SegmentStream({ sendPacket: (packet) => packets.push(packet), onMessage: () => {} });
  const receiver = new SegmentStream({ sendPacket: () => {}, onMessage: (message) => received.push(message) });
  const messages = [1, 1138, 1139, 5000].map((byteCount, index) => Buffer.alloc(byteCount, index));
  messages.forEach((message) => sender.sendMessage(message));

  for (const packet of [...packets.toReversed(), ...packets]) receiver.receivePacket(packet);

  assert.deepEqual(received, messages);
});
