import { once } from "node:events";
import { createServer } from "node:http";
import type { AddressInfo } from "node:net";
import type { TestContext } from "node:test";
import { fileURLToPath } from "node:url";
import { build } from "esbuild";

/** Serves a page that runs `script` with the library as `throng`. Its calls to `reportEvent(text)` fill `events`. */
export async function serveLibraryPage(context: TestContext, script: string, contentSecurityPolicy = "") {
  const { outputFiles } = await build({
    entryPoints: [fileURLToPath(new URL("../../src/client/index.ts", import.meta.url))],
    bundle: true,
    write: false,
    globalName: "throng",
  });
  const events: string[] = [];
  const server = createServer((request, response) => {
    const event = new URL(request.url!, "http://127.0.0.1").searchParams.get("event");
    if (event) events.push(event);
    response.writeHead(200, {
      "content-type": "text/html",
      "content-security-policy": contentSecurityPolicy,
      connection: "close",
    });
    const reporter = `const reportEvent = (event) => void fetch("/?" + new URLSearchParams({ event }))`;
    response.end(event ? "" : `<script>${outputFiles[0]!.text}; ${reporter}; ${script}</script>`);
  });
  await once(server.listen({ host: "127.0.0.1", port: 0, signal: context.signal }), "listening");
  return { url: `http://127.0.0.1:${(server.address() as AddressInfo).port}/`, events };
}
