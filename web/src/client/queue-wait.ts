const REQUEST_INTERVAL_MS = 1_000;

/** A session's wait in the queue for a login or a teleport. It reports each position once. */
export class QueueWait {
  private awaitingTeleport = false;
  private requestDueMs = 0;
  private position: number | undefined;

  setAwaitingTeleport(awaiting: boolean): void {
    if (this.awaitingTeleport === awaiting) return;
    this.awaitingTeleport = awaiting;
    this.requestDueMs = 0;
    this.position = undefined;
  }

  /** Returns whether to send a `WaitForTeleport` now. */
  tryStartRequest(nowMs: number): boolean {
    const due = this.awaitingTeleport && nowMs >= this.requestDueMs;
    if (due) this.requestDueMs = nowMs + REQUEST_INTERVAL_MS;
    return due;
  }

  /** Returns whether to report `position`. A teleport's call is repeated, since the teleport can be refused again. */
  acceptPosition(position: number, loggedIn: boolean): boolean {
    const changed = position !== this.position || position === 0;
    this.position = position;
    return changed && (this.awaitingTeleport || !loggedIn);
  }
}
