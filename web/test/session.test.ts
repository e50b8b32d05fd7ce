import assert from "node:assert/strict";
import { test } from "node:test";
import { encode } from "../src/client/codec.js";
import type { Input } from "../src/client/index.js";
import { MAX_UNACKNOWLEDGED_INPUTS } from "../src/client/limits.js";
import { ListenerSet } from "../src/client/listener.js";
import { FRAGMENT_TAG, LAST_FRAGMENT_TAG } from "../src/client/message-fragments.js";
import { gatewayMessageCodec } from "../src/client/messages.js";
import { SilenceAdjustment } from "../src/client/silence-adjustment.js";
import { ENDPOINTS, FakeGateways, INITIAL_STATE, listAddresses } from "./support/fake-gateways.js";

const STEP: Input = { dx: 5, dy: 0, dz: 0, heading: 0 };
const EMOTE: Input = { ...STEP, action: { type: "Emote", emoteId: 1 } };

test("login passes over a silent address, and repeats its sessionId with its age after a lost connection", async (context) => {
  const gateways = new FakeGateways(context, listAddresses(2));
  const startMs = performance.now();
  gateways.onConnect = (socket) => (socket.responsive = gateways.sockets.length > 1);
  await gateways.advance(450);
  gateways.sockets[1]!.close(4008);
  await gateways.advance(800);
  const logins = gateways.sockets.flatMap((socket) => socket.listReceived("Login"));
  assert.equal(logins.length, 2);
  assert.deepEqual(logins[1], { ...logins[0], ageMs: logins[1]!.ageMs });
  const agesMs = logins.map((login) => login.ageMs);
  assert.deepEqual(
    agesMs,
    gateways.sockets.flatMap((socket) => socket.loginTimesMs).map((timeMs) => timeMs - startMs),
  );
  assert.ok(agesMs[0]! >= 350 && agesMs[1]! > agesMs[0]!, `agesMs=${agesMs}`);
});

test("login moves only to a gateway that answers a ping, past three that are partitioned", async (context) => {
  const gateways = new FakeGateways(context, listAddresses(4));
  gateways.onConnect = (socket) => (socket.partitioned = gateways.sockets.length <= 3);
  await gateways.advance(2_000);
  assert.deepEqual(
    gateways.sockets.map((socket) => socket.listReceived("Login").length),
    [1, 0, 0, 1],
  );
});

for (const [seedCount, timeoutMs, maxSocketCount] of [
  [1, 1_500, 8],
  [3, 350, 3],
] as const) {
  test(`with seedCount=${seedCount}, a rejected token ends the login within ${timeoutMs} ms`, async (context) => {
    const gateways = new FakeGateways(context, listAddresses(seedCount));
    gateways.onConnect = (socket) => {
      socket.responsive = false;
      setTimeout(() => socket.close(4004), 1);
    };
    await gateways.advance(timeoutMs);
    assert.deepEqual(gateways.events, ["closed UNAUTHORIZED"]);
    const socketCount = gateways.sockets.length;
    assert.ok(socketCount <= maxSocketCount, `socketCount=${socketCount}`);
    await gateways.advance(2_000);
    assert.equal(gateways.sockets.length, socketCount);
  });
}

test("a close code ends the session although an error event precedes it", async (context) => {
  const [gateways, active] = await FakeGateways.createLoggedIn(context);
  active.closeUncleanly(4003);
  assert.deepEqual(gateways.events, ["closed EXPIRED"]);
});

test("a rejected token costs only a standby while frames arrive", async (context) => {
  const [gateways, active] = await FakeGateways.createLoggedIn(context);
  gateways.onConnect = (socket) => setTimeout(() => socket.close(4004), 1);
  gateways.sockets.slice(1).forEach((socket) => socket.close(1006));
  await gateways.advance(12_000, active);
  assert.ok(gateways.sockets.length > 3);
  assert.deepEqual(gateways.events, []);
});

test("the client fails over only when fragments stop arriving", async (context) => {
  const [gateways, active] = await FakeGateways.createLoggedIn(context);
  active.responsive = false;
  gateways.client.sendInput(STEP);
  const voice = {
    type: "Voice",
    speakerId: 8,
    sessionEpoch: 1,
    sequence: 1,
    frame: Uint8Array.of(1, 2, 3, 4, 5, 6),
  } as const;
  for (const byte of encode(gatewayMessageCodec, voice)) {
    active.deliverBytes(Uint8Array.of(FRAGMENT_TAG, byte));
    await gateways.advance(700);
  }
  assert.deepEqual(gateways.listResumedSockets(), []);
  active.deliverBytes(Uint8Array.of(LAST_FRAGMENT_TAG));
  assert.deepEqual(gateways.events, ["voice 8 1,2,3,4,5,6"]);
  active.deliverBytes(Uint8Array.of(FRAGMENT_TAG, 0));
  await gateways.advance(1_050);
  assert.equal(gateways.listResumedSockets().length, 1);
});

test("on a long path, the silence timeout is longer only while frames show losses", () => {
  const adjustment = new SilenceAdjustment(0);
  assert.equal(adjustment.recordFrame(1, 300, 1_000), 0);
  assert.equal(adjustment.recordFrame(200, 0, 1_000), 1_190);
  assert.equal(adjustment.recordFrame(200, 100, 10_000), -50);
  assert.equal(adjustment.recordFrame(200, 250, 11_000), 1_190);
  assert.equal(adjustment.recordFrame(200, 0, 40_999), 1_190);
  assert.equal(adjustment.recordFrame(200, 0, 41_000), -50);
});

test("two standbys lie in distinct failure domains, and a closed one is replaced", async (context) => {
  const [gateways, active] = await FakeGateways.createLoggedIn(context);
  gateways.sockets[1]!.close(4007);
  await gateways.advance(12_000, active);
  const domains = gateways.sockets.filter((socket) => !socket.closed).map((socket) => socket.endpoint.failureDomain);
  assert.deepEqual(domains.sort(), ["rack-1", "rack-2", "rack-3"]);
  assert.deepEqual([gateways.sockets.length, active.listReceived("Ping").length, gateways.events], [4, 0, []]);
});

test("a standby that leaves the list is replaced 1 to 3 s later", async (context) => {
  const [gateways, active] = await FakeGateways.createLoggedIn(context);
  const standby = gateways.sockets[1]!;
  active.deliver({
    type: "StandbyCandidates",
    delayMs: 0,
    gateways: ENDPOINTS.filter((endpoint) => endpoint !== standby.endpoint),
  });
  await gateways.advance(995, active);
  assert.deepEqual([gateways.sockets.length, standby.closed], [3, true]);
  await gateways.advance(2_100, active);
  assert.deepEqual([gateways.sockets.length, standby.closed], [4, true]);
});

test("a silent gateway is replaced by a standby that answers, which gets the cursor, pins and unacknowledged inputs", async (context) => {
  const [gateways, active] = await FakeGateways.createLoggedIn(context);
  gateways.client.setPinned(9, true);
  for (let count = 0; count < 131; count++) gateways.client.sendInput(STEP);
  active.deliverOwnVersion(5, 11);
  active.responsive = gateways.sockets[1]!.responsive = false;
  await gateways.advance(255);
  const standby = gateways.sockets[2]!;
  assert.deepEqual(gateways.listResumedSockets(), [standby]);
  assert.deepEqual(standby.listReceived("Resume"), [
    {
      type: "Resume",
      sessionId: active.listReceived("Login")[0]!.sessionId,
      sessionEpoch: 1,
      regionId: 65,
      version: 3,
      acknowledgedSequence: 11,
      pinnedIds: [9],
      cursor: Uint8Array.of(4, 1, 14, 6, 0x82, 1, 0),
      groupCursors: [],
    },
  ]);
  assert.deepEqual(
    standby.listReceived("Inputs").map(({ firstSequence, inputs }) => [firstSequence, inputs.length]),
    [
      [12, 128],
      [140, 2],
    ],
  );
  active.deliverOwnVersion(5, 12);
  assert.equal(gateways.client.getState()!.version, 3);
  assert.equal(gateways.client.getPredictedPose()!.x, 100 + 131 * 5);
});

test("group chat moves the cursor of the next resume, and reaches onUpdate unless a listener has onGroupChat", async (context) => {
  const [gateways, active] = await FakeGateways.createLoggedIn(context);
  const calls: string[] = [];
  gateways.client.addListener({
    onUpdate: ({ id, version }, events) => calls.push(`update ${id}@${version} ${JSON.stringify(events)}`),
  });
  gateways.client.addListener({
    onUpdate: () => calls.push("unexpected"),
    onGroupChat: ({ id }, { text }) => calls.push(`chat ${id} ${text}`),
    onGroupChatGap: (groupId) => calls.push(`gap ${groupId}`),
  });
  active.deliver({ type: "GroupPosition", cursor: { groupId: 4, sequence: 1, joinRosterVersion: 0 }, gap: false });
  active.deliver({ type: "GroupPosition", cursor: { groupId: 5, sequence: 70, joinRosterVersion: 51 }, gap: true });
  active.deliver({ type: "GroupChat", groupId: 5, sequence: 72, speakerId: 8, inputSequence: 900, text: "hi" });
  active.deliver({ type: "GroupEnded", groupId: 4, gap: false });
  active.deliver({ type: "ResetRequired" });
  assert.deepEqual(calls, [
    "gap 5",
    'update 8@0 [{"type":"Chatted","sequence":900,"groupId":5,"text":"hi"}]',
    "chat 8 hi",
  ]);
  assert.deepEqual(active.listReceived("Resume")[0]!.groupCursors, [
    { groupId: 5, sequence: 72, joinRosterVersion: 51 },
  ]);
});

test("a client asks for its teleport's position once a second, and reports each change and call", async (context) => {
  const [gateways, active] = await FakeGateways.createLoggedIn(context);
  const positions: number[] = [];
  gateways.client.addListener({ onQueuePosition: (position) => positions.push(position) });
  gateways.client.setWaitingForTeleport(true);
  await gateways.advance(2_500, active);
  for (const position of [2, 2, 1, 0, 0]) active.deliver({ type: "QueuePosition", position });
  gateways.client.setWaitingForTeleport(false);
  active.deliver({ type: "QueuePosition", position: 0 });
  await gateways.advance(2_000, active);

  assert.equal(active.listReceived("WaitForTeleport").length, 3);
  assert.deepEqual(positions, [2, 1, 0, 0]);
});

test("inputs leave in threes while the gateway stays late, and actions at once", async (context) => {
  const [gateways, active] = await FakeGateways.createLoggedIn(context);
  const step = { dx: 1, dy: 0, dz: 0, heading: 0 };
  const listCounts = () => active.listReceived("Inputs").map((message) => message.inputs.length);
  active.deliver({ type: "Late" });
  gateways.client.sendInput(step);
  active.deliver({ type: "Late" });
  for (let index = 0; index < 4; index++) gateways.client.sendInput(step);
  gateways.client.sendInput({ ...step, action: { type: "Emote", emoteId: 1 } });
  gateways.client.sendInput(step);
  assert.deepEqual(listCounts(), [1, 3, 2]);

  await gateways.advance(200, active);
  assert.deepEqual(listCounts(), [1, 3, 2, 1]);
});

for (const reportCount of [1, 2]) {
  const timeoutMs = 750 * reportCount;
  test(`a gateway is suspected ${timeoutMs} ms after ${reportCount} reports that it is late`, async (context) => {
    const [gateways, active] = await FakeGateways.createLoggedIn(context);
    for (let count = 0; count < reportCount; count++) active.deliver({ type: "Late" });
    active.responsive = false;
    await gateways.advance(timeoutMs - 20);
    assert.deepEqual(
      gateways.sockets.flatMap((socket) => socket.listReceived("Ping")),
      [],
    );
    await gateways.advance(50);
    assert.equal(gateways.listResumedSockets().length, 1);
  });
}

test("a login opens few connections while handshakes are slow", async (context) => {
  const gateways = new FakeGateways(context, listAddresses(1));
  gateways.onConnect = (socket) => (socket.responsive = false);
  await gateways.advance(650);
  assert.equal(gateways.sockets.length, 1);
  await gateways.advance(1_300);
  assert.equal(gateways.sockets.length, 2);
});

test("a gateway is kept without acknowledgements until it reports a disconnection", async (context) => {
  const [gateways, active] = await FakeGateways.createLoggedIn(context);
  gateways.client.sendInput(STEP);
  await gateways.advance(10_000, active);
  assert.deepEqual(
    gateways.sockets.flatMap((socket) => socket.listReceived("Ping")),
    [],
  );
  gateways.sockets[1]!.partitioned = true;
  active.deliverHealth(false);
  await gateways.advance(30, active);
  assert.deepEqual(gateways.listResumedSockets(), [gateways.sockets[2]]);
});

test("an outage of the cluster costs one further connection in 5 s, and no resume", async (context) => {
  const [gateways, active] = await FakeGateways.createLoggedIn(context);
  gateways.onConnect = (socket) => (socket.partitioned = true);
  gateways.sockets.forEach(gateways.onConnect);
  active.deliverHealth(false);
  await gateways.advance(9_000, active);
  assert.deepEqual([gateways.sockets.length, gateways.listResumedSockets()], [5, []]);
});

test("a login is repeated if its connection ends before the first frame", async (context) => {
  const gateways = new FakeGateways(context);
  await gateways.advance(20);
  gateways.sockets[0]!.deliver({ type: "Attached", sessionEpoch: 1, state: INITIAL_STATE });
  gateways.sockets[0]!.close(4008);
  await gateways.advance(400);
  assert.equal(gateways.sockets.flatMap((socket) => socket.listReceived("Login")).length, 2);
  assert.deepEqual(gateways.listResumedSockets(), []);
});

test("standbys open only after the delay that the gateway names", async (context) => {
  const gateways = new FakeGateways(context);
  await gateways.advance(20);
  const active = gateways.sockets[0]!;
  active.deliverAttached(INITIAL_STATE);
  active.deliver({ type: "StandbyCandidates", gateways: ENDPOINTS, delayMs: 3_000 });
  await gateways.advance(2_950, active);
  assert.equal(gateways.sockets.length, 1);
  await gateways.advance(100, active);
  assert.equal(gateways.sockets.length, 3);
});

test("a blocked main thread marks the view stale but causes no failover", async (context) => {
  const [gateways, active] = await FakeGateways.createLoggedIn(context);
  gateways.block(3_000);
  await gateways.advance(20);
  assert.equal(gateways.client.findEntity(7)!.stale, true);
  active.deliverFrame();
  assert.equal(gateways.client.findEntity(7)!.stale, false);
  assert.equal(gateways.listResumedSockets().length, 0);
});

test("a redirect uses a standby among its alternatives instead of a new connection", async (context) => {
  const [gateways, active] = await FakeGateways.createLoggedIn(context);
  const standby = gateways.sockets[2]!;
  const gateway = ENDPOINTS.find((endpoint) => gateways.sockets.every((socket) => socket.endpoint !== endpoint))!;
  active.deliver({ type: "Redirect", gateway, alternativeIds: [standby.endpoint.nodeId] });
  assert.deepEqual([gateways.sockets.length, standby.received.at(-1)!.type], [3, "Prepare"]);
});

test("a migration switches at the first acknowledgement after Ready, and drops replayed voice frames", async (context) => {
  const [gateways, active] = await FakeGateways.createLoggedIn(context);
  active.deliver({ type: "Redirect", gateway: ENDPOINTS[1]!, alternativeIds: [] });
  await gateways.advance(1_500, active);
  const target = gateways.sockets.at(-1)!;
  gateways.client.sendInput(STEP);
  assert.deepEqual(
    target.received.map(({ type }) => type),
    ["Hello", "Prepare"],
  );
  gateways.client.sendInput(STEP);
  target.deliver({ type: "Ready" });
  assert.equal(target.received.length, 2);
  active.deliverOwnVersion(0, 11);
  assert.deepEqual(
    active.received.slice(-2).map(({ type }) => type),
    ["Inputs", "Release"],
  );
  assert.deepEqual(
    target.received.slice(2).map(({ type }) => type),
    ["Resume", "Inputs"],
  );
  const createVoice = (sessionEpoch: number, sequence: number) =>
    ({ type: "Voice", speakerId: 8, sessionEpoch, sequence, frame: Uint8Array.of(sessionEpoch, sequence) }) as const;
  active.deliver(createVoice(1, 5));
  [createVoice(1, 4), createVoice(1, 5), createVoice(1, 6), createVoice(2, 1), createVoice(1, 7)].forEach((voice) =>
    target.deliver(voice),
  );
  assert.deepEqual(gateways.events, ["voice 8 1,5", "voice 8 1,6", "voice 8 2,1"]);
});

for (const method of ["close", "reconnect"] as const) {
  test(`onLoggedIn may call ${method} when ResetRequired precedes the first frame`, async (context) => {
    const gateways = new FakeGateways(context);
    gateways.client.addListener({ onLoggedIn: () => gateways.client[method]() });
    await gateways.advance(20);
    const first = gateways.sockets[0]!;
    first.deliver({ type: "Attached", sessionEpoch: 1, state: INITIAL_STATE });
    first.deliver({ type: "ResetRequired" });
    await gateways.advance(2_000);
    assert.deepEqual(gateways.events, method === "close" ? ["closed CLOSED_BY_APPLICATION"] : []);
    const resume = gateways.listResumedSockets()[0]?.listReceived("Resume")[0];
    assert.equal(resume?.cursor.length, method === "close" ? undefined : 0);
  });
}

test("a hidden tab sends an input every second, so that its cursor's own version stays recent", async (context) => {
  const [gateways, active] = await FakeGateways.createLoggedIn(context);
  await gateways.advance(2_000, active);
  assert.equal(active.listReceived("Inputs").length, 0);
  Object.assign(globalThis, { document: { hidden: true } });
  try {
    await gateways.advance(2_500, active);
  } finally {
    Reflect.deleteProperty(globalThis, "document");
  }
  assert.equal(active.listReceived("Inputs").length, 3);
});

test("a hidden tab without frames sends idle inputs while it is connected, until its queue is full", async (context) => {
  const [gateways] = await FakeGateways.createLoggedIn(context);
  gateways.onConnect = (socket) => (socket.partitioned = true);
  const countInputs = () =>
    gateways.sockets.flatMap((socket) => socket.listReceived("Inputs")).flatMap(({ inputs }) => inputs).length;
  Object.assign(globalThis, { document: { hidden: true } });
  try {
    gateways.client.reconnect(3_000);
    await gateways.advance(2_900);
    assert.equal(gateways.client.sendInput(STEP), INITIAL_STATE.lastInputSequence + 1);
    await gateways.advance(3_500);
    assert.equal(countInputs(), 4);

    while (gateways.client.canSendInput()) gateways.client.sendInput(STEP);
    await gateways.advance(2_500);
    assert.equal(countInputs(), MAX_UNACKNOWLEDGED_INPUTS);
    assert.deepEqual(gateways.events, []);
  } finally {
    Reflect.deleteProperty(globalThis, "document");
  }
});

test("a reset keeps the cursor empty across a reconnect, and reports each result once", async (context) => {
  const [gateways, active] = await FakeGateways.createLoggedIn(context);
  [EMOTE, EMOTE, EMOTE].forEach((input) => gateways.client.sendInput(input));
  const pending = { type: "ActionResult", sequence: 12, status: "PENDING" } as const;
  active.deliverOwnVersion(10, 12, { type: "ActionResult", sequence: 11, status: "OK" }, pending, pending);
  active.deliver({ type: "ResetRequired" });
  gateways.client.reconnect(300);
  await gateways.advance(340);
  const next = gateways.sockets.at(-1)!;
  assert.deepEqual(
    [active, next].map((socket) => socket.listReceived("Resume")[0]!.cursor.length),
    [0, 0],
  );
  const recentResults = [{ sequence: 11, status: "OK" } as const, { sequence: 12, status: "REFUSED" } as const];
  next.deliverAttached({ ...INITIAL_STATE, version: 90, lastInputSequence: 12, recentResults });
  next.deliverOwnVersion(5, 13, { type: "ActionResult", sequence: 13, status: "OK" });
  assert.deepEqual(gateways.events, [
    "result 11 OK",
    "result 12 PENDING",
    "reset",
    "result 12 REFUSED",
    "result 13 OK",
  ]);
});

test("another session's version fences this one before its results are used", async (context) => {
  const [gateways, active] = await FakeGateways.createLoggedIn(context);
  gateways.client.sendInput(EMOTE);
  active.deliverOwnVersion(
    5,
    11,
    { type: "ActionResult", sequence: 11, status: "OK" },
    { type: "SessionStarted", sessionEpoch: 2 },
  );
  assert.deepEqual([gateways.events, gateways.client.getState()], [["closed FENCED"], INITIAL_STATE]);
  assert.ok(gateways.sockets.every((socket) => socket.closed));
  assert.throws(() => gateways.client.sendInput(STEP), /session is closed/);
});

test("events update the inventory, trades and roster", async (context) => {
  const [{ client }, active] = await FakeGateways.createLoggedIn(context);
  const trades = [8, 9].map((offererId) => ({
    offererId,
    offerSequence: 1,
    receiverId: 7,
    itemId: offererId * 16,
    requestedItemId: 0,
  }));
  const roster = { groupId: 2 ** 53 - 1, version: 1, memberIds: [7, 8] };
  active.deliverOwnVersion(0, 10, ...trades.map((trade) => ({ type: "TradeOpened", trade }) as const), {
    type: "GroupChanged",
    roster,
  });
  active.deliverOwnVersion(
    0,
    10,
    { type: "TradeClosed", offererId: 8, offerSequence: 1, status: "OK" },
    { type: "ItemRemoved", itemId: 112 },
    { type: "ItemAdded", itemId: 128 },
  );
  assert.deepEqual(client.getState(), {
    ...INITIAL_STATE,
    version: 4,
    roster,
    itemIds: [128],
    openTrades: [trades[1]],
  });
});

test("a rejected input names its field and consumes no sequence number", async (context) => {
  const [{ client }] = await FakeGateways.createLoggedIn(context);
  assert.throws(() => client.sendInput({ ...STEP, dx: 0.5 }), /dx=0.5 must be an integer/);
  assert.throws(() => client.sendInput({ ...STEP, dx: 100, dy: 100 }), /maxStep=125/);
  assert.throws(
    () => client.sendInput({ ...STEP, action: { type: "Chat", groupOnly: false, text: "é".repeat(129) } }),
    /text.byteLength=258/,
  );
  while (client.canSendAction()) client.sendInput(EMOTE);
  assert.throws(() => client.sendInput(EMOTE), /max=64/);
  assert.equal(client.sendInput(STEP), 10 + 64 + 1);
});

test("an acknowledgement of an unsent input is a protocol error", async (context) => {
  const [gateways, active] = await FakeGateways.createLoggedIn(context);
  active.deliverOwnVersion(0, 11);
  assert.deepEqual(gateways.events, ["closed PROTOCOL_ERROR"]);
});

test("an input whose position has getters is resent as it was sent", async (context) => {
  class Vector {
    get x(): number {
      return 100;
    }
    get y(): number {
      return 200;
    }
    get z(): number {
      return 0;
    }
  }
  const [gateways, active] = await FakeGateways.createLoggedIn(context);
  gateways.client.sendInput({ ...STEP, action: { type: "Teleport", destination: new Vector(), withGroup: false } });
  await gateways.advance(20, active);
  active.close(1006);
  await gateways.advance(100);
  const resent = gateways.sockets
    .filter((socket) => socket !== active)
    .flatMap((socket) => socket.listReceived("Inputs"));
  assert.deepEqual(resent[0]?.inputs, active.listReceived("Inputs")[0]!.inputs);
});

test("a listener that is added in a callback does not get the current event", () => {
  const events = new ListenerSet();
  let callCount = 0;
  const addOneShotListener = () => {
    const listener = {
      onActionResult: () => {
        events.listeners.delete(listener);
        if (++callCount < 100) addOneShotListener();
      },
    };
    events.listeners.add(listener);
  };
  addOneShotListener();
  events.emit("onActionResult", 1, "OK");
  assert.equal(callCount, 1);
});
