import assert from "node:assert/strict";
import { test } from "node:test";
import { MalformedMessageError } from "../src/client/bytes.js";
import { encode } from "../src/client/codec.js";
import { entityEventCodec } from "../src/client/game.js";
import type { EntityView } from "../src/client/view.js";
import { ViewDecoder } from "../src/client/view-decoder.js";
import { formatHex, parseHex, readVectors } from "./support/vectors.js";

interface Step {
  nowMs: number;
  requestTimeMs?: number;
  clockReply?: { clientTimeMs: number; gatewayTimeMs: number };
  frame?: string;
  cursor?: string;
  malformed?: boolean;
  expected?: object[];
}

const { ownAvatarId, cases } = readVectors<{ ownAvatarId: number; cases: { name: string; steps: Step[] }[] }>(
  "view-vectors.json",
);

function createDecoder(callbacks: object[]): ViewDecoder {
  const record = (callback: string, entity: EntityView, extraFields = {}) =>
    callbacks.push({ callback, ...entity, customState: formatHex(entity.customState), ...extraFields });
  return new ViewDecoder(ownAvatarId, {
    onEnter: (entity) => record("onEnter", entity),
    onUpdate: (entity, events) =>
      record("onUpdate", entity, { events: events.map((event) => formatHex(encode(entityEventCodec, event))) }),
    onAcknowledged: (_, lastInputSequence) => callbacks.push({ callback: "onAcknowledged", lastInputSequence }),
    onTierChange: (entity) => record("onTierChange", entity),
    onStaleChange: (entity) => record("onStaleChange", entity),
    onLeave: (entity) => record("onLeave", entity),
    onCrowdSummary: (summary) => callbacks.push({ callback: "onCrowdSummary", ...summary }),
    onViewReset: () => callbacks.push({ callback: "onViewReset" }),
    onFrameEnd: () => {},
  });
}

for (const { name, steps } of cases) {
  test(`shared view vector: ${name}`, () => {
    const callbacks: object[] = [];
    const decoder = createDecoder(callbacks);
    for (const { nowMs, requestTimeMs, clockReply, frame, cursor, malformed, expected } of steps) {
      if (requestTimeMs !== undefined) decoder.timer.restart(requestTimeMs);
      if (clockReply) decoder.timer.onClockReply(clockReply.clientTimeMs, clockReply.gatewayTimeMs);
      const applyStep = () =>
        frame === undefined ? decoder.checkStaleness(nowMs) : decoder.decodeFrame(parseHex(frame), nowMs);
      if (cursor !== undefined) {
        assert.equal(formatHex(decoder.exportCursor()), cursor);
      } else if (malformed) {
        assert.throws(applyStep, MalformedMessageError, frame);
      } else {
        applyStep();
        assert.deepEqual(callbacks.splice(0), expected);
      }
    }
  });
}

test("a corrupted frame is decoded or reported as malformed, never anything else", () => {
  let seed = 1;
  const getRandomInt = (bound: number) => (seed = (seed * 48_271) % 2_147_483_647) % bound;
  let malformedCount = 0;
  for (let iteration = 0; iteration < 10_000; iteration++) {
    const frames = cases[getRandomInt(cases.length)]!.steps.flatMap(({ frame }) => (frame ? [parseHex(frame)] : []));
    const corrupted = frames[getRandomInt(frames.length)]!;
    corrupted[getRandomInt(corrupted.length)] = getRandomInt(iteration % 2 === 0 ? 12 : 256);
    const decoder = createDecoder([]);
    try {
      frames.forEach((frame) => decoder.decodeFrame(frame, 0));
    } catch (error) {
      assert.ok(error instanceof MalformedMessageError, `iteration=${iteration}: ${error}`);
      malformedCount++;
    }
  }
  assert.ok(malformedCount > 0);
});
