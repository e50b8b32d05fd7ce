import assert from "node:assert/strict";
import { test, type TestContext } from "node:test";
import { login, TICK_MS } from "../../src/client/index.js";
import type { AdminApi } from "../../src/common/cluster-api.js";
import { Bot } from "../support/bot.js";
import { launchThrottlingBrowser, openHiddenTab } from "../support/browser.js";
import { serveLibraryPage } from "../support/library-page.js";
import { LocalCluster } from "../support/local-cluster.js";
import { ThrottlingProxy } from "../support/throttling-proxy.js";
import { waitUntil } from "../support/wait.js";

const SPAWN = { x: 100_000, y: 100_000, z: 0 };
const CHAT_SPAWN = { x: 900_000, y: 100_000, z: 0 };
const IDLE_INPUT = { dx: 0, dy: 0, dz: 0, heading: 0 };

test("sessions in browsers and on slow links", { concurrency: true }, async (context) => {
  const browser = await launchThrottlingBrowser();
  context.after(() => browser.close());
  const api = (await LocalCluster.start(context)).getApi();
  // The slow links are filled with chat.
  await api.changeSettings(JSON.stringify({ chatsPerMinute: 60_000, chatBurst: 10_000 }));

  await Promise.all([
    context.test("Chromium reports a logout, a second login and an expiry after a clean close", async (context) => {
      const page = await browser.newPage();
      const endSession = async (avatarId: number, causeEnd: () => Promise<unknown>) => {
        const { url, events } = await serveLibraryPage(context, await createLoginScript(api, avatarId));
        await page.goto(url);
        await waitUntil("the page has logged in", () => page.evaluate("window.client?.canSendInput()"));
        await causeEnd();
        await waitUntil(`the session of avatarId=${avatarId} has ended`, () => events.length > 0);
        assert.equal(await page.evaluate("wasClean"), true);
        return events;
      };
      assert.deepEqual(
        await endSession(1, () => page.evaluate(`client.sendInput({ ...idleInput, action: { type: "Logout" } })`)),
        ["LOGGED_OUT"],
      );
      const loginWhileOffline = async () => {
        await page.evaluate("client.reconnect(Infinity)");
        await Bot.start(context, api, 2, SPAWN);
        await page.evaluate("client.reconnect()");
      };
      assert.deepEqual(await endSession(2, loginWhileOffline), ["FENCED"]);
      // A resume finds the avatar offline, as it does after 60 s without inputs.
      const logOutWhileOffline = async () => {
        await page.evaluate("client.reconnect(Infinity)");
        await (await Bot.start(context, api, 3, SPAWN)).performAction({ type: "Logout" });
        await page.evaluate("client.reconnect()");
      };
      assert.deepEqual(await endSession(3, logOutWhileOffline), ["EXPIRED"]);
    }),

    context.test("a hidden tab sends keepalive inputs, even without a worker", async (context) => {
      const script = `${await createLoginScript(api, 4)};
        client.addListener({
          onAcknowledged: (_, sequence) => sequence > 0 && reportEvent("hidden=" + document.hidden),
        });`;
      const { url, events } = await serveLibraryPage(context, script, "worker-src 'none'");
      await openHiddenTab(browser, url);
      assert.equal(await waitUntil("a keepalive input is acknowledged", () => events[0]), "hidden=true");
    }),

    context.test("a hidden tab reconnects although its timers are throttled", async (context) => {
      const script = `${await createLoginScript(api, 5)};
        let disconnected = false;
        client.addListener({
          onFrameEnd() {
            if (disconnected || !document.hidden) return;
            disconnected = true;
            client.reconnect(10000);
          },
          onGatewayChange: () => disconnected && reportEvent("resumed"),
        });`;
      const { url, events } = await serveLibraryPage(context, script);
      await openHiddenTab(browser, url);
      assert.equal(await waitUntil("the hidden tab has resumed", () => events[0]), "resumed");
    }),

    context.test("a rejected token ends the session after a network change", async (context) => {
      const { client, proxy, credentials } = await loginThroughProxy(context, api, 6, SPAWN);
      let closeReason: string | undefined;
      client.addListener({ onClosed: (reason) => (closeReason = reason) });
      credentials.token = "expired";
      proxy.changeNetwork();
      assert.equal(await waitUntil("the session has ended", () => closeReason), "UNAUTHORIZED");
    }),

    context.test("a client with sparse inputs on a downlink of 4 kB/s stays on its gateway", async (context) => {
      const spawn = { ...CHAT_SPAWN, y: 900_000 };
      const bots = await Promise.all([21, 22, 23].map((id) => Bot.start(context, api, id, spawn)));
      const { client, proxy } = await loginThroughProxy(context, api, 20, spawn);
      const action = { type: "Chat", groupOnly: false, text: "x".repeat(256) } as const;
      let tickCount = 0;
      const timer = setInterval(() => {
        bots.forEach((bot) => bot.client.canSendAction() && bot.client.sendInput({ ...IDLE_INPUT, action }));
        if (tickCount++ % 10 === 0 && client.canSendInput()) client.sendInput(IDLE_INPUT);
      }, TICK_MS);
      context.after(() => clearInterval(timer));
      let resetCount = 0;
      let viewStartCount = 0;
      client.addListener({ onStateReset: () => resetCount++, onGatewayChange: () => viewStartCount++ });
      proxy.downlinkBytesPerSecond = 4_000;

      await waitUntil("resetCount=2", () => resetCount >= 2);
      // One switch may follow a real stall of a gateway on a loaded machine.
      context.diagnostic(`switchCount=${viewStartCount - resetCount}`);
      assert.ok(viewStartCount - resetCount <= 1);
    }),

    context.test("a downlink slower than the view gets resets and acknowledgements", async (context) => {
      // Five bots that chat in every tick make a view of about 27 kB/s.
      const bots = await Promise.all([11, 12, 13, 14, 15].map((id) => Bot.start(context, api, id, CHAT_SPAWN)));
      const { client, proxy } = await loginThroughProxy(context, api, 10, CHAT_SPAWN);
      const action = { type: "Chat", groupOnly: false, text: "x".repeat(256) } as const;
      let sentSequence = 0;
      const timer = setInterval(() => {
        bots.forEach((bot) => bot.client.canSendAction() && bot.client.sendInput({ ...IDLE_INPUT, action }));
        if (client.canSendInput()) sentSequence = client.sendInput(IDLE_INPUT);
      }, TICK_MS);
      context.after(() => clearInterval(timer));
      let resetCount = 0;
      let lastFrameMs = performance.now();
      let maxFrameGapMs = 0;
      client.addListener({
        onStateReset: () => resetCount++,
        onFrameEnd() {
          maxFrameGapMs = Math.max(maxFrameGapMs, performance.now() - lastFrameMs);
          lastFrameMs = performance.now();
        },
      });
      proxy.downlinkBytesPerSecond = 12_000;

      for (const expectedResetCount of [1, 2, 3]) {
        const expectedSequence = sentSequence + 1;
        await waitUntil(`resetCount=${expectedResetCount}`, () => resetCount >= expectedResetCount);
        assert.ok(client.getState()!.lastInputSequence >= expectedSequence);
        await waitUntil("the new view has every bot", () => bots.every((bot) => client.findEntity(bot.avatarId)));
      }
      assert.ok(maxFrameGapMs < 10_000, `maxFrameGapMs=${maxFrameGapMs}`);
    }),
  ]);
});

/** Returns a script that defines `client`, `idleInput`, and `wasClean` for the latest close with a gateway's code. */
async function createLoginScript(api: AdminApi, avatarId: number): Promise<string> {
  const { token, gatewayAddresses } = await api.createLoginToken(avatarId);
  return `const idleInput = ${JSON.stringify(IDLE_INPUT)};
    let wasClean;
    window.client = throng.login({
      ...${JSON.stringify({ gatewayAddresses, spawn: SPAWN })},
      getToken: () => "${token}",
      createSocket(address) {
        const socket = new WebSocket(address);
        socket.addEventListener("close", (event) => event.code >= 4000 && (wasClean = event.wasClean));
        return socket;
      },
    }, { onClosed: (reason) => reportEvent(reason) })`;
}

async function loginThroughProxy(context: TestContext, api: AdminApi, avatarId: number, spawn: typeof SPAWN) {
  const credentials = await api.createLoginToken(avatarId);
  const proxy = await ThrottlingProxy.start(context, credentials.gatewayAddresses);
  const client = login({
    gatewayAddresses: credentials.gatewayAddresses,
    spawn,
    getToken: () => credentials.token,
    createSocket: (address) => proxy.createSocket(address),
  });
  context.after(() => client.close());
  await waitUntil(`avatarId=${avatarId} has logged in`, () => client.findEntity(avatarId));
  return { client, proxy, credentials };
}
