/** Times the view decoder on the frames that `ViewBenchmark` has recorded. `journal/views.md` has the command. */

import { readFileSync } from "node:fs";
import { ByteReader } from "../../src/client/bytes.js";
import { ViewDecoder } from "../../src/client/view-decoder.js";

const ROUND_COUNT = 5;
const PASS_COUNT = 10;

const [framesFile, avatarId] = process.argv.slice(2);
if (!framesFile || !avatarId) throw new Error("usage: decoder-benchmark.ts FRAMES_FILE AVATAR_ID");
const frames: Uint8Array[] = [];
for (const reader = new ByteReader(readFileSync(framesFile)); reader.getRemainingCount() > 0;) {
  frames.push(reader.readBytes());
}

let updateCount = 0;
const ignoreCallback = () => {};
const listener = {
  onEnter: ignoreCallback,
  onUpdate: () => void updateCount++,
  onAcknowledged: ignoreCallback,
  onTierChange: ignoreCallback,
  onStaleChange: ignoreCallback,
  onLeave: ignoreCallback,
  onCrowdSummary: ignoreCallback,
  onViewReset: ignoreCallback,
  onFrameEnd: ignoreCallback,
};

for (let round = 1; round <= ROUND_COUNT; round++) {
  updateCount = 0;
  const startMs = performance.now();
  for (let pass = 0; pass < PASS_COUNT; pass++) {
    const decoder = new ViewDecoder(Number(avatarId), listener);
    frames.forEach((frame) => decoder.decodeFrame(frame, 0));
  }
  const frameCount = PASS_COUNT * frames.length;
  const frameMicros = (1_000 * (performance.now() - startMs)) / frameCount;
  console.log(`${frameMicros.toFixed(1)} µs and ${Math.round(updateCount / frameCount)} updates a frame`);
}
