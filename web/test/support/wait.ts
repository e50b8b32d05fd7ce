import { setTimeout as sleep } from "node:timers/promises";

/** Only a hang reaches this timeout; no test depends on how long a step takes. */
export const HANG_TIMEOUT_MS = 120_000;

/** Polls until `findValue` returns a truthy value, and returns it. */
export async function waitUntil<T>(
  description: string,
  findValue: () => T | Promise<T>,
): Promise<NonNullable<Exclude<T, false>>> {
  const deadlineMs = performance.now() + HANG_TIMEOUT_MS;
  while (performance.now() < deadlineMs) {
    const value = await findValue();
    if (value) return value as NonNullable<Exclude<T, false>>;
    await sleep(50);
  }
  throw new Error(`timeoutMs=${HANG_TIMEOUT_MS} expired while waiting until ${description}`);
}
