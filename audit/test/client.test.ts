import assert from "node:assert/strict";
import { once } from "node:events";
import { mkdtempSync, rmSync } from "node:fs";
import type { AddressInfo } from "node:net";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { test, type TestContext } from "node:test";
import { WebSocketServer } from "ws";
import { ConnectionPool } from "../src/client/connection-pool";
import type { Credentials } from "../src/client/credentials";
import { SilenceTimer } from "../src/client/silence-timer";
import { decode, encode } from "../src/protocol/codec";
import { GatewayClock } from "../src/protocol/gateway-clock";
import { clientMessage, gatewayMessage, type GatewayMessage } from "../src/protocol/messages";
import { Random } from "../src/random";
import { Recorder } from "../src/record/record-file";
import { waitUntil } from "../src/wait";

const TIMEOUT_MS = 20_000;

/** Returns a timer that was attached at 0 ms, and got a message every 50 ms until `endMs`. */
function createTimer(endMs: number): SilenceTimer {
  const timer = new SilenceTimer();
  timer.recordViewStart(0);
  for (let timeMs = 0; timeMs <= endMs; timeMs += 50) timer.recordMessage(timeMs, false);
  return timer;
}

function assertExpiresAt(timer: SilenceTimer, expiryMs: number): void {
  assert.deepEqual([timer.hasExpired(expiryMs - 1), timer.hasExpired(expiryMs)], [false, true]);
}

test("allows 1 s of silence before Attached and until 200 ms after it", () => {
  assertExpiresAt(new SilenceTimer(), 1000);
  assertExpiresAt(createTimer(200), 1200);
  assertExpiresAt(createTimer(250), 490);
});

for (const [name, record, expiryMs] of [
  ["a whole message", (timer) => timer.recordMessage(1120, false), 1360],
  ["a gap", (timer) => timer.recordMessage(1121, false), 2121],
  ["Fragment", (timer) => timer.recordMessage(1050, true), 2050],
  ["Resumed", (timer) => timer.recordViewStart(1000), 2000],
] satisfies [string, (timer: SilenceTimer) => void, number][])
  test(`suspects a connection at ${expiryMs} ms after ${name}`, () => {
    const timer = createTimer(1000);
    record(timer);
    assertExpiresAt(timer, expiryMs);
  });

test("dates a delayed first frame by the Resume, until a ClockReply shows that the gateway read it late", () => {
  const clock = new GatewayClock(1000);
  clock.recordReceived({ type: "Resumed" });
  assert.equal(clock.dateFrame(1300, 0), 1030);
  assert.deepEqual(
    [1300, 1399, 1400, 1599, 1600].map((nowMs) => clock.takeRequest(nowMs)),
    [true, false, true, false, true],
  );
  clock.recordReceived({ type: "ClockReply", clientTimeMs: 1600, gatewayTimeMs: 305 });
  assert.equal(clock.dateFrame(1660, 355), 1660);
});

test("deducts a third of the round trip from a frame's age after a ClockReply", () => {
  const clock = new GatewayClock(1000);
  assert.equal(clock.dateFrame(1090, 0), 1030);
  clock.recordReceived({ type: "ClockReply", clientTimeMs: 1100, gatewayTimeMs: 100 });
  assert.equal(clock.dateFrame(1190, 100), 1160);
});

test("dates a frame like its predecessor after the gateway's clock has stepped", () => {
  const clock = new GatewayClock(1000);
  assert.equal(clock.dateFrame(1400, 400), 1400);
  assert.equal(clock.dateFrame(1500, 60_000), 1429);
});

/** Starts a gateway on loopback that answers at most `Hello`. */
async function startMockGateway(context: TestContext, nodeId: number, answersHello = true) {
  const server = new WebSocketServer({ host: "127.0.0.1", port: 0 });
  context.after(() => server.close());
  await once(server, "listening");
  const endpoint = {
    nodeId,
    failureDomain: `${nodeId}`,
    address: `ws://127.0.0.1:${(server.address() as AddressInfo).port}`,
  };
  const receivedTypes: string[] = [];
  const sendMessage = (message: GatewayMessage) =>
    server.clients.forEach((socket) => socket.send(encode(gatewayMessage, message)));
  server.on("connection", (socket) =>
    socket.on("message", (bytes: Buffer) => {
      receivedTypes.push(decode(clientMessage, bytes).type);
      if (answersHello && receivedTypes.at(-1) === "Hello")
        sendMessage({ type: "Welcome", avatarId: 1, gateway: endpoint });
    }),
  );
  return { endpoint, receivedTypes, sendMessage };
}

function createPool(context: TestContext, addresses: string[], getTimeMs: () => number, onMessage = () => {}) {
  const directory = mkdtempSync(join(tmpdir(), "throng-audit-"));
  const recorder = new Recorder(join(directory, "record.bin"));
  recorder.getTimeMs = getTimeMs;
  const environment = { addresses, credentials: {} as Credentials, recorder };
  const pool = new ConnectionPool(environment, 1, "", new Random(1), {
    onSwitch() {},
    onFrame() {},
    onEnd() {},
    hasUnacknowledgedInputs: () => false,
    onMessage,
  });
  context.after(() => {
    pool.closeConnections();
    recorder.close();
    rmSync(directory, { recursive: true });
  });
  return pool;
}

test("tries every address once before it repeats one", async (context) => {
  const gateways = await Promise.all([1, 2, 3, 4, 5, 6].map((nodeId) => startMockGateway(context, nodeId, false)));
  let nowMs = 0;
  const pool = createPool(
    context,
    gateways.map(({ endpoint }) => endpoint.address),
    () => nowMs,
  );
  const getHelloCounts = () => gateways.map(({ receivedTypes }) => receivedTypes.length);
  for (let attemptCount = 1; attemptCount <= gateways.length; attemptCount++, nowMs += 150) {
    pool.poll();
    assert.ok(await waitUntil(() => getHelloCounts().reduce((sum, count) => sum + count) === attemptCount, TIMEOUT_MS));
    pool.closeConnections();
  }
  assert.deepEqual(getHelloCounts(), [1, 1, 1, 1, 1, 1]);
});

for (const [alternativeIds, expectedId] of [
  [[2, 4], 2],
  [[4], 3],
] satisfies [number[], number][])
  test(`prepares gateway ${expectedId} on a Redirect to 3 with alternativeIds=${alternativeIds} and a standby on 2`, async (context) => {
    const gateways = await Promise.all([1, 2, 3].map((nodeId) => startMockGateway(context, nodeId)));
    const [active, standby, target] = gateways;
    let nowMs = 0;
    let isResumed = false;
    const pool = createPool(
      context,
      [active.endpoint.address],
      () => nowMs,
      () => (isResumed = true),
    );
    pool.poll();
    assert.ok(await waitUntil(() => active.receivedTypes.includes("Hello"), TIMEOUT_MS));
    active.sendMessage({ type: "StandbyCandidates", gateways: [standby.endpoint], delayMs: 0 });
    active.sendMessage({ type: "Resumed" });
    assert.ok(await waitUntil(() => isResumed, TIMEOUT_MS));
    nowMs = 500;
    pool.poll();
    assert.ok(await waitUntil(() => standby.receivedTypes.includes("Hello"), TIMEOUT_MS));

    active.sendMessage({ type: "Redirect", gateway: target.endpoint, alternativeIds });

    const findPrepared = () => gateways.find(({ receivedTypes }) => receivedTypes.includes("Prepare"));
    await waitUntil(() => findPrepared() !== undefined, TIMEOUT_MS);
    assert.equal(findPrepared()?.endpoint.nodeId, expectedId);
  });
