/** The online backup of docs/restore.md, and its restore after the run. */
import { rm } from "node:fs/promises";
import { join } from "node:path";
import { setTimeout as sleep } from "node:timers/promises";
import type { Environment } from "../client/recorded-socket";
import type { Random } from "../random";
import type { Recorder } from "../record/record-file";
import { Actor, ATTACHED } from "../trials/actor";
import { FeedReader } from "../workload/feed-reader";
import type { ClusterApi } from "./cluster-api";
import type { LocalCluster } from "./local-cluster";

/** Longer than the 10 s after which the offers that were open at the cut have closed. */
const TRADE_TIMEOUT_MS = 12_000;

export function getArchivePath({ options }: LocalCluster): string {
  return join(options.directory, "world.zip");
}

/** Replaces the world by its archive, and records the restored feed and the state of each avatar. */
export async function inspectBackup(
  cluster: LocalCluster,
  api: ClusterApi,
  actorEnvironment: Environment,
  recorder: Recorder,
  avatarIds: number[],
  random: Random,
): Promise<void> {
  const [archivePath, planPath] = [getArchivePath(cluster), join(cluster.options.directory, "plan.json")];
  const { cursor } = await api.callForBody("POST", "/api/feed", { skipToHead: true });
  await cluster.runCommand("plan-restore", "--nodes", `${cluster.nodes.length}`, planPath, archivePath);
  await Promise.all(cluster.nodes.map((node) => node.stop("SIGKILL")));
  await Promise.all(
    cluster.nodes.map(async ({ nodeId, dataDirectory }) => {
      await rm(dataDirectory, { recursive: true });
      await cluster.runCommand("restore", "--plan", planPath, "--node-id", `${nodeId}`, archivePath, dataDirectory);
    }),
  );
  cluster.nodes.forEach((node) => node.start());
  await cluster.waitUntilHealthy();
  const { statusCode } = await api.callRoute("POST", "/api/feed", { cursor });
  recorder.writeNote({
    type: "expectation",
    trial: "restore",
    subject: "cursor from before the restore",
    avatarIds: [],
    expected: 409,
    actual: statusCode,
  });
  await sleep(TRADE_TIMEOUT_MS);
  await Promise.all(
    avatarIds.map(async (avatarId, index) => {
      const actor = new Actor(actorEnvironment, avatarId, random.createChild(), {});
      await sleep(30 * index);
      const closeCode = await actor.logIn({ x: 1000, y: 1000, z: 0 });
      if (closeCode === ATTACHED) recorder.writeNote({ type: "restoredAvatar", state: actor.state });
      else
        recorder.writeNote({
          type: "clusterFailure",
          detail: `restored avatar=${avatarId} got closeCode=${closeCode}`,
        });
      actor.close();
    }),
  );
  await new FeedReader(api, recorder, "restored").readToEnd();
}
