// Usage, in web/: node --import tsx ../experiments/admin-api/time-large-inputs.mjs THRONG STATE_DIRECTORY ADMIN_URL
// Times areas, objects, bans and the queue at their largest against a new `throng cluster up --node-capacity 4000`. ONLY_QUEUE=1 skips the others.
import { fork } from "node:child_process";
import { createHmac } from "node:crypto";
import { readFileSync } from "node:fs";
import { createRequire } from "node:module";
import { setTimeout as sleep } from "node:timers/promises";
import { login } from "../../web/src/client/index.js";
import { address, callApi, createAreas, runCli, sendRequest, stateDirectory, timeRequests } from "./requests.mjs";

const { WebSocket } = createRequire(`${process.cwd()}/`)("ws");
const [FIRST_OBJECT_ID, OBJECT_COUNT, FIRST_BANNED_ID, BAN_COUNT] = [4e12 + 1, 10_000, 1e6, 100_000];
const [FIRST_QUEUED_ID, GROUP_COUNT, WORKER_COUNT, LOGINS_PER_SECOND] = [2e6, 10_000, 8, 800];
const VENUE = { x: 2_700_000, y: 3_600_000, z: 0 };
const tokenKey = Buffer.from(readFileSync(`${stateDirectory}/credentials/token.key`, "utf8"), "base64");
const fetchJson = async (...request) => (await sendRequest(...request)).json();
const servers = (await fetchJson("GET", "/api/cluster")).nodes.map(({ world }) => world.node.adminAddress);
const { gatewayAddresses } = await fetchJson("GET", "/api/map");

function startLogin(avatarId, spawn, claims, listener) {
  const parts = [{ alg: "HS256" }, { sub: `${avatarId}`, aud: "throng", exp: Math.floor(Date.now() / 1000) + 3600, ...claims }];
  const content = parts.map((part) => Buffer.from(JSON.stringify(part)).toString("base64url")).join(".");
  const token = `${content}.${createHmac("sha256", tokenKey).update(content).digest("base64url")}`;
  return login({ gatewayAddresses, spawn, getToken: () => token, createSocket: (url) => new WebSocket(url) }, listener);
}

function waitForLogin(avatarId, spawn) {
  return new Promise((resolve) => {
    const client = startLogin(avatarId, spawn, {}, { onLoggedIn: () => (resolve("online"), client.close()), onClosed: resolve });
  });
}

/** Each group is a party of two, of which one member logs in. */
async function queueGroups(workerIndex) {
  const counts = { queued: 0, online: 0, closed: 0, late: 0, maxAnswerMs: 0 };
  setInterval(() => process.send(counts), 500);
  for (let index = workerIndex; index < GROUP_COUNT; index += WORKER_COUNT) {
    const avatarId = FIRST_QUEUED_ID + 2 * index;
    const spawn = { x: 30_000 + (index % 100) * 60_000, y: 30_000 + Math.floor(index / 100) * 60_000, z: 0 };
    const startMs = performance.now();
    let queued = false;
    const client = startLogin(avatarId, spawn, { party: avatarId, members: [avatarId, avatarId + 1] }, {
      onQueuePosition: () => {
        if (queued) return;
        queued = true;
        counts.queued++;
        counts.late += performance.now() - startMs > 5_000 ? 1 : 0;
        counts.maxAnswerMs = Math.max(counts.maxAnswerMs, Math.round(performance.now() - startMs));
      },
      onLoggedIn: () => (counts.online++, client.close()),
      onClosed: (reason) => (counts.closed += reason === "CLOSED_BY_APPLICATION" ? 0 : 1),
    });
    await sleep((1000 * WORKER_COUNT) / LOGINS_PER_SECOND);
  }
}

async function printServerLoad(label, seconds) {
  const sumCpuSeconds = async () =>
    (await Promise.all(servers.map((server) => fetchJson("GET", "/api/status", undefined, server)))).reduce((sum, status) => sum + status.cpuSeconds, 0);
  const startCpuSeconds = await sumCpuSeconds();
  await sleep(1000 * seconds);
  console.log(`${label}: servers use ${(((await sumCpuSeconds()) - startCpuSeconds) / seconds).toFixed(2)} CPUs`);
}

async function timeQueue() {
  const setReservedCount = (reservedAvatars) => callApi("PATCH", "/api/settings", { admission: { maxQueuedAvatars: 200_000, reservedAvatars } });
  await setReservedCount(200_000);
  const reports = [];
  const workers = Array.from({ length: WORKER_COUNT }, (_, index) =>
    fork(process.argv[1], [...process.argv.slice(2), index]).on("message", (counts) => (reports[index] = counts)));
  const sumReports = (field) => reports.reduce((sum, counts) => sum + counts[field], 0);
  const waitForCount = async (field, count) => {
    const startMs = performance.now();
    while (sumReports(field) < count && performance.now() - startMs < 40_000) await sleep(100);
    console.log(`${field}=${sumReports(field)} closed=${sumReports("closed")} after ${((performance.now() - startMs) / 1000).toFixed(1)} s`);
  };
  await waitForCount("queued", GROUP_COUNT);
  console.log(`first positions after 5 s: ${sumReports("late")}; the slowest: ${Math.max(...reports.map((counts) => counts.maxAnswerMs))} ms`);
  await printServerLoad("with the queue", 8);
  console.log(await fetchJson("GET", "/api/admission"));
  await setReservedCount(0);
  await waitForCount("online", GROUP_COUNT / 2);
  workers.forEach((worker) => worker.kill());
}

async function timeStoredData() {
  await timeRequests("login", 5, 1, (id) => waitForLogin(id, VENUE));
  await timeRequests("1,000 areas", 3, 1, () => callApi("PATCH", "/api/settings", { accessAreas: createAreas(1000, 0) }));
  await timeRequests("256 areas", 3, 1, (id) => callApi("PATCH", "/api/settings", { accessAreas: createAreas(256, id) }));
  const createObject = (_, index) =>
    callApi("PUT", `/api/objects/${FIRST_OBJECT_ID + index}`, { position: { ...VENUE, x: VENUE.x + (index % 100) * 300, y: VENUE.y + Math.floor(index / 100) * 300 } }, servers[index % servers.length]);
  await timeRequests("create object", 1, 1, createObject);
  await timeRequests("list 1 object", 5, 1, () => callApi("POST", "/api/objects/list", {}));
  await printServerLoad("with 1 object", 5);
  await timeRequests("create object", OBJECT_COUNT, 400, createObject);
  await timeRequests("list a page of objects", 5, 1, () => callApi("POST", "/api/objects/list", {}));
  await timeRequests("CLI object list", 1, 1, () => runCli("object", "list", address));
  await timeRequests("login among the objects", 5, 1, (id) => waitForLogin(id, VENUE));
  await printServerLoad("with all objects", 5);
  const ban = (_, index) =>
    callApi("POST", `/api/avatars/${FIRST_BANNED_ID + index}/commands`, { requestId: "ban", type: "ban" }, servers[index % servers.length]);
  await timeRequests("ban", 10, 1, ban);
  await timeRequests("ban", BAN_COUNT, 600, ban);
  await timeRequests("banned login", 5, 1, (_, index) => waitForLogin(FIRST_BANNED_ID + 20_000 * index, VENUE));
  await timeRequests("login after the bans", 5, 1, (id) => waitForLogin(id, VENUE));
  await printServerLoad("with all bans", 5);
}

if (process.send) {
  await queueGroups(Number(process.argv[5]));
} else {
  await printServerLoad("idle", 3);
  if (!process.env.ONLY_QUEUE) await timeStoredData();
  await timeQueue();
  process.exit(0);
}
