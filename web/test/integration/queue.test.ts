import assert from "node:assert/strict";
import { writeFile } from "node:fs/promises";
import { test } from "node:test";
import { launchBrowser, openPage, saveScreenshot } from "../support/browser.js";
import { Fan } from "../support/fan.js";
import { LocalCluster } from "../support/local-cluster.js";
import { ViewerPage } from "../support/viewer-page.js";
import { waitUntil } from "../support/wait.js";

const FIELD_X = 3_000_000;

test("a player waits in the queue for a login, and then for a teleport to a full field", async (context) => {
  const browser = await launchBrowser();
  context.after(() => browser.close());
  const cluster = await LocalCluster.start(context, "--nodes", "5", "--node-capacity", "50");
  const errors: Error[] = [];
  const viewer = new ViewerPage(await openPage(browser, errors, 390, 720), 7);
  const consolePage = await openPage(browser, errors, 1_100, 640);
  async function changeAdmission(admission: object): Promise<string> {
    const file = cluster.resolvePath("settings.json");
    await writeFile(file, JSON.stringify({ admission }));
    return cluster.runAdminCommand(["settings", "set"], [file]);
  }

  await assert.rejects(changeAdmission({ maxQueuedAvatars: -1 }), { code: 2, stderr: /maxQueuedAvatars=-1/ });
  await changeAdmission({ maxQueuedAvatars: 10, reservedAvatars: 200_000 });
  await consolePage.goto(cluster.getConsoleUrl());
  await viewer.page.goto(await cluster.createViewerUrl(viewer.avatarId, { x: 120_000, y: 340_000 }));
  await viewer.clickButton("Join the crowd");

  await viewer.page.getByText("You are number 1 in the queue.").waitFor();
  await consolePage.getByText("At (1200, 3400) m. The nodes are full").waitFor();
  await consolePage.getByText("1 queued").waitFor();
  await saveScreenshot(consolePage, "console-queue");
  assert.equal(JSON.parse(await cluster.runAdminCommand(["admission"], [])).queuedCount, 1);

  await changeAdmission({ reservedAvatars: 0 });
  await viewer.page.locator("#status").getByText(`#${viewer.avatarId}`).waitFor();

  const api = cluster.getApi();
  const { hotspotLimit } = JSON.parse(await cluster.runAdminCommand(["admission"], [])) as { hotspotLimit: number };
  // Queued logins would leave room for the teleport.
  await changeAdmission({ maxQueuedAvatars: 0 });
  const fans: Fan[] = [];
  while (fans.length < hotspotLimit - 1) {
    const logins = Array.from({ length: Math.min(25, hotspotLimit - 1 - fans.length) }, (_, offset) => {
      const index = fans.length + offset;
      const spawn = { x: FIELD_X + (index % 15) * 300, y: FIELD_X + Math.floor(index / 15) * 300, z: 0 };
      return Fan.start(context, api, 1_000 + index, [], spawn);
    });
    fans.push(...(await Promise.all(logins)));
  }
  // A performer passes the limit, and keeps the cluster above it while avatars are in handoffs.
  for (let avatarId = 100; avatarId < 110; avatarId++)
    await Fan.start(context, api, avatarId, ["performer"], { x: FIELD_X + 40 * avatarId, y: FIELD_X, z: 0 });
  await changeAdmission({ maxQueuedAvatars: 10 });

  const positionText = viewer.page.getByText("The destination is full. You are number 1 in the queue.");
  await viewer.page.keyboard.press("t");
  await positionText.waitFor();
  await saveScreenshot(viewer.page, "viewer-teleport-queue");
  await viewer.clickButton("Leave the queue");
  await positionText.waitFor({ state: "hidden" });
  await viewer.page.keyboard.press("t");
  await positionText.waitFor();
  assert.equal((await viewer.getState()).position.x, 120_000);

  for (const fan of fans.slice(-40))
    fan.client.sendInput({ dx: 0, dy: 0, dz: 0, heading: 0, action: { type: "Logout" } });
  await waitUntil("the teleport lands", async () => Math.abs((await viewer.getState()).position.x - FIELD_X) < 20_000);
  await viewer.page.locator("#queue").waitFor({ state: "hidden" });
  assert.deepEqual(errors, []);
});
