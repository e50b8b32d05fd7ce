import { build } from "esbuild";
import { cp, rm } from "node:fs/promises";

await rm("dist", { recursive: true, force: true });
await build({
  entryPoints: {
    viewer: "src/viewer/main.ts",
    console: "src/console/main.ts",
    "microphone-worklet": "src/viewer/microphone-worklet.ts",
  },
  outdir: "dist/assets",
  bundle: true,
  minify: true,
  format: "esm",
  target: "es2022",
});
await cp("pages", "dist", { recursive: true });
