import { setTimeout as sleep } from "node:timers/promises";

/** Polls `condition` until it holds, and returns false if `timeoutMs` passes first. */
export async function waitUntil(
  condition: () => boolean | Promise<boolean>,
  timeoutMs: number,
  intervalMs = 200,
): Promise<boolean> {
  const deadlineMs = performance.now() + timeoutMs;
  while (!(await condition())) {
    if (performance.now() > deadlineMs) return false;
    await sleep(intervalMs);
  }
  return true;
}

/** Longer than an outage of the audit and the restart after it. */
const PROGRESS_TIMEOUT_MS = 150_000;

/** Polls `condition` until it holds, and rejects if that takes longer than any fault can explain. */
export async function requireUntil(condition: () => boolean | Promise<boolean>, describe: () => string): Promise<void> {
  if (!(await waitUntil(condition, PROGRESS_TIMEOUT_MS, 20)))
    throw new Error(`no progress for ${PROGRESS_TIMEOUT_MS} ms while waiting for ${describe()}`);
}
