import assert from "node:assert/strict";
import { test } from "node:test";
import type { Page } from "playwright-core";
import { Bot } from "../support/bot.js";
import { launchBrowser, openPage, saveScreenshot } from "../support/browser.js";
import { LocalCluster } from "../support/local-cluster.js";
import { ViewerPage } from "../support/viewer-page.js";
import { waitUntil } from "../support/wait.js";

const SPAWN = { x: 100_000, y: 100_000, z: 0 };

/** Returns the pairs of panels that overlap, and the panels that leave the screen. */
function listLayoutErrors(page: Page): Promise<string[]> {
  return page.evaluate(() => {
    const panels = [...document.querySelectorAll("#panels > *")]
      .map((panel) => ({ id: panel.id, box: panel.getBoundingClientRect() }))
      .filter(({ box }) => box.width * box.height > 0);
    return panels.flatMap(({ id, box }, index) => [
      ...(box.left < 0 || box.top < 0 || box.right > innerWidth || box.bottom > innerHeight ? [id] : []),
      ...panels
        .slice(0, index)
        .filter(
          (other) =>
            Math.max(
              box.left - other.box.right,
              other.box.left - box.right,
              box.top - other.box.bottom,
              other.box.top - box.bottom,
            ) < 0,
        )
        .map((other) => `${id} and ${other.id}`),
    ]);
  });
}

test("a player on a phone plays by touch, and is told what goes wrong", async (context) => {
  const browser = await launchBrowser();
  context.after(() => browser.close());
  const cluster = await LocalCluster.start(context, "--nodes", "5");
  const errors: Error[] = [];
  const page = await openPage(browser, errors, 390, 720, true);
  const touchscreen = await page.context().newCDPSession(page);
  const viewer = new ViewerPage(page, 1);
  const viewerUrl = await cluster.createViewerUrl(viewer.avatarId, SPAWN);
  const tapButton = (name: string) => page.getByRole("button", { name, exact: true }).tap();
  const waitForLog = (text: string) => page.locator("#log").getByText(text).first().waitFor();
  const sendChat = async (text: string) => {
    await page.getByLabel("Chat message").fill(text);
    await page.keyboard.press("Enter");
  };
  const inviteViewer = async (bot: Bot) => {
    assert.equal(await bot.performAction({ type: "CreateGroup" }), "OK");
    assert.equal(await bot.performAction({ type: "InviteToGroup", targetId: viewer.avatarId }), "OK");
    await page.getByText(`#${bot.avatarId} invites you`).waitFor();
  };
  const waitForGroupOf = (bot: Bot) =>
    waitUntil("the viewer has joined", async () => (await viewer.getState()).roster.memberIds.includes(bot.avatarId));
  const friend = await Bot.start(context, cluster.getApi(), 2, { ...SPAWN, y: SPAWN.y + 100 });
  const distantFriend = await Bot.start(context, cluster.getApi(), 3, { ...SPAWN, x: SPAWN.x + 10_500 });

  await context.test("a wrong token can be corrected", async () => {
    await page.goto(viewerUrl.split("#")[0]!);
    const token = viewerUrl.split("#login=")[1]!;
    for (const wrongToken of [cluster.getConsoleUrl().split("#token=")[1]!, `${token.slice(0, 30)}…`, `“${token}”`]) {
      await page.getByLabel("Login token").fill(wrongToken);
      await tapButton("Join the crowd");
      await page.getByText("Wrong token").waitFor();
      await page.reload();
    }
    await page.getByLabel("Login token").fill(viewerUrl);
    await tapButton("Join the crowd");
    await page.locator("#status").getByText("#1").waitFor();
  });

  await context.test("a tap selects an avatar, and the stick walks until it is released", async () => {
    await waitUntil("the friend is selected", async () => {
      await page.touchscreen.tap(195, 260);
      return (await page.getByLabel("Selected entity").inputValue()) === "2";
    });
    const { x, y, width } = (await page.locator("#stick").boundingBox())!;
    await touchscreen.send("Input.dispatchTouchEvent", {
      type: "touchStart",
      touchPoints: [{ x: x + width / 2, y: y + width / 2 }],
    });
    await touchscreen.send("Input.dispatchTouchEvent", {
      type: "touchMove",
      touchPoints: [{ x: x + width * 0.2, y: y + width / 2 }],
    });
    await waitUntil("the avatar has walked west", async () => (await viewer.getState()).position.x < SPAWN.x - 100);
    await touchscreen.send("Input.dispatchTouchEvent", { type: "touchEnd", touchPoints: [] });
    await waitUntil("the avatar stands", async () => {
      const before = await viewer.getState();
      await waitUntil(
        "inputs are applied",
        async () => (await viewer.getState()).lastInputSequence > before.lastInputSequence + 3,
      );
      return (await viewer.getState()).position.x === before.position.x;
    });
  });

  await context.test("no panel covers another, and Join group gives nothing away", async () => {
    const { itemIds } = await viewer.getState();
    await tapButton(String(itemIds[0]));
    await inviteViewer(friend);
    const itemId = friend.client.getState()!.itemIds[0]!;
    const offer = friend.performAction({ type: "OfferTrade", targetId: 1, itemId, requestedItemId: 0 });
    await page.getByText(`offers ${itemId}`).waitFor();
    for (const [width, height] of [
      [844, 390],
      [320, 568],
      [760, 480],
      [1_024, 768],
      [390, 400],
      [390, 720],
    ] as const) {
      await page.setViewportSize({ width, height });
      await saveScreenshot(page, `viewer-${width}x${height}`);
      assert.deepEqual(await listLayoutErrors(page), [], `width=${width} height=${height}`);
    }
    await tapButton("Join group");
    await waitForGroupOf(friend);
    assert.equal(await offer, "EXPIRED");
    await waitForLog("Offer of #2: expired");
    assert.deepEqual((await viewer.getState()).itemIds, itemIds);
  });

  await context.test("an invitation survives a reload, and offers to leave the group", async () => {
    await inviteViewer(distantFriend);
    await page.reload();
    await tapButton("Join the crowd");
    await tapButton("Leave my group and join");
    await waitForGroupOf(distantFriend);
  });

  await context.test("errors are in a player's words, and keep the text", async () => {
    await sendChat("字".repeat(90));
    await waitForLog("Shorten it by 5 characters");
    assert.equal(await page.getByLabel("Chat message").inputValue(), "字".repeat(90));
    await tapButton("Items");
    await tapButton("Pin");
    await waitForLog("Pin: select an avatar first");
    // Without a tap elsewhere, the two taps on Pin can be a double tap, whose second the viewer ignores.
    await page.getByLabel("Selected entity").tap();
    await page.getByLabel("Selected entity").fill("#2");
    await tapButton("Pin");
    await page.locator("#pin[aria-pressed=true]").waitFor();
    await tapButton("Items");
  });

  await context.test("a teleport needs no map server, and names the member that stays", async () => {
    await page.route("**/api/map", (route) => route.abort());
    await tapButton("Teleport");
    await waitForLog("#3 stayed behind");
    await page.unroute("**/api/map");
    const destination = { x: 500_000, y: 500_000, z: 0 };
    assert.equal(await distantFriend.performAction({ type: "Teleport", destination, withGroup: true }), "OK");
    await tapButton("Follow");
    await waitUntil("the viewer has followed", async () => (await viewer.getState()).position.x === destination.x);
  });

  await context.test("a chat waits while the connection is lost, and is kept if the session ends", async () => {
    await page.evaluate(() => window.throngClient!.reconnect(600_000));
    await sendChat("typed while offline");
    await page.getByText("Connection lost. Reconnecting… Waiting to be sent: Chat").waitFor();
    await page.getByText("Sending: typed while offline").waitFor();
    await page.getByLabel("Chat message").fill("a draft");
    await saveScreenshot(page, "viewer-offline");
    await page.evaluate(() => window.throngClient!.close());
    await tapButton("Join again");
    await page.getByText("Possibly not sent: typed while offline").waitFor();
    assert.equal(await page.getByLabel("Chat message").inputValue(), "a draft");
    await tapButton("Send again");
    await waitForLog("typed while offline");
    await page.locator("#outbox li").waitFor({ state: "detached" });
  });

  await context.test("the console changes the settings, and keeps a rejected text", async () => {
    const consolePage = await openPage(browser, errors, 1_280, 720);
    await consolePage.goto(cluster.getConsoleUrl());
    await consolePage.getByRole("button", { name: "Settings" }).click();
    const editor = consolePage.getByLabel("Settings as JSON");
    await waitUntil("the settings are loaded", async () => (await editor.inputValue()).includes(": 600"));
    const text = await editor.inputValue();
    await editor.fill(text.replace(": 600", ": -1"));
    await consolePage.getByRole("button", { name: "Save" }).click();
    await consolePage.getByText("groundObjectLifetimeSeconds=-1 must be in").waitFor();
    await saveScreenshot(consolePage, "console-settings");
    await editor.fill((await editor.inputValue()).replace(": -1", ": 90"));
    await consolePage.getByRole("button", { name: "Save" }).click();
    await consolePage.getByText("Version 1 is in effect on 5 of 5 nodes").waitFor();
    assert.equal((await cluster.getApi().fetchSettings()).groundObjectLifetimeSeconds, 90);
    await consolePage.close();
  });

  await context.test("a second login is explained", async () => {
    await Bot.start(context, cluster.getApi(), viewer.avatarId, SPAWN);
    await page.getByText("Your avatar has joined in another tab or on another device.").waitFor();
  });

  assert.deepEqual(errors, []);
});
