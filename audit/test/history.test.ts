import assert from "node:assert/strict";
import { test } from "node:test";
import { History, type SessionHistory } from "../src/check/history";

const AVATAR_ID = 1;

/** Each session is open for ever and has no inputs, unless its fields say otherwise. */
function createHistory(...sessions: Partial<SessionHistory>[]): History {
  const history = new History();
  const defaults = { logoutMs: Infinity, endedMs: Infinity, inputs: [] };
  history.sessionsByAvatar.set(
    AVATAR_ID,
    sessions.map((session) => ({ ...defaults, ...session }) as SessionHistory),
  );
  return history;
}

test("an avatar is online until its newest session logs out, although a fenced session stays open", () => {
  const history = createHistory(
    { epoch: 1, attachedMs: 0 },
    { epoch: 2, attachedMs: 2000, logoutMs: 5000, endedMs: 5100 },
  );
  assert.ok(history.isOnline(AVATAR_ID, 1000, 4999));
  assert.ok(!history.isOnline(AVATAR_ID, 6000, 7000));
});

test("the logout of an older session does not take a newer one offline", () => {
  const history = createHistory(
    { epoch: 1, attachedMs: 0, logoutMs: 1000, endedMs: 1100 },
    { epoch: 2, attachedMs: 2000 },
  );
  assert.ok(history.isOnline(AVATAR_ID, 6000, 7000));
});

test("an avatar whose input waited 60 s is online only from its restoration on", () => {
  const inputs = [{ dueMs: 1000, acknowledgedMs: 62_000 }] as SessionHistory["inputs"];
  const history = createHistory({ epoch: 1, attachedMs: 0, inputs });
  assert.ok(history.isOnline(AVATAR_ID, 50_000, 60_000));
  assert.ok(!history.isOnline(AVATAR_ID, 61_000, 62_500));
  assert.ok(history.isOnline(AVATAR_ID, 62_001, 63_500));
});
