import assert from "node:assert/strict";
import { test } from "node:test";
import { launchBrowser, openPage, saveScreenshot } from "../support/browser.js";
import { LocalCluster } from "../support/local-cluster.js";
import { waitUntil } from "../support/wait.js";

test("the console drains a server, and reports failures that precede it and that nobody can connect", async (context) => {
  const browser = await launchBrowser();
  context.after(() => browser.close());
  const cluster = await LocalCluster.start(context, "--nodes", "5", "--gateways", "2");
  const errors: Error[] = [];
  const { gateways, unreachableGateways } = await cluster.getApi().fetchCluster();
  const gatewayIds = [...gateways.map(({ world }) => world.node), ...unreachableGateways].map(({ nodeId }) => nodeId);
  const viewerUrl = await cluster.createViewerUrl(1, { x: 0, y: 0 });
  await cluster.killNode(5);
  await waitUntil("the failure is recorded", async () => (await cluster.getApi().fetchCluster()).events.length > 0);

  const page = await openPage(browser, errors, 1_440, 900);
  page.on("dialog", (dialog) => void dialog.accept());
  const waitForEvent = (text: RegExp) => page.locator("#timeline li").filter({ hasText: text }).first().waitFor();
  await page.goto(cluster.getConsoleUrl());
  await waitForEvent(/node 5.*down/);
  await page.locator("#redundancy").waitFor();

  await page.locator('#node-rows [data-node-id="3"]').getByRole("button", { name: "Drain" }).click();
  await waitForEvent(/node 3.*draining/);
  await page.getByRole("button", { name: "Undrain" }).press("Enter");
  await waitForEvent(/node 3.*in service/);

  for (const gatewayId of gatewayIds) await cluster.signalGateway(gatewayId, "SIGKILL");
  await page.getByText("No gateway is in service: nobody can connect").waitFor();
  await page.getByText("2 of 2 gateways down").waitFor();
  await waitForEvent(/gateway \d+.*down/);
  await saveScreenshot(page, "console-outage");

  await page.goto(viewerUrl);
  await page.getByRole("button", { name: "Join the crowd" }).click();
  await page.getByText("No server accepts players now").waitFor();
  assert.deepEqual(errors, []);
});
