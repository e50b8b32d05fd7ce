import assert from "node:assert/strict";
import { test, type TestContext } from "node:test";
import type { Input } from "../src/client/index.js";
import { BALANCER_ADDRESS, ENDPOINTS, FakeGateways, type FakeSocket, INITIAL_STATE } from "./support/fake-gateways.js";

const STEP: Input = { dx: 5, dy: 0, dz: 0, heading: 0 };

/** Returns a client on node 1, with a standby on each other gateway. */
async function loginWithGatewayCount(context: TestContext, gatewayCount: number): Promise<[FakeGateways, FakeSocket]> {
  return FakeGateways.createLoggedIn(context, [ENDPOINTS[2]!, ENDPOINTS[4]!].slice(0, gatewayCount - 1));
}

function countLogins(gateways: FakeGateways): number {
  return gateways.sockets.filter((socket) => !socket.partitioned).flatMap((socket) => socket.listReceived("Login"))
    .length;
}

for (const gatewayCount of [1, 2, 3]) {
  test(`with gatewayCount=${gatewayCount}, a session resumes within 1 s of a silent network change`, async (context) => {
    const [gateways] = await loginWithGatewayCount(context, gatewayCount);
    gateways.sockets.forEach((socket) => (socket.responsive = false));
    await gateways.advance(1_000);
    assert.ok(gateways.listResumedSockets().length > 0);
  });

  test(`with gatewayCount=${gatewayCount}, a session leaves a connection that carries nothing to its gateway`, async (context) => {
    const [gateways, active] = await loginWithGatewayCount(context, gatewayCount);
    active.responsive = false;
    gateways.client.sendInput(STEP);
    await gateways.advance(450, active);
    assert.equal(gateways.listResumedSockets().length, 1);
  });
}

test("a session leaves sooner when frames stop during a probe", async (context) => {
  const [gateways, active] = await FakeGateways.createLoggedIn(context);
  active.responsive = false;
  gateways.client.sendInput(STEP);
  await gateways.advance(200, active);
  await gateways.advance(115);
  assert.equal(gateways.listResumedSockets().length, 1);
});

test("only the first two of a series of failovers are immediate", async (context) => {
  const [gateways] = await FakeGateways.createLoggedIn(context);
  const countResumes = () => gateways.sockets.flatMap((socket) => socket.listReceived("Resume")).length;
  await gateways.advance(600);
  assert.equal(countResumes(), 2);
  await gateways.advance(5_000);
  assert.equal(countResumes(), 5);
  const socketCount = gateways.sockets.length;
  await gateways.advance(3_000);
  assert.deepEqual([countResumes(), gateways.sockets.length], [5, socketCount]);

  const active = gateways.sockets.find(
    ({ received }) => received.filter(({ type }) => type === "Resume" || type === "Release").at(-1)?.type === "Resume",
  )!;
  active.deliver({ type: "Resumed" });
  await gateways.advance(2_500, active);
  await gateways.advance(600);
  assert.equal(countResumes(), 7);
});

for (const [condition, gatewayCount, servedMs, expectedCount] of [
  ["two gateways stall in turn", 2, 500, 8],
  ["each gateway stalls just after its resume", 2, 100, 2],
  ["three gateways stall in turn", 3, 500, 4],
] as const) {
  test(`when ${condition}, ${expectedCount} of 8 failovers are immediate`, async (context) => {
    const [gateways] = await loginWithGatewayCount(context, gatewayCount);
    const silenceTimeoutMs = servedMs < 200 ? 1_000 : 240;
    let failoverCount = 0;
    while (failoverCount < 8) {
      const target = gateways.sockets[(failoverCount + 1) % gatewayCount]!;
      const resumeCount = target.listReceived("Resume").length;
      for (const socket of gateways.sockets) socket.partitioned = socket !== target;
      await gateways.advance(failoverCount === 0 ? 290 : silenceTimeoutMs + 50);
      if (target.listReceived("Resume").length === resumeCount) break;
      failoverCount++;
      target.deliver({ type: "Resumed" });
      await gateways.advance(servedMs, target);
    }
    assert.equal(failoverCount, expectedCount);
  });
}

test("the delay of a failover elapses while the thread is blocked", async (context) => {
  const [gateways] = await FakeGateways.createLoggedIn(context);
  const countResumes = () => gateways.sockets.flatMap((socket) => socket.listReceived("Resume")).length;
  await gateways.advance(900);
  assert.equal(countResumes(), 2);
  gateways.block(500);
  await gateways.advance(50);
  assert.equal(countResumes(), 3);
});

test("a session outlasts one gateway's rejections for 30 s while the other is down", async (context) => {
  const [gateways] = await loginWithGatewayCount(context, 2);
  gateways.onConnect = (socket) => {
    socket.responsive = false;
    setTimeout(() => socket.close(socket.endpoint.nodeId === 1 ? 1006 : 4004), 1);
  };
  gateways.client.reconnect(0);
  await gateways.advance(29_000);
  assert.deepEqual(gateways.events, []);
  await gateways.advance(3_000);
  assert.deepEqual(gateways.events, ["closed UNAUTHORIZED"]);
});

for (const [pendingCount, switchTick] of [
  [2, 1],
  [8, 40],
  [12, 1],
] as const) {
  test(`with pendingCount=${pendingCount}, a migration switches in tick ${switchTick}`, async (context) => {
    const [gateways, active] = await loginWithGatewayCount(context, 2);
    const target = gateways.sockets[1]!;
    let tick = -20;
    while (tick < 50 && gateways.listResumedSockets().length === 0) {
      if (tick++ === 0) {
        active.deliver({ type: "Redirect", gateway: target.endpoint, alternativeIds: [] });
        target.deliver({ type: "Ready" });
      }
      const sequence = gateways.client.sendInput(STEP);
      await gateways.advance(50);
      active.deliverOwnVersion(0, Math.max(INITIAL_STATE.lastInputSequence, sequence - pendingCount));
    }
    assert.equal(tick, switchTick);
  });
}

test("a session resumes within 500 ms of a silent failure just after its migration", async (context) => {
  const [gateways, active] = await FakeGateways.createLoggedIn(context);
  const target = gateways.sockets[1]!;
  active.deliver({ type: "Redirect", gateway: target.endpoint, alternativeIds: [] });
  target.deliver({ type: "Ready" });
  target.deliver({ type: "Resumed" });
  assert.deepEqual(gateways.listResumedSockets(), [target]);
  target.responsive = false;
  await gateways.advance(500);
  assert.ok(gateways.listResumedSockets().length > 1);
});

test("a session stays when the ready target of its migration leaves the candidates", async (context) => {
  const [gateways, active] = await loginWithGatewayCount(context, 2);
  const target = gateways.sockets[1]!;
  const sequence = gateways.client.sendInput(STEP);
  active.deliver({ type: "Redirect", gateway: target.endpoint, alternativeIds: [] });
  target.deliver({ type: "Ready" });
  active.deliver({ type: "StandbyCandidates", delayMs: 0, gateways: [] });
  active.deliverOwnVersion(0, sequence);
  gateways.client.sendInput(STEP);
  assert.deepEqual(
    active.received.slice(-2).map(({ type }) => type),
    ["Inputs", "Inputs"],
  );
});

test("a session returns to its own gateway that is neither seed nor candidate", async (context) => {
  const [gateways, active] = await loginWithGatewayCount(context, 2);
  gateways.onConnect = (socket) => (socket.responsive = socket.endpoint !== active.endpoint);
  active.close(1006);
  await gateways.advance(50);
  const survivor = gateways.sockets[1]!;
  survivor.deliver({ type: "StandbyCandidates", delayMs: 0, gateways: [active.endpoint] });
  survivor.close(1006);
  await gateways.advance(400);
  assert.deepEqual(
    gateways.listResumedSockets().map(({ endpoint }) => endpoint.nodeId),
    [3, 3],
  );
});

test("repeated connections to two disconnected gateways are no outage", async (context) => {
  const gateways = new FakeGateways(context, [BALANCER_ADDRESS]);
  gateways.onConnect = (socket) => {
    socket.partitioned = gateways.sockets.length <= 8;
    if (socket.partitioned) socket.endpoint = ENDPOINTS[1 + (gateways.sockets.length % 2)]!;
  };
  await gateways.advance(20);
  gateways.sockets[0]!.deliverHealth(false);
  await gateways.advance(980);
  assert.equal(countLogins(gateways), 1);
});

test("a load balancer is retried without backoff only eight times", async (context) => {
  const gateways = new FakeGateways(context, [BALANCER_ADDRESS]);
  gateways.onConnect = (socket) => {
    socket.responsive = false;
    setTimeout(() => socket.close(4008), 1);
  };
  await gateways.advance(200);
  assert.equal(gateways.sockets.length, 9);
});

test("a handshake that blocks the later ones to its address is aborted", async (context) => {
  const gateways = new FakeGateways(context, [BALANCER_ADDRESS]);
  gateways.onConnect = (socket) => (socket.isHandshakeBlocked = () => !gateways.sockets[0]!.closed);
  await gateways.advance(650);
  assert.equal(countLogins(gateways), 0);
  await gateways.advance(150);
  assert.equal(countLogins(gateways), 1);
});

test("one gateway that rejects the token does not end the login", async (context) => {
  const gateways = new FakeGateways(context, [BALANCER_ADDRESS]);
  gateways.onConnect = (socket) => {
    socket.responsive = gateways.sockets.length > 2;
    if (!socket.responsive) setTimeout(() => socket.close(4004), 1);
  };
  await gateways.advance(700);
  assert.deepEqual([gateways.events, countLogins(gateways)], [[], 1]);
});

test("the delay of a reconnect elapses while the thread is blocked", async (context) => {
  const [gateways] = await FakeGateways.createLoggedIn(context);
  gateways.client.reconnect(3_000);
  gateways.block(3_000);
  await gateways.advance(50);
  assert.equal(gateways.listResumedSockets().length, 1);
});

test("a standby gets its keepalive in real time", async (context) => {
  const [gateways, active] = await FakeGateways.createLoggedIn(context);
  gateways.block(41_000);
  await gateways.advance(20, active);
  assert.equal(gateways.sockets[1]!.listReceived("Ping").length, 1);
});

test("a session whose logout has its result ends as LOGGED_OUT, whatever the close code", async (context) => {
  const [gateways, active] = await FakeGateways.createLoggedIn(context);
  gateways.client.sendInput({ ...STEP, action: { type: "Logout" } });
  const sequence = INITIAL_STATE.lastInputSequence + 1;
  active.deliverOwnVersion(0, sequence, { type: "ActionResult", sequence, status: "OK" });
  assert.deepEqual(gateways.events, ["result 11 OK"]);
  active.close(4003);
  assert.deepEqual(gateways.events, ["result 11 OK", "closed LOGGED_OUT"]);
});

test("the result of a logout ends the session without a new connection, although the close is lost", async (context) => {
  const [gateways, active] = await FakeGateways.createLoggedIn(context);
  const socketCount = gateways.sockets.length;
  gateways.client.sendInput({ ...STEP, action: { type: "Logout" } });
  const sequence = INITIAL_STATE.lastInputSequence + 1;
  active.deliverOwnVersion(0, sequence, { type: "ActionResult", sequence, status: "OK" });
  await gateways.advance(3_100);
  assert.equal(gateways.events.at(-1), "closed LOGGED_OUT");
  assert.equal(gateways.sockets.length, socketCount);
});
