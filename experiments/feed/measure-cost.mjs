// Usage: measure-cost.mjs show|default SCENARIO OUTPUT_DIRECTORY [OPTIONS OF throng run...]
// Makes one judged run, and prints its verdict and CPU seconds. With `show`, the populations that teleport have tickets,
// and the run has the example show's settings, its consumer with PostgreSQL, and a cue every 30 s.
import { spawn } from "node:child_process";
import { once } from "node:events";
import { createWriteStream } from "node:fs";
import { chmod, mkdir, mkdtemp, readFile, rm, writeFile } from "node:fs/promises";
import { createRequire } from "node:module";
import { createInterface } from "node:readline";
import { setTimeout as sleep } from "node:timers/promises";
import { fileURLToPath } from "node:url";
import { createAdminApi } from "../../examples/show/admin-api.js";
import { consumeFeed } from "../../examples/show/consumer.js";
import { startPostgres } from "../../examples/show/postgres.js";

const SURGE_SECONDS = [40, 260];
const resolvePath = (path) => fileURLToPath(new URL(`../../${path}`, import.meta.url));
const { Client } = createRequire(resolvePath("examples/show/"))("pg");
const [mode, scenarioFile, output, ...runOptions] = process.argv.slice(2);

const scenario = JSON.parse(await readFile(scenarioFile, "utf8"));
if (mode === "show") {
  runOptions.push("--settings", resolvePath("examples/show/settings.json"));
  for (const population of scenario.populations)
    if (population.steps.some(({ action }) => action === "teleport")) population.roles = ["ticket"];
}
await mkdir(output, { recursive: true });
await writeFile(`${output}/scenario.json`, JSON.stringify(scenario));
const run = spawn(
  resolvePath("throng"),
  ["run", `${output}/scenario.json`, "--output-directory", output, "--report", `${output}/report.json`, ...runOptions],
  { stdio: ["ignore", "pipe", "inherit"] },
);
run.stdout.pipe(createWriteStream(`${output}/run.log`));
const stopping = new AbortController();
let backend;
createInterface(run.stdout).on("line", (line) => {
  const [, address, token] = /^Console: (\S+)\/console.html#token=(\S+)/.exec(line) ?? [];
  if (address && mode === "show") backend = runBackend(createAdminApi([address], token, stopping.signal), stopping.signal);
});
await once(run, "close");
stopping.abort();

const report = JSON.parse(await readFile(`${output}/report.json`, "utf8"));
const sum = (values) => Math.round(values.reduce((total, value) => total + value, 0));
console.log(
  JSON.stringify({
    mode,
    verdict: report.verdict,
    violations: sum(Object.values(report.violations)),
    refused: report.refusedGroups,
    p99Ms: report.latencyMs.worstWindowP99,
    cpu: Math.round(report.serverCpuSeconds),
    surgeCpu: sum(report.timeSeries.slice(...SURGE_SECONDS).map((second) => second.serverCpuSeconds ?? 0)),
    ...(await backend),
  }),
);

async function runBackend(callApi, signal) {
  const directory = await mkdtemp("/tmp/throng-cost-");
  await chmod(directory, 0o711);
  const postgres = await startPostgres(`${directory}/postgres`);
  const database = new Client(postgres.url);
  await database.connect();
  await Promise.all([consumeFeed(callApi, database, signal), repeatCue(callApi, signal)]).catch(
    (error) => signal.aborted || console.error(error),
  );
  const { rows } = await database.query(
    "SELECT (SELECT count(*) FROM items)::int AS items, (SELECT count(*) FROM gaps)::int AS gaps, pg_backend_pid() AS pid",
  );
  const { pid, ...counts } = rows[0];
  const databaseSeconds = parseInt(await readFile(`/proc/${pid}/schedstat`, "utf8")) / 1e9;
  const { user, system } = process.cpuUsage();
  await database.end();
  await postgres.stop();
  await rm(directory, { recursive: true });
  return { ...counts, backendCpu: Math.round(databaseSeconds + (user + system) / 1e6) };
}

async function repeatCue(callApi, signal) {
  for (let index = 0; ; index++) {
    await sleep(30_000, undefined, { signal });
    await callApi("POST", "/api/cues", { requestId: `cue-${index}`, name: "fireworks", delayMs: 5_000 });
  }
}
