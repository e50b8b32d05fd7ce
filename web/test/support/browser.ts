import { existsSync } from "node:fs";
import { delimiter, join } from "node:path";
import { type Browser, chromium, type Page } from "playwright-core";
import { HANG_TIMEOUT_MS } from "./wait.js";

export function launchBrowser(...options: string[]): Promise<Browser> {
  return chromium.launch({
    executablePath: findChromium(),
    args: ["--enable-unsafe-swiftshader", "--disable-quic", ...options],
  });
}

/** Starts a browser with Chromium's throttling of hidden pages, which Playwright disables by default. */
export function launchThrottlingBrowser(): Promise<Browser> {
  return chromium.launch({
    executablePath: findChromium(),
    args: ["--disable-quic"],
    ignoreDefaultArgs: [
      "--disable-background-timer-throttling",
      "--disable-backgrounding-occluded-windows",
      "--disable-renderer-backgrounding",
    ],
  });
}

/** Opens a background tab outside Playwright's contexts, whose pages never become hidden. */
export async function openHiddenTab(browser: Browser, url: string): Promise<void> {
  const session = await browser.newBrowserCDPSession();
  // The only tab of a window is always visible.
  await session.send("Target.createTarget", { url: "about:blank" });
  await session.send("Target.createTarget", { url, background: true });
}

function findChromium(): string {
  const executablePath =
    process.env.CHROMIUM ??
    (process.env.PATH ?? "")
      .split(delimiter)
      .flatMap((directory) => ["chromium", "chromium-browser", "google-chrome"].map((name) => join(directory, name)))
      .find((path) => existsSync(path));
  if (!executablePath) throw new Error("chromium was not found: install it on PATH, or set CHROMIUM to its executable");
  return executablePath;
}

/** Opens a page in its own context, and appends its uncaught exceptions to `errors`. */
export async function openPage(
  browser: Browser,
  errors: Error[],
  width: number,
  height: number,
  phone = false,
): Promise<Page> {
  const page = await browser.newPage({ viewport: { width, height }, hasTouch: phone, isMobile: phone });
  page.setDefaultTimeout(HANG_TIMEOUT_MS);
  page.on("pageerror", (error) => errors.push(error));
  return page;
}

/** Writes `name`.png if SCREENSHOT_DIRECTORY is set. */
export async function saveScreenshot(page: Page, name: string): Promise<void> {
  const directory = process.env.SCREENSHOT_DIRECTORY;
  if (directory) await page.screenshot({ path: join(directory, `${name}.png`) });
}
