import assert from "node:assert/strict";
import { writeFile } from "node:fs/promises";
import { test } from "node:test";
import { launchBrowser, openPage, saveScreenshot } from "../support/browser.js";
import { LocalCluster } from "../support/local-cluster.js";
import { ViewerPage } from "../support/viewer-page.js";
import { waitUntil } from "../support/wait.js";

const FIELD = {
  name: "<b>Field</b>",
  minX: 100_000,
  minY: 99_000,
  maxX: 103_000,
  maxY: 103_000,
  requiredRoles: ["ticket"],
};
const STAGE = {
  name: "Stage",
  minX: 100_600,
  minY: 101_000,
  maxX: 101_600,
  maxY: 101_600,
  requiredRoles: ["performer"],
  floorZ: 150,
};
const WALL = { name: "Wall", minX: 98_500, minY: 100_800, maxX: 99_500, maxY: 100_820, wall: true };
const OBJECT_ID = 4_000_000_000_001;

test("an operator closes a field, admits a player, runs a stall and bans the player", async (context) => {
  const browser = await launchBrowser();
  context.after(() => browser.close());
  const cluster = await LocalCluster.start(context, "--nodes", "5");
  const errors: Error[] = [];
  const viewer = new ViewerPage(await openPage(browser, errors, 900, 560), 7);
  const consolePage = await openPage(browser, errors, 1_100, 640);

  const file = cluster.resolvePath("settings.json");
  await writeFile(
    file,
    "\uFEFF" + JSON.stringify({ accessAreas: [FIELD, STAGE, WALL] }, null, 2).replaceAll("\n", "\r\n"),
  );
  assert.match(await cluster.runAdminCommand(["settings", "set"], [file]), /version 1/);
  await writeFile(file, JSON.stringify({ accessAreas: [{ ...FIELD, maxX: 5 }] }));
  await assert.rejects(cluster.runAdminCommand(["settings", "set"], [file]), {
    code: 2,
    stderr: /accessAreas\[0\]\.maxX=5 must be in/,
  });

  await viewer.join(await cluster.createViewerUrl(viewer.avatarId, { x: FIELD.minX + 300, y: 100_000 }));
  await viewer.page.getByText("<b>Field</b> is only for: ticket").waitFor();
  const { lastInputSequence } = await viewer.getState();
  await viewer.page.keyboard.down("d");
  await waitUntil("blocked steps are acknowledged", async () => {
    assert.equal(await viewer.page.evaluate(() => window.throngClient!.getPredictedPose()!.x), FIELD.minX - 1);
    return (await viewer.getState()).lastInputSequence > lastInputSequence + 20;
  });
  await viewer.page.keyboard.up("d");
  await saveScreenshot(viewer.page, "viewer-areas");

  await consolePage.goto(cluster.getConsoleUrl());
  const clickButton = (name: string) => consolePage.getByRole("button", { name, exact: true }).click();
  await clickButton("Find avatar");
  await clickButton("List");
  await clickButton("#7");
  await consolePage.locator("#avatar-details").getByText("online").waitFor();
  await consolePage.getByLabel("Avatar identifier").fill("#7");
  await clickButton("Find");
  assert.match(
    await cluster.runAdminCommand(["avatar", "list"], ["--area", "0,0,200000,200000"]),
    /^{"avatarId":7,.*\n$/,
  );
  await consolePage.getByLabel("Roles").fill("ticket");
  await clickButton("Set roles");
  await viewer.page.locator("#status").getByText("ticket").waitFor();
  await viewer.walkTo(FIELD.minX + 200);
  await saveScreenshot(viewer.page, "viewer-areas-inside");

  await consolePage.getByLabel("Item", { exact: true }).fill("20000000000001");
  await clickButton("Grant item");
  await consolePage.locator("#avatar-details").getByText("20000000000001").waitFor();
  await clickButton("Close");

  await clickButton("Objects");
  await clickButton("Find");
  await clickButton("Create");
  await consolePage.getByText("x must be a number of metres.").waitFor();
  await consolePage.locator("#object-x").fill("1005");
  await consolePage.locator("#object-y").fill("1000.5");
  await consolePage.getByLabel("State", { exact: true }).fill("<b>Stall</b> ü");
  await clickButton("Create");
  await consolePage.locator("#object-details").getByText("<b>Stall</b> ü").waitFor();
  await waitUntil("the player sees the object", async () => (await viewer.findEntity(OBJECT_ID))?.y === 100_050);
  await clickButton("List");
  await consolePage.locator("#object-listing").getByText("1 in all").waitFor();
  await clickButton(`#${OBJECT_ID}`);
  assert.deepEqual(JSON.parse(await cluster.runAdminCommand(["object", "list"], [])), {
    objectId: OBJECT_ID,
    position: { x: 100_500, y: 100_050, z: 0 },
  });
  await consolePage.getByLabel("Item to stock").fill("20000000000002");
  await clickButton("Add item");
  await consolePage.locator("#object-details").getByText("20000000000002").waitFor();
  await saveScreenshot(consolePage, "console-object");
  consolePage.on("dialog", (dialog) => void dialog.accept());
  await clickButton("Remove");
  await consolePage.getByText("has items, so its removal needs a recipientId").waitFor();
  await consolePage.getByLabel("Recipient").fill("#7");
  await clickButton("Remove");
  await consolePage.getByText("Removed.").waitFor();
  await waitUntil("the player has the stock", async () =>
    (await viewer.getState()).itemIds.includes(20_000_000_000_002),
  );
  await clickButton("Close");

  await clickButton("Find avatar");
  await consolePage.getByLabel("Reason").fill("<i>spam</i>");
  await clickButton("Ban");
  await viewer.page.getByText("The session has ended. You are banned. <i>spam</i>").waitFor();
  await saveScreenshot(consolePage, "console-avatar");
  await viewer.clickButton("Join again");
  await viewer.page.getByText("You are banned. <i>spam</i>", { exact: true }).waitFor();

  const avatar: unknown = JSON.parse(await cluster.runAdminCommand(["avatar", "unban"], ["--avatar-id", "7"]));
  assert.deepEqual(avatar, { ...(avatar as object), online: false, banned: false, roles: ["ticket"] });
  await viewer.clickButton("Join the crowd");
  await viewer.page.locator("#status").getByText("ticket").waitFor();

  await cluster.runAdminCommand(["avatar", "set-roles"], ["--avatar-id", "7"]);
  await viewer.page.getByText("<b>Field</b> is closed to you").waitFor();
  await cluster.runAdminCommand(["avatar", "kick"], ["--avatar-id", "7"]);
  await viewer.page.getByText("An operator has removed you.").waitFor();
  assert.deepEqual(errors, []);
});
