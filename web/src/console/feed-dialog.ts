import type { AdminApi, FeedPage } from "../common/cluster-api.js";
import { bindSingleClick, createElement, getElement, getErrorMessage } from "../common/dom.js";

const MAX_ROW_COUNT = 200;
const POLL_INTERVAL_MS = 500;
const PAGE_BYTES = 32_768;

/** Follows the event feed while it is open. It skips ahead instead of falling behind a busy world. */
export class FeedDialog {
  private readonly dialog = getElement<HTMLDialogElement>("feed");
  private readonly list = getElement("feed-events");
  private following = false;

  constructor(private readonly createApi: () => AdminApi) {
    bindSingleClick(getElement("open-feed"), () => {
      this.dialog.showModal();
      if (!this.following) void this.followFeed();
    });
    bindSingleClick(getElement("feed-close"), () => this.dialog.close());
  }

  private async followFeed(): Promise<void> {
    const message = getElement("feed-message");
    let page: FeedPage | undefined;
    this.following = true;
    while (this.dialog.open) {
      try {
        const skippedCount = page?.remainingCount ?? 0;
        page = await this.createApi().readFeed({
          cursor: page?.cursor,
          skipToHead: !page || skippedCount > 0,
          maxBytes: PAGE_BYTES,
        });
        this.showEvents(page);
        const textContent = skippedCount > 0 ? `Skipped ${skippedCount} events to keep up.` : "Showing new events.";
        Object.assign(message, { className: "muted", textContent });
      } catch (error) {
        page = undefined;
        Object.assign(message, { className: "critical", textContent: getErrorMessage(error) });
      }
      await new Promise((resolve) => setTimeout(resolve, POLL_INTERVAL_MS));
    }
    this.following = false;
  }

  private showEvents({ events }: FeedPage): void {
    const filter = getElement<HTMLInputElement>("feed-filter").value.trim();
    const texts = events.map(({ id, order, type, moves, ...fields }) => `${type} ${JSON.stringify(fields)}`);
    for (const text of texts.filter((other) => other.includes(filter)).slice(-MAX_ROW_COUNT))
      this.list.prepend(createElement("li", "", text));
    while (this.list.children.length > MAX_ROW_COUNT) this.list.lastElementChild!.remove();
  }
}
