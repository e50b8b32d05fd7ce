import assert from "node:assert/strict";
import { writeFile } from "node:fs/promises";
import { test } from "node:test";
import { launchBrowser, openPage, saveScreenshot } from "../support/browser.js";
import { LocalCluster } from "../support/local-cluster.js";
import { ViewerPage } from "../support/viewer-page.js";

test("a player waits in the queue until an operator frees the reserved room", async (context) => {
  const browser = await launchBrowser();
  context.after(() => browser.close());
  const cluster = await LocalCluster.start(context, "--nodes", "5");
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
  assert.deepEqual(errors, []);
});
