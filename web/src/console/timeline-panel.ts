import type { Rectangle } from "../common/cluster-api.js";
import { createElement, getElement, updateChildren } from "../common/dom.js";
import type { TimelineEvent } from "./cluster-model.js";

const MAX_ROW_COUNT = 200;
const timeFormat = new Intl.DateTimeFormat("en-GB", { timeStyle: "medium" });

/** The newest events, each with its reason. */
export class TimelinePanel {
  private readonly list = getElement("timeline");
  private readonly kind = getElement<HTMLSelectElement>("timeline-kind");
  private events: TimelineEvent[] = [];
  private visibleEvents: TimelineEvent[] = [];

  constructor(onSelect: (bounds: Rectangle) => void) {
    this.kind.addEventListener("change", () => this.update(this.events));
    this.list.addEventListener("pointerdown", (event) => {
      const index = [...this.list.children].findIndex((row) => row.contains(event.target as Node));
      const bounds = this.visibleEvents[index]?.bounds;
      if (bounds) onSelect(bounds);
    });
  }

  update(events: TimelineEvent[]): void {
    this.events = events;
    this.visibleEvents = events
      .filter(({ kind }) => this.kind.value === "all" || kind === this.kind.value)
      .slice(0, MAX_ROW_COUNT);
    const rows = this.visibleEvents.map(({ timeMs, kind, summary, reason }) =>
      createElement(
        "li",
        "",
        createElement("time", "muted", timeFormat.format(timeMs)),
        createElement("b", kind, kind),
        createElement("span", "", summary),
        createElement("span", "muted", reason),
      ),
    );
    updateChildren(this.list, rows);
  }
}
