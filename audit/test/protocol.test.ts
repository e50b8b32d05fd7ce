/** The published test vectors, through the audit's own codec, record file and replay. */
import assert from "node:assert/strict";
import { mkdtempSync, readFileSync, rmSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { test } from "node:test";
import { type Codec, decode, encode, ProtocolError } from "../src/protocol/codec";
import { action, clientMessage, entityEvent, gatewayMessage } from "../src/protocol/messages";
import { type EntityState, ViewDecoder } from "../src/protocol/view-decoder";
import { EntryKind, Recorder } from "../src/record/record-file";
import { replayRecord } from "../src/record/replay";

interface ViewStep {
  frame?: string;
  cursor?: string;
  malformed?: unknown;
  expected?: ({ callback: string } & EntityState)[];
}

const readVectors = (name: string) =>
  JSON.parse(readFileSync(new URL(`../../protocol/src/test/resources/${name}`, import.meta.url), "utf8"));
const sessionVectors = readVectors("session-vectors.json");
const viewVectors: { ownAvatarId: number; cases: { name: string; steps: ViewStep[] }[] } =
  readVectors("view-vectors.json");
const codecs: Record<string, Codec<unknown>> = {
  clientMessages: clientMessage,
  gatewayMessages: gatewayMessage,
  actions: action,
  events: entityEvent,
};
const summarizeState = ({ id, version, x, y, z, heading, regionId, ownerNodeId }: EntityState) =>
  `${[id, version, x, y, z, heading, regionId, ownerNodeId]}`;

for (const [section, codec] of Object.entries(codecs)) {
  test(`encodes and decodes the ${section} vectors`, () => {
    assert.ok(sessionVectors[section].length > 0);
    for (const { type, fields, hex } of sessionVectors[section]) {
      assert.deepEqual(decode(codec, Buffer.from(hex, "hex")), { type, ...fields });
      assert.equal(encode(codec, { type, ...fields }).toString("hex"), hex);
    }
  });
}

for (const { name, steps } of viewVectors.cases) {
  test(`decodes the view vector "${name}"`, () => {
    const decodedStates = new Set<string>();
    const decoder = new ViewDecoder(viewVectors.ownAvatarId, {
      onEntity: (entity) => decodedStates.add(summarizeState(entity)),
    });
    for (const { frame, cursor, malformed, expected = [] } of steps) {
      if (cursor !== undefined) assert.equal(decoder.getCursor(), cursor);
      if (malformed) assert.throws(() => decoder.decodeFrame(Buffer.from(frame!, "hex")), ProtocolError);
      else if (frame) decoder.decodeFrame(Buffer.from(frame, "hex"));
      const reported = expected.filter(({ callback }) => callback === "onEnter" || callback === "onUpdate");
      assert.deepEqual(
        reported.map(summarizeState).filter((state) => !decodedStates.has(state)),
        [],
      );
    }
  });
}

test("replays recorded frames, skips ignored ones, and reports malformed ones", (context) => {
  const directory = mkdtempSync(join(tmpdir(), "throng-audit-"));
  context.after(() => rmSync(directory, { recursive: true }));
  const path = join(directory, "record.bin");
  const frame = Buffer.from(viewVectors.cases[0].steps[0].frame!, "hex");
  const recorder = new Recorder(path);
  recorder.writeNote({ type: "session", avatarId: viewVectors.ownAvatarId, partyId: 0, isFinal: false }, 1);
  // More than the reader's buffer, so that an entry straddles two reads.
  for (let count = 0; count < 9; count++) recorder.writeEntry(1, 2, EntryKind.IGNORED, Buffer.alloc(1 << 20));
  recorder.writeEntry(1, 3, EntryKind.RECEIVED, frame);
  recorder.writeEntry(1, 3, EntryKind.RECEIVED, Buffer.of(200));
  recorder.close();
  const types: string[] = [];
  replayRecord(path, (_timeMs, _session, { type }) => types.push(type));
  assert.deepEqual(types, ["session", "entity", "entity", "entity", "frameEnd", "malformed"]);
});
