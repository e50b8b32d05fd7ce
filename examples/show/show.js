import { execFile } from "node:child_process";
import { randomUUID } from "node:crypto";
import { chmod, cp, mkdtemp, readFile, rm } from "node:fs/promises";
import { tmpdir } from "node:os";
import { delimiter, join } from "node:path";
import { setTimeout as sleep } from "node:timers/promises";
import { promisify } from "node:util";
import pg from "pg";
import { createAdminApi } from "./admin-api.js";
import { consumeFeed } from "./consumer.js";
import { startPostgres } from "./postgres.js";

const STALL = { objectId: 4_000_000_000_001, position: { x: 2_714_200, y: 3_650_600, z: 0 } };
const FIRST_SHIRT_ID = 20_000_000_000_001;
const SHIRT_COUNT = 100;
const FIREWORKS_INTERVAL_MS = 30_000;
/** Positions are metres, as the viewer's links have them. */
const PLAYERS = [
  { label: "Performer", claims: { avatarId: 1, performer: true }, x: 27_150, y: 36_525 },
  { label: "With ticket", claims: { avatarId: 2, roles: ["ticket"] }, x: 27_146, y: 36_500 },
  { label: "No ticket", claims: { avatarId: 3 }, x: 27_150, y: 36_245 },
];

const [launcher, ...clusterOptions] = process.argv.slice(2);
const runCommand = promisify(execFile);
const stopping = new AbortController();
const cleanupSteps = [];
for (const name of ["SIGINT", "SIGTERM", "SIGHUP"]) process.on(name, () => stopping.abort());

try {
  await runShow(stopping.signal);
} catch (error) {
  if (!stopping.signal.aborted) {
    console.error(error.message);
    process.exitCode = 1;
  }
}
stopping.abort();
for (const step of cleanupSteps.reverse()) await step().catch((error) => console.error(error.message));

async function runShow(signal) {
  const directory = await mkdtemp(join(tmpdir(), "throng-show-"));
  cleanupSteps.push(() => rm(directory, { recursive: true }));
  // PostgreSQL can run as another user, which must reach its own subdirectory.
  await chmod(directory, 0o711);
  const postgres = await startPostgres(join(directory, "postgres"));
  cleanupSteps.push(postgres.stop);
  const database = new pg.Client(postgres.url);
  await database.connect();
  database.on("error", (error) => console.error(`PostgreSQL: ${error.message}`));
  cleanupSteps.push(() => database.end());

  const stateDirectory = join(directory, "cluster");
  const { addresses, adminToken } = await startCluster(stateDirectory, await buildRules(directory));
  const callApi = createAdminApi(addresses, adminToken, signal);
  const settings = JSON.parse(await readFile("settings.json", "utf8"));
  await callApi("PATCH", "/api/settings", settings);
  await openStall(callApi);

  console.log(`Cluster:     ${stateDirectory}`);
  console.log(`Database:    ${postgres.url}`);
  console.log(`Console:     ${addresses[0]}/console.html#token=${adminToken}`);
  for (const { label, claims, x, y } of PLAYERS) {
    const { token } = await callApi("POST", "/api/tokens", claims);
    console.log(`${`${label}:`.padEnd(12)} ${addresses[0]}/?x=${x}&y=${y}#login=${token}`);
  }
  console.log("The show is running. Ctrl-C stops it, and deletes its world and database.");
  const field = settings.accessAreas.find(({ name }) => name === "Field");
  await Promise.all([consumeFeed(callApi, database, signal), repeatFireworks(callApi, field, signal)]);
}

/** The rules' API comes from a release's jars, or from the checkout's sources. */
async function buildRules(directory) {
  const [classDirectory, jarFile] = [join(directory, "rules"), join(directory, "rules.jar")];
  const runTool = (name, ...options) => runCommand(join(process.env.JAVA_HOME, "bin", name), options);
  const classPath = ["../../lib/*", "../../rules/src/main/java"].join(delimiter);
  await runTool(
    "javac",
    "-implicit:none",
    "-proc:none",
    "-cp",
    classPath,
    "-d",
    classDirectory,
    "rules/com/example/show/ShowRules.java",
  );
  await cp("rules/META-INF", join(classDirectory, "META-INF"), { recursive: true });
  await runTool("jar", "--create", "--file", jarFile, "-C", classDirectory, ".");
  return jarFile;
}

async function startCluster(stateDirectory, rulesJar) {
  console.log("Starting the cluster...");
  const runClusterCommand = (...options) =>
    runCommand(launcher, ["cluster", ...options, "--state-directory", stateDirectory]);
  cleanupSteps.push(() => runClusterCommand("down"));
  const { stdout } = await runClusterCommand("up", "--rules", rulesJar, ...clusterOptions);
  const adminToken = (await readFile(join(stateDirectory, "credentials", "admin.token"), "utf8")).trim();
  const firstAddress = new URL(/^Console: +(\S+)/m.exec(stdout)[1]).origin;
  const { nodes, unreachableNodes } = await createAdminApi(
    [firstAddress],
    adminToken,
    stopping.signal,
  )("GET", "/api/cluster");
  const descriptors = [...nodes.map(({ world }) => world.node), ...unreachableNodes];
  return { addresses: descriptors.map(({ adminAddress }) => adminAddress), adminToken };
}

async function openStall(callApi) {
  const state = Buffer.from(`Shirts: ${SHIRT_COUNT} left`).toString("base64");
  await callApi("PUT", `/api/objects/${STALL.objectId}`, { position: STALL.position, state });
  const itemIds = Array.from({ length: SHIRT_COUNT }, (_, index) => FIRST_SHIRT_ID + index);
  await Promise.all(itemIds.map((itemId) => callApi("POST", "/api/items", { avatarId: STALL.objectId, itemId })));
}

async function repeatFireworks(callApi, { minX, minY, maxX, maxY }, signal) {
  for (;;) {
    const cue = { name: "fireworks", text: "Fireworks over the stage!", delayMs: 5_000, durationMs: 10_000 };
    await callApi("POST", "/api/cues", { requestId: randomUUID(), ...cue, minX, minY, maxX, maxY });
    await sleep(FIREWORKS_INTERVAL_MS, undefined, { signal });
  }
}
