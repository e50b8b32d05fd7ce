import { TICK_MS } from "./limits.js";

/**
 * Calls `callback` every `intervalMs`, and returns a function that stops it. A browser runs the timers of a hidden page
 * as seldom as once a minute, but not those of a worker, so a worker adds a call per tick while the page is hidden.
 */
export function startUnthrottledTimer(callback: () => void, intervalMs: number): () => void {
  const timer = setInterval(callback, intervalMs);
  if (typeof document === "undefined" || typeof Worker === "undefined") return () => clearInterval(timer);

  const script = `setInterval(() => postMessage(0), ${TICK_MS})`;
  const scriptUrl = URL.createObjectURL(new Blob([script], { type: "text/javascript" }));
  let worker: Worker | undefined;
  const updateWorker = () => {
    worker?.terminate();
    try {
      worker = document.hidden ? new Worker(scriptUrl) : undefined;
      worker?.addEventListener("message", callback);
    } catch (error) {
      console.warn(`Throng cannot start its timer worker, so failover is slow while the page is hidden: ${error}`);
    }
  };
  document.addEventListener("visibilitychange", updateWorker);
  updateWorker();
  return () => {
    clearInterval(timer);
    document.removeEventListener("visibilitychange", updateWorker);
    worker?.terminate();
    URL.revokeObjectURL(scriptUrl);
  };
}
