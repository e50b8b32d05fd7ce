import assert from "node:assert/strict";
import { cp, mkdtemp, rm } from "node:fs/promises";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { test } from "node:test";
import { contains, getCentre } from "../../src/common/regions.js";
import { Bot } from "../support/bot.js";
import { LocalCluster, REPOSITORY_ROOT, runCommand } from "../support/local-cluster.js";
import { waitUntil } from "../support/wait.js";

const BUILD_SCRIPT = `source distribution/bin/find-jdk.sh && require_jdk &&
  mvn -q -B -pl rules -DskipTests package &&
  mvn -q -B -f "$1/pom.xml" -Dthrong.lib="$PWD/rules/target" package`;
const GOLD = 7;

test("the example rules, built outside the checkout, keep their state through a handoff and a failover", async (context) => {
  const projectDirectory = await mkdtemp(join(tmpdir(), "throng-rules-"));
  context.after(() => rm(projectDirectory, { recursive: true }));
  await cp(join(REPOSITORY_ROOT, "examples/rules"), projectDirectory, {
    recursive: true,
    filter: (path) => !path.endsWith("target"),
  });
  await runCommand("bash", ["-c", BUILD_SCRIPT, "build", projectDirectory], { cwd: REPOSITORY_ROOT });
  const cluster = await LocalCluster.start(
    context,
    "--nodes",
    "6",
    "--rules",
    join(projectDirectory, "target/glow-stick-rules.jar"),
  );

  const spawn = { x: 100_000, y: 100_000, z: 0 };
  const actor = await Bot.start(context, cluster.getApi(), 1, spawn);
  const entity = await actor.waitForEntity(actor.avatarId);
  const wave = (colour: number) => actor.performAction({ type: "Custom", payload: Uint8Array.of(colour) });
  const getState = () => [...actor.client.getState()!.customState];
  assert.deepEqual(getState(), [0, 0, 0, 0, 0]);
  assert.deepEqual([await wave(3), await wave(GOLD)], ["OK", "REJECTED_BY_RULES"]);
  assert.deepEqual(getState(), [3, 0, 0, 0, 1]);

  const target = await waitUntil("another region has an area", async () =>
    (await cluster.fetchShards()).find(
      ({ area }) => area.length > 0 && !area.some((leaf) => contains(leaf, spawn.x, spawn.y)),
    ),
  );
  const centre = getCentre(target.area[0]!);
  const destination = { x: Math.floor(centre.x), y: Math.floor(centre.y), z: 0 };
  assert.deepEqual(
    await Promise.all([actor.performAction({ type: "Teleport", destination, withGroup: false }), wave(4)]),
    ["OK", "OK"],
  );
  await waitUntil("the handoff is visible", () => entity.regionId === target.shardId);
  assert.deepEqual(getState(), [4, 0, 0, 0, 2]);

  const killedNodeId = entity.ownerNodeId;
  assert.deepEqual(await Promise.all([wave(5), cluster.killNode(killedNodeId).then(() => wave(6))]), ["OK", "OK"]);
  await waitUntil(
    "a live node owns the avatar",
    () => actor.client.findEntity(actor.avatarId)?.ownerNodeId !== killedNodeId,
  );
  assert.deepEqual(getState(), [6, 0, 0, 0, 4]);

  const observer = await Bot.start(context, cluster.getApi(), 2, destination);
  assert.deepEqual([...(await observer.waitForEntity(actor.avatarId)).customState], [6, 0, 0, 0, 4]);
});
