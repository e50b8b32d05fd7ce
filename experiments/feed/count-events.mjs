// Usage: count-events.mjs ADMIN_URL TOKEN PARTITION_INDEX PARTITION_COUNT SECONDS
// Parses every event, checks that each shard's sequences are consecutive, and prints the rate of each 10 s. With 0 s it ends at the head.
import { setTimeout as sleep } from "node:timers/promises";
import { createAdminApi } from "../../examples/show/admin-api.js";

const [address, token, ...numbers] = process.argv.slice(2);
const [partitionIndex, partitionCount, seconds] = numbers.map(Number);
const callApi = createAdminApi([address], token, new AbortController().signal);
const sequences = new Map();
const countsByWindow = [];
const startMs = performance.now();
let [cursor, maxRemainingCount, totalCount] = [undefined, 0, 0];
for (;;) {
  const page = await callApi("POST", "/api/feed", { cursor, partitionIndex, partitionCount });
  for (const { id } of page.events) {
    const [shardId, sequence] = id.split("-").map(Number);
    if (sequence !== (sequences.get(shardId) ?? 0) + 1) throw new Error(`id=${id} is not the next of its shard`);
    sequences.set(shardId, sequence);
  }
  const elapsedSeconds = (performance.now() - startMs) / 1000;
  const windowIndex = Math.floor(elapsedSeconds / 10);
  countsByWindow[windowIndex] = (countsByWindow[windowIndex] ?? 0) + page.events.length / 10;
  totalCount += page.events.length;
  maxRemainingCount = Math.max(maxRemainingCount, page.remainingCount);
  cursor = page.cursor;
  if (seconds === 0 ? page.remainingCount === 0 : elapsedSeconds >= seconds) {
    console.log(JSON.stringify({ partitionIndex, shardCount: sequences.size, totalCount, elapsedSeconds, maxRemainingCount, eventsPerSecond: countsByWindow.map(Math.round) }));
    break;
  }
  if (page.remainingCount === 0) await sleep(100);
}
