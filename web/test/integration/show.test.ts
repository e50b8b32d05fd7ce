import assert from "node:assert/strict";
import { spawn } from "node:child_process";
import { once } from "node:events";
import { join } from "node:path";
import { test, type TestContext } from "node:test";
import { isDeepStrictEqual } from "node:util";
import { launchBrowser, openPage, saveScreenshot } from "../support/browser.js";
import { Fan } from "../support/fan.js";
import { LocalCluster, REPOSITORY_ROOT, runCommand } from "../support/local-cluster.js";
import { ViewerPage } from "../support/viewer-page.js";
import { waitUntil } from "../support/wait.js";

const STALL_ID = 4_000_000_000_001;
const SHIRT_COUNT = 100;
const FIRST_SHIRT_ID = 20_000_000_000_001;
const BUYER_COUNT = 500;
const FIELD_MIN_Y = 3_625_000;
const FIELD_CENTRE = { x: 2_715_000, y: 3_640_000, z: 0 };
const MAX_CUE_SPREAD_MS = 50;

/** Returns a function that finds the value of each line `LABEL: VALUE` that the show has printed. */
async function startShow(context: TestContext, ...options: string[]): Promise<(label: string) => string> {
  const show = spawn(join(REPOSITORY_ROOT, "examples/show/run"), options, { stdio: ["ignore", "pipe", "inherit"] });
  const exit = once(show, "exit");
  context.after(async () => {
    show.kill("SIGTERM");
    assert.deepEqual(await exit, [0, null]);
  });
  let output = "";
  show.stdout.on("data", (chunk: Buffer) => (output += chunk.toString()));
  await waitUntil("the show is running", () => {
    assert.equal(show.exitCode, null);
    return output.includes("The show is running");
  });
  return (label) => new RegExp(`^${label}: +(\\S+)`, "m").exec(output)![1]!;
}

/** A player buys a shirt in the viewer, and an operator sees the sale and makes an announcement. */
async function playInBrowser(cluster: LocalCluster, viewerUrl: string): Promise<void> {
  const browser = await launchBrowser();
  try {
    const errors: Error[] = [];
    const consolePage = await openPage(browser, errors, 1_100, 640);
    const clickButton = (name: string) => consolePage.getByRole("button", { name, exact: true }).click();
    await consolePage.goto(cluster.getConsoleUrl());
    await clickButton("Events");
    await consolePage.getByText("Showing new events.").waitFor();
    const viewer = new ViewerPage(await openPage(browser, errors, 900, 560), 2);
    await viewer.join(viewerUrl);
    await viewer.selectAvatar(STALL_ID);
    await viewer.clickButton("32");
    await viewer.clickButton("Use");
    await viewer.page.getByText(`Shirts: ${SHIRT_COUNT - 1} left`).waitFor();
    await consolePage.getByText(`objectUse {"objectId":${STALL_ID},"avatarId":2`).waitFor();
    await saveScreenshot(consolePage, "console-feed");

    await clickButton("Close");
    await clickButton("Announce");
    await consolePage.getByLabel("Area").selectOption({ label: "Field" });
    await consolePage.getByRole("textbox", { name: "Announcement" }).fill("<b>Doors</b> close");
    await consolePage.getByLabel("Cue name").fill("fireworks");
    await consolePage.getByLabel("Start in").fill("0");
    await consolePage.getByLabel("Show for").fill("600");
    await clickButton("Send");
    await viewer.page.getByText("<b>Doors</b> close").waitFor();
    await viewer.page.locator("#fireworks").waitFor();
    await saveScreenshot(viewer.page, "viewer-show");
    await saveScreenshot(consolePage, "console-cue");
    await consolePage.locator("#cue-list p", { hasText: "Doors" }).getByRole("button", { name: "Cancel" }).click();
    await viewer.page.getByText("<b>Doors</b> close").waitFor({ state: "detached" });
    assert.deepEqual(errors, []);
  } finally {
    await browser.close();
  }
}

test("the example show holds through a split and two node kills", async (context) => {
  const findOutput = await startShow(context, "--node-capacity", "300");
  const cluster = await LocalCluster.attach(findOutput("Cluster"), new URL(findOutput("Console")).origin);
  await playInBrowser(cluster, findOutput("With ticket"));

  const buyers: Fan[] = [];
  while (buyers.length < BUYER_COUNT) {
    const logins = Array.from({ length: 25 }, (_, offset) => {
      const index = buyers.length + offset;
      const position = { x: 2_709_000 + (index % 25) * 400, y: 3_643_000 + Math.floor(index / 25) * 400, z: 0 };
      return Fan.start(context, cluster.getApi(), 1_000 + index, ["ticket"], position);
    });
    buyers.push(...(await Promise.all(logins)));
  }
  const visitor = await Fan.start(context, cluster.getApi(), 3, [], FIELD_CENTRE);
  const griefer = await Fan.start(context, cluster.getApi(), 4, ["ticket"], FIELD_CENTRE);
  await cluster.getApi().sendCommand(4, "ban-1", { type: "ban", reason: "spam" });
  await waitUntil("the ban ends the session", () => griefer.closeReason === "BANNED");
  await waitUntil("a region has split", async () => {
    // On a busy machine a report can miss its timeout.
    const report = await cluster
      .getApi()
      .fetchCluster()
      .catch(() => undefined);
    return report?.nodes.some(({ world }) => (world.counters.splits ?? 0) > 0);
  });

  const stallOwnerId = (
    await waitUntil("a buyer sees the stall", () =>
      buyers.map(({ client }) => client.findEntity(STALL_ID)).find(Boolean),
    )
  ).ownerNodeId;
  const otherOwnerId = await waitUntil("another node owns buyers", () =>
    buyers.map((buyer) => buyer.getEntity().ownerNodeId).find((nodeId) => nodeId !== stallOwnerId),
  );
  const purchases = buyers.map((buyer) =>
    buyer.performAction({
      type: "UseObject",
      targetId: STALL_ID,
      itemId: buyer.listItemIds()[0]!,
      payload: new Uint8Array(),
    }),
  );
  await Promise.race(purchases);
  await Promise.all([cluster.killNode(stallOwnerId), cluster.killNode(otherOwnerId)]);
  const statuses = await Promise.all(purchases);

  const countStatus = (expected: string) => statuses.filter((status) => status === expected).length;
  assert.deepEqual(
    [countStatus("OK"), countStatus("REJECTED_BY_RULES")],
    [SHIRT_COUNT - 1, BUYER_COUNT - SHIRT_COUNT + 1],
  );
  const winners = buyers.filter((buyer) => buyer.listItemIds().some((itemId) => itemId >= FIRST_SHIRT_ID));
  assert.deepEqual(
    winners.map(({ avatarId }) => avatarId),
    buyers.filter((_, index) => statuses[index] === "OK").map(({ avatarId }) => avatarId),
  );
  await Promise.all(
    winners.slice(0, 20).map((winner) => giveShirtAway(winner, buyers[(buyers.indexOf(winner) + 250) % BUYER_COUNT]!)),
  );

  await visitor.performAction({
    type: "Teleport",
    destination: { ...FIELD_CENTRE, y: FIELD_MIN_Y - 50 },
    withGroup: false,
  });
  assert.equal(
    await visitor.performAction({ type: "Teleport", destination: FIELD_CENTRE, withGroup: false }, 125),
    "FORBIDDEN",
  );
  assert.equal(visitor.client.getState()!.position.y, FIELD_MIN_Y - 1);
  assert.deepEqual(
    visitor.positions.filter(
      ({ x, y }) => Math.abs(x - FIELD_CENTRE.x) <= 15_000 && Math.abs(y - FIELD_CENTRE.y) <= 15_000,
    ),
    [],
  );
  assert.equal((await Fan.start(context, cluster.getApi(), 4, ["ticket"], FIELD_CENTRE)).closeReason, "BANNED");

  await checkCue(context, cluster, buyers);
  assert.deepEqual(
    visitor.cueStarts.filter(({ cue }) => cue.name === "fireworks"),
    [],
  );

  const expectedRows = [`sales ${SHIRT_COUNT}`, "gaps 0"];
  for (const avatarId of [2, 3, 4])
    (await cluster.getApi().fetchAvatar(avatarId)).itemIds.forEach((itemId) =>
      expectedRows.push(`${itemId} ${avatarId}`),
    );
  buyers.forEach((buyer) => buyer.listItemIds().forEach((itemId) => expectedRows.push(`${itemId} ${buyer.avatarId}`)));
  const stall = JSON.parse(await cluster.runAdminCommand(["object", "get"], ["--object-id", String(STALL_ID)]));
  assert.deepEqual([stall.itemIds, atob(stall.state)], [[], "Sold out"]);
  const query = `SELECT item_id::text, holder_id FROM items WHERE holder_id <> 0
    UNION ALL SELECT 'sales', count(*) FROM sales UNION ALL SELECT 'gaps', count(*) FROM gaps`;
  await waitUntil("the database equals the world's inventories", async () => {
    const { stdout } = await runCommand("psql", ["-XAt", "-F", " ", "-c", query, findOutput("Database")]);
    return isDeepStrictEqual(stdout.trim().split("\n").sort(), expectedRows.sort());
  });
  const lines = (await cluster.runAdminCommand(["feed"], [])).split("\n");
  assert.equal(lines.filter((line) => line.includes('"type":"objectUse"')).length, SHIRT_COUNT);
});

/** An offer can expire on a slow machine, and then the shirt returns. The database must follow either outcome. */
async function giveShirtAway(giver: Fan, receiver: Fan): Promise<void> {
  const itemId = giver.listItemIds().find((other) => other >= FIRST_SHIRT_ID)!;
  let closed = false;
  const offer = giver
    .performAction({ type: "OfferTrade", targetId: receiver.avatarId, itemId, requestedItemId: 0 })
    .then(() => (closed = true));
  const trade = await waitUntil(
    "the offer arrives",
    () => closed || receiver.client.getState()!.openTrades.find(({ offererId }) => offererId === giver.avatarId),
  );
  if (trade !== true)
    await receiver.performAction({
      type: "AcceptTrade",
      offererId: giver.avatarId,
      offerSequence: trade.offerSequence,
      itemId: 0,
    });
  await offer;
}

/**
 * Compares the local times for which the clients scheduled a cue, so a late timer of this process does not count. A client whose
 * every clock reply was slow reports a greater error than its half of the limit, and gets that instead.
 */
async function checkCue(context: TestContext, cluster: LocalCluster, fans: Fan[]): Promise<void> {
  const options = ["--name", "finale", "--delay-ms", "5000", "--duration-ms", "600000"];
  const { id } = JSON.parse(await cluster.runAdminCommand(["cue", "send"], options)) as { id: number };
  const listStarts = (fan: Fan) => fan.cueStarts.filter(({ cue }) => cue.id === id);
  await waitUntil("every fan has started the cue", () => fans.every((fan) => listStarts(fan).length > 0));
  const starts = fans.flatMap(listStarts);
  assert.equal(starts.length, fans.length);
  const getMargin = (errorMs: number) => Math.max(MAX_CUE_SPREAD_MS / 2, errorMs + MAX_CUE_SPREAD_MS / 5);
  const latestMs = Math.max(...starts.map(({ scheduledMs, errorMs }) => scheduledMs - getMargin(errorMs)));
  const earliestMs = Math.min(...starts.map(({ scheduledMs, errorMs }) => scheduledMs + getMargin(errorMs)));
  const measureSpread = (timesMs: number[]) => (Math.max(...timesMs) - Math.min(...timesMs)).toFixed(1);
  const summary =
    `scheduledSpreadMs=${measureSpread(starts.map(({ scheduledMs }) => scheduledMs))} ` +
    `actualSpreadMs=${measureSpread(starts.map(({ actualMs }) => actualMs))} ` +
    `maxErrorMs=${Math.max(...starts.map(({ errorMs }) => errorMs)).toFixed(1)}`;
  context.diagnostic(summary);
  assert.ok(latestMs <= earliestMs, summary);
}
