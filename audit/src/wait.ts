import { setTimeout as sleep } from "node:timers/promises";

/** Polls `condition` until it holds, and returns false if `timeoutMs` passes first. */
export async function waitUntil(condition: () => boolean | Promise<boolean>, timeoutMs: number): Promise<boolean> {
  const deadlineMs = performance.now() + timeoutMs;
  while (!(await condition())) {
    if (performance.now() > deadlineMs) return false;
    await sleep(200);
  }
  return true;
}
