// The arguments THRONG STATE_DIRECTORY ADMIN_URL, and the requests and timers that the scripts share.
import { execFileSync } from "node:child_process";
import { readFileSync } from "node:fs";

export const [throng, stateDirectory, address] = process.argv.slice(2);
const token = readFileSync(`${stateDirectory}/credentials/admin.token`, "utf8").trim();
let serial = 0;

export const sendRequest = (method, path, body, server = address) =>
  fetch(server + path, { method, headers: { Authorization: `Bearer ${token}` }, body: JSON.stringify(body) });

export async function callApi(...request) {
  const response = await sendRequest(...request);
  await response.arrayBuffer();
  return response.status;
}

export async function timeRequests(label, count, concurrency, sendRequest) {
  const [durationsMs, statusCounts, startMs] = [[], {}, performance.now()];
  let nextIndex = 0;
  const runWorker = async () => {
    while (nextIndex < count) {
      const sentMs = performance.now();
      const status = await sendRequest(++serial, nextIndex++);
      durationsMs.push(performance.now() - sentMs);
      statusCounts[status] = (statusCounts[status] ?? 0) + 1;
    }
  };
  await Promise.all(Array.from({ length: concurrency }, runWorker));
  durationsMs.sort((left, right) => left - right);
  const rate = (1000 * count) / (performance.now() - startMs);
  console.log(`${label} x${count}/${concurrency}: p50=${durationsMs[count >> 1].toFixed(0)} ms max=${durationsMs.at(-1).toFixed(0)} ms ${rate.toFixed(0)}/s`, statusCounts);
}

export const createAreas = (count, offset) =>
  Array.from({ length: count }, (_, index) => ({ name: `area ${index}`, minX: 1000 * index + offset, minY: 0, maxX: 1000 * index + 900, maxY: 900, requiredRoles: ["ticket"] }));
export const runCli = (...options) => (execFileSync(throng, [...options, "--credentials", `${stateDirectory}/credentials`], { maxBuffer: 1 << 28 }), 0);
