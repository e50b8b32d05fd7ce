// Usage: measure-cost.mjs STATE_DIRECTORY ADMIN_URL PAIR_COUNT
// Under a steady load, alternates 15 s with the default settings and 15 s with the show's settings, consumer and a cue.
// Bots have no ticket, so the field is left open. Prints the servers' CPU seconds of each window.
import { chmod, mkdtemp, readFile, rm } from "node:fs/promises";
import { createRequire } from "node:module";
import { setTimeout as sleep } from "node:timers/promises";
import { createAdminApi } from "../../examples/show/admin-api.js";
import { consumeFeed } from "../../examples/show/consumer.js";
import { startPostgres } from "../../examples/show/postgres.js";

const showUrl = new URL("../../examples/show/", import.meta.url);
const [stateDirectory, address, pairCount] = process.argv.slice(2);
const token = (await readFile(`${stateDirectory}/credentials/admin.token`, "utf8")).trim();
const callApi = createAdminApi([address], token, new AbortController().signal);
const settings = JSON.parse(await readFile(new URL("settings.json", showUrl), "utf8"));
delete settings.accessAreas.find(({ name }) => name === "Field").requiredRoles;
const directory = await mkdtemp("/tmp/throng-cost-");
await chmod(directory, 0o711);
const postgres = await startPostgres(`${directory}/postgres`);
const { Client } = createRequire(showUrl)("pg");

async function readCpuSeconds() {
  const { nodes, gateways } = await callApi("GET", "/api/cluster");
  return [...nodes, ...gateways].reduce((sum, { cpuSeconds }) => sum + cpuSeconds, 0);
}

try {
  for (let index = 0; index < 2 * pairCount; index++) {
    const show = index % 2 === 0;
    const stopping = new AbortController();
    const database = new Client(postgres.url);
    await database.connect();
    await callApi("PATCH", "/api/settings", show ? settings : { accessAreas: [], feedRetentionSeconds: 600 });
    const consumer = show && consumeFeed(callApi, database, stopping.signal).catch((error) => stopping.signal.aborted || console.error(error));
    await sleep(2_000);
    const startSeconds = await readCpuSeconds();
    if (show) await callApi("POST", "/api/cues", { requestId: `cue-${index}`, name: "fireworks" });
    await sleep(15_000);
    console.log(show ? "show" : "default", ((await readCpuSeconds()) - startSeconds).toFixed(2));
    stopping.abort();
    await consumer;
    await database.end();
  }
} finally {
  await postgres.stop();
  await rm(directory, { recursive: true });
}
