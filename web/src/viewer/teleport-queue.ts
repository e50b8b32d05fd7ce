import type { Action, ActionStatus, ThrongClient } from "../client/index.js";
import { createButton, getElement } from "../common/dom.js";

/** Repeats a refused teleport when its turn comes, and shows its position until then. */
export class TeleportQueue {
  private teleport: Action | undefined;
  private readonly card = getElement("queue");
  private readonly text = document.createElement("span");

  constructor(
    private readonly client: ThrongClient,
    sendAction: (action: Action) => Promise<ActionStatus>,
  ) {
    this.card.append(
      this.text,
      createButton("Leave the queue", () => this.setTeleport(undefined)),
    );
    let repeating = false;
    client.addListener({
      onQueuePosition: (position) => {
        if (position > 0) this.text.textContent = `The destination is full. You are number ${position} in the queue. `;
        if (position > 0 || repeating || !this.teleport) return;
        repeating = true;
        void sendAction(this.teleport).then((status) => {
          repeating = false;
          if (status !== "REFUSED" && status !== "BUSY") this.setTeleport(undefined);
        });
      },
    });
  }

  /** Waits for room for `teleport`, or stops waiting. */
  setTeleport(teleport: Action | undefined): void {
    if (!this.teleport) this.text.textContent = "The destination is full. Waiting for room… ";
    this.teleport = teleport;
    this.card.hidden = !teleport;
    this.client.setWaitingForTeleport(teleport !== undefined);
  }
}
