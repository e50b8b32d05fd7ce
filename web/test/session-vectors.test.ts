import assert from "node:assert/strict";
import { test } from "node:test";
import { MalformedMessageError } from "../src/client/bytes.js";
import { type Codec, decode, encode, long } from "../src/client/codec.js";
import { actionCodec, entityEventCodec } from "../src/client/game.js";
import { clientMessageCodec, gatewayMessageCodec } from "../src/client/messages.js";
import { formatHex, parseHex, readVectors } from "./support/vectors.js";

interface Vector {
  type: string;
  fields: object;
  hex: string;
}

const BYTE_FIELDS = ["cursor", "padding", "frame", "customState", "payload", "state"];
const CODECS: Record<string, Codec<unknown>> = {
  clientMessages: clientMessageCodec,
  inputMessages: clientMessageCodec,
  gatewayMessages: gatewayMessageCodec,
  actions: actionCodec,
  events: entityEventCodec,
};

const toValue = ({ type, fields }: Vector) => ({ type, ...fields });
const vectors = readVectors<Record<string, Vector[]>>("session-vectors.json", (key, value) => {
  if (key === "action") return value === null ? undefined : toValue(value as Vector);
  return BYTE_FIELDS.includes(key) && typeof value === "string" ? parseHex(value) : value;
});

for (const [section, codec] of Object.entries(CODECS)) {
  test(`${section} encode and decode as the shared vectors say`, () => {
    assert.ok(vectors[section]!.length > 0);
    for (const vector of vectors[section]!) {
      assert.equal(formatHex(encode(codec, toValue(vector))), vector.hex, vector.type);
      assert.deepEqual(decode(codec, parseHex(vector.hex)), toValue(vector));
    }
  });
}

test("every truncated or extended gateway message is malformed", () => {
  for (const { hex } of vectors.gatewayMessages!) {
    const prefixes = Array.from({ length: hex.length / 2 }, (_, length) => hex.slice(0, 2 * length));
    for (const malformed of [...prefixes, `${hex}00`]) {
      assert.throws(() => decode(gatewayMessageCodec, parseHex(malformed)), MalformedMessageError, malformed);
    }
  }
});

test("an integer is exact up to 2^53 - 1, and malformed beyond", () => {
  for (let exponent = 0; exponent <= 53; exponent++) {
    for (const value of [2 ** exponent - 1, -(2 ** Math.min(52, exponent))])
      assert.equal(decode(long, encode(long, value)), value);
  }
  assert.throws(() => decode(long, parseHex("80 80 80 80 80 80 80 20")), MalformedMessageError);
});
