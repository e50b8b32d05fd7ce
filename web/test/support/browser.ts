import { existsSync } from "node:fs";
import { delimiter, join } from "node:path";
import { type Browser, chromium, type Page } from "playwright-core";
import { HANG_TIMEOUT_MS } from "./wait.js";

export function launchBrowser(): Promise<Browser> {
  const executablePath =
    process.env.CHROMIUM ??
    (process.env.PATH ?? "")
      .split(delimiter)
      .flatMap((directory) => ["chromium", "chromium-browser", "google-chrome"].map((name) => join(directory, name)))
      .find((path) => existsSync(path));
  if (!executablePath) throw new Error("chromium was not found: install it on PATH, or set CHROMIUM to its executable");
  return chromium.launch({ executablePath, args: ["--enable-unsafe-swiftshader", "--disable-quic"] });
}

/** Opens a page in its own context, and appends its uncaught exceptions to `errors`. */
export async function openPage(browser: Browser, errors: Error[], width: number, height: number): Promise<Page> {
  const page = await browser.newPage({ viewport: { width, height } });
  page.setDefaultTimeout(HANG_TIMEOUT_MS);
  page.on("pageerror", (error) => errors.push(error));
  return page;
}
