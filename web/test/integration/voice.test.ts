import assert from "node:assert/strict";
import { writeFile } from "node:fs/promises";
import { test } from "node:test";
import { Bot } from "../support/bot.js";
import { launchBrowser, openPage, saveScreenshot } from "../support/browser.js";
import { LocalCluster } from "../support/local-cluster.js";
import { ViewerPage } from "../support/viewer-page.js";
import { waitUntil } from "../support/wait.js";

const SPAWN = { x: 100_000, y: 100_000, z: 0 };
const SAMPLE_RATE = 48_000;
const TONE_HZ = 440;

/** Returns a WAV file of a pulsing tone, which noise suppression takes for speech. */
function createToneFile(): Buffer {
  const samples = Int16Array.from({ length: SAMPLE_RATE }, (_, index) =>
    index % (SAMPLE_RATE / 2) < SAMPLE_RATE / 4 ? 12_000 * Math.sin((2 * Math.PI * TONE_HZ * index) / SAMPLE_RATE) : 0,
  );
  const formatFields = new Uint32Array([16, 0x0001_0001, SAMPLE_RATE, 2 * SAMPLE_RATE, 0x0010_0002]);
  const parts = [
    "RIFF",
    new Uint32Array([36 + samples.byteLength]),
    "WAVEfmt ",
    formatFields,
    "data",
    new Uint32Array([samples.byteLength]),
    samples,
  ];
  return Buffer.concat(parts.map((part) => (typeof part === "string" ? Buffer.from(part) : Buffer.from(part.buffer))));
}

/** Records the frequency of each loud buffer that the page plays, and the microphone's tracks. */
const AUDIO_PROBE = `
  window.frequencies = [];
  const start = AudioBufferSourceNode.prototype.start;
  AudioBufferSourceNode.prototype.start = function (time) {
    const samples = this.buffer.getChannelData(0);
    const crossings = samples.filter((sample, index) => sample >= 0 && samples[index - 1] < 0).length;
    if (Math.max(...samples) > 0.02) frequencies.push(crossings / this.buffer.duration);
    start.call(this, time);
  };
  const getUserMedia = navigator.mediaDevices.getUserMedia.bind(navigator.mediaDevices);
  navigator.mediaDevices.getUserMedia = async (options) => (window.microphone = await getUserMedia(options));`;

test("two players hear each other, and a microphone closes when its player leaves the group", async (context) => {
  const cluster = await LocalCluster.start(context, "--nodes", "5");
  await writeFile(cluster.resolvePath("tone.wav"), createToneFile());
  const browser = await launchBrowser(
    "--use-fake-ui-for-media-stream",
    "--use-fake-device-for-media-stream",
    `--use-file-for-fake-audio-capture=${cluster.resolvePath("tone.wav")}`,
  );
  context.after(() => browser.close());
  const errors: Error[] = [];
  const first = new ViewerPage(await openPage(browser, errors, 760, 480), 1);
  const second = new ViewerPage(await openPage(browser, errors, 390, 720, true), 2);
  for (const player of [first, second]) {
    await player.page.addInitScript(AUDIO_PROBE);
    await player.join(await cluster.createViewerUrl(player.avatarId, SPAWN));
  }
  const waitForTone = ({ page }: ViewerPage) =>
    waitUntil("the tone is played", async () => {
      const frequencies = await page.evaluate<number[]>("frequencies");
      return frequencies.filter((frequency) => Math.abs(frequency - TONE_HZ) <= 25).length >= 10;
    });

  await first.page.keyboard.press("v");
  await first.page.getByText("Talk: only your group can hear you").waitFor();
  const bot = await Bot.start(context, cluster.getApi(), 3, SPAWN);
  for (const avatarId of [second.avatarId, bot.avatarId]) {
    await first.selectAvatar(avatarId);
    await first.clickButton("Invite");
    await first.page.getByText(`Invited #${avatarId}`).waitFor();
  }
  await second.clickButton("Join group");
  assert.equal(await bot.performAction({ type: "JoinGroup", groupId: (await first.getState()).roster.groupId }), "OK");
  await waitUntil("all are members", async () => (await second.getState()).roster.memberIds.length === 3);
  // No Opus packet has these bytes.
  const noiseTimer = setInterval(() => bot.client.sendVoice(new Uint8Array([0xff, 0xff])), 100);
  context.after(() => clearInterval(noiseTimer));

  await first.page.keyboard.press("v");
  await waitForTone(second);
  await second.page.locator("#labels").getByText("#1 is talking").waitFor();
  await saveScreenshot(second.page, "viewer-voice");
  assert.deepEqual(await first.page.evaluate("frequencies"), []);
  await second.page.locator("#talk").tap();
  await waitForTone(first);

  await first.clickButton("Leave");
  await first.page.locator("#talk[aria-pressed=false]").waitFor();
  assert.equal(await first.page.evaluate("microphone.active"), false);
  assert.deepEqual(errors, []);
});
