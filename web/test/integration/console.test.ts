import assert from "node:assert/strict";
import { readFile } from "node:fs/promises";
import { createServer } from "node:http";
import type { AddressInfo } from "node:net";
import { once } from "node:events";
import { extname } from "node:path";
import { test } from "node:test";
import type { UnavailableShard } from "../../src/common/cluster-api.js";
import type { ClusterReport } from "../../src/common/cluster-api.js";
import { launchBrowser, openPage } from "../support/browser.js";
import { createRegionStatus, createReport } from "../support/sample-report.js";

const CONTENT_TYPES: Record<string, string> = { ".html": "text/html", ".js": "text/javascript", ".css": "text/css" };
const MARKUP_REASON = "<img src=x> load=1900";

/** 1,000 nodes in a 40 by 25 grid of regions. Node 1,000 is down, and node 777 has no quorum. */
function createLargeReport(): ClusterReport {
  const worlds = Array.from({ length: 999 }, (_, index) => {
    const [minX, minY] = [(index % 40) * 160_000, Math.floor(index / 40) * 256_000];
    const side = 3_000 + ((index * 7_919) % 150_000);
    const area = { minX, minY, maxX: minX + 160_000, maxY: minY + 256_000 };
    return createRegionStatus(
      index + 1,
      area,
      { minX, minY, maxX: minX + side, maxY: minY + side },
      index,
      index === 776 ? 2 : 5,
    );
  });
  const bounds = worlds[41]!.shards[0]!.area[0]!;
  worlds[0]!.recentChanges.push({
    index: 0,
    ageMs: 0,
    merge: false,
    parentId: 65,
    childId: 42 * 64 + 1,
    bounds,
    reason: MARKUP_REASON,
  });
  return { ...createReport(Date.now(), ...worlds), unreachableNodes: [{ ...worlds[0]!.node, nodeId: 1_000 }] };
}

test("the console asks for a token, navigates a report of 1,000 nodes, and shows an outage", async (context) => {
  let available = true;
  const unavailableShards: UnavailableShard[] = [];
  const server = createServer(async ({ url = "", headers }, response) => {
    if (url === "/api/cluster/rotating") {
      response.statusCode = !available ? 503 : headers.authorization === "Bearer secret" ? 200 : 401;
      response.end(JSON.stringify({ ...createLargeReport(), unavailableShards }));
    } else {
      response.setHeader("Content-Type", CONTENT_TYPES[extname(url)] ?? "image/svg+xml");
      response.end(await readFile(new URL(`../../dist${url}`, import.meta.url)));
    }
  }).listen(0, "127.0.0.1");
  context.after(() => server.close().closeAllConnections());
  await once(server, "listening");
  const browser = await launchBrowser();
  context.after(() => browser.close());
  const errors: Error[] = [];
  const page = await openPage(browser, errors, 1440, 900);

  await page.goto(`http://127.0.0.1:${(server.address() as AddressInfo).port}/console.html#token=wrong`);
  await page.getByText("rejected the admin token").waitFor();
  assert.equal(new URL(page.url()).hash, "");
  await page.getByLabel("Admin token").fill("secret");
  await page.getByRole("button", { name: "Connect" }).click();
  await page.getByText("1 down, 1 shards degraded").waitFor();
  assert.equal(await page.locator("#node-grid i").count(), 1_000);
  assert.deepEqual((await page.locator("#node-rows td:nth-child(2)").allTextContents()).slice(0, 3), [
    "no quorum",
    "down",
    "up",
  ]);

  await page.getByLabel("Filter nodes").fill("777");
  await page.locator("#node-rows tr").click();
  await page.locator("#details").getByText("node 777").waitFor();

  await page.getByText(MARKUP_REASON).click();
  assert.equal(await page.locator("img").count(), 0);
  await page.locator("#map").click();
  await page.locator("#details").getByText("node 42").waitFor();

  assert.equal(await page.locator("#outage").isVisible(), false);
  unavailableShards.push({
    shardId: 64_001,
    home: false,
    area: [{ minX: 0, minY: 0, maxX: 100_000, maxY: 100_000 }],
    avatarCount: 160,
    lastLeaderNodeId: 1_000,
    memberNodeIds: [1_000, 1_001, 1_002, 1_003, 1_004],
  });
  await page.getByRole("button", { name: "1 shards cannot commit: about 160 avatars are frozen" }).click();
  await page.locator("#details").getByText("1000, 1001, 1002, 1003, 1004").waitFor();

  available = false;
  await page.getByText("data is out of date").waitFor();
  await page.getByRole("link", { name: "Continue on node 1" }).waitFor();
  assert.deepEqual(
    await page.locator("#connection a").allTextContents(),
    [1, 2, 3].map((nodeId) => `Continue on node ${nodeId}`),
  );
  assert.deepEqual(errors, []);
});
