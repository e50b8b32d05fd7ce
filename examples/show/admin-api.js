import { setTimeout as sleep } from "node:timers/promises";

const REQUEST_TIMEOUT_MS = 15_000;
const RETRY_DELAY_MS = 200;

/**
 * Returns a function that calls the admin API. While the outcome is unknown it repeats the request at the next node,
 * until `signal` aborts, so each request must be safe to repeat.
 */
export function createAdminApi(addresses, adminToken, signal) {
  let addressIndex = 0;
  return async (method, path, body) => {
    for (;;) {
      const response = await fetch(addresses[addressIndex] + path, {
        method,
        headers: { Authorization: `Bearer ${adminToken}`, "Accept-Encoding": "identity" },
        body: JSON.stringify(body),
        signal: AbortSignal.timeout(REQUEST_TIMEOUT_MS),
      })
        .then(async (answer) => ({ status: answer.status, document: await answer.json() }))
        .catch(() => undefined);
      if (response?.status === 200) return response.document;
      if (response?.status < 500) throw new Error(`${method} ${path} failed: ${response.document.error}`);
      addressIndex = (addressIndex + 1) % addresses.length;
      await sleep(RETRY_DELAY_MS, undefined, { signal });
    }
  };
}
