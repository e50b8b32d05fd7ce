import { getRoleName } from "../common/cluster-api.js";
import { createElement, formatCount, getElement, updateChildren } from "../common/dom.js";
import type { Shard } from "../common/regions.js";
import type { NodeRow } from "./cluster-model.js";

const MAX_ROW_COUNT = 100;
const SEVERITY_RANKS = { critical: 2, warning: 1, healthy: 0 };
const SORT_KEYS: Record<string, (row: NodeRow) => number> = {
  severity: (row) => SEVERITY_RANKS[row.severity] * 1e9 + row.load,
  tick: (row) => row.tickMs,
  id: (row) => -row.node.nodeId,
};

/** One cell for every node and gateway, and a table of the first rows that match the filter. */
export class NodePanel {
  private readonly filter = getElement<HTMLInputElement>("node-filter");
  private readonly order = getElement<HTMLSelectElement>("node-order");
  private rows: NodeRow[] = [];

  constructor(onSelect: (row: NodeRow) => void, onToggleDrain: (row: NodeRow) => void) {
    this.filter.addEventListener("input", () => this.renderTable());
    this.order.addEventListener("change", () => this.renderTable());
    const onPress = ({ target, button }: MouseEvent) => {
      const nodeId = Number((target as HTMLElement).closest<HTMLElement>("[data-node-id]")?.dataset.nodeId);
      const row = this.rows.find((candidate) => candidate.node.nodeId === nodeId);
      if (row && button === 0) (target instanceof HTMLButtonElement ? onToggleDrain : onSelect)(row);
    };
    // Each poll replaces the rows, which would cancel a click between its press and release.
    getElement("nodes").addEventListener("pointerdown", onPress);
    getElement("nodes").addEventListener("click", (event) => event.detail === 0 && onPress(event));
  }

  update(rows: NodeRow[]): void {
    this.rows = rows;
    const grid = getElement("node-grid");
    grid.classList.toggle("compact", rows.length > 120);
    updateChildren(grid, rows.map(createCell));
    this.renderTable();
  }

  private renderTable(): void {
    const query = this.filter.value.trim().toLowerCase();
    const getSortKey = SORT_KEYS[this.order.value]!;
    const matches = this.rows
      .filter(({ node, state }) =>
        /^\d+$/.test(query)
          ? node.nodeId === Number(query)
          : `${getRoleName(node)} ${state} ${node.failureDomain} ${node.zone}`.toLowerCase().includes(query),
      )
      .sort((left, right) => getSortKey(right) - getSortKey(left));
    const focusedId = document.activeElement?.closest<HTMLElement>("#node-rows tr")?.dataset.nodeId;
    updateChildren(getElement("node-rows"), matches.slice(0, MAX_ROW_COUNT).map(createTableRow));
    if (focusedId)
      document
        .querySelector<HTMLElement>(`#node-rows [data-node-id="${focusedId}"] button`)
        ?.focus({ preventScroll: true });
    getElement("node-count").textContent = `${Math.min(matches.length, MAX_ROW_COUNT)} of ${this.rows.length}`;
  }
}

/** Draws one dot per voter, coloured by whether it counts toward commit. */
export function createReplicaDots(shard: Shard): HTMLElement {
  const dots = shard.memberNodeIds.map((nodeId) => {
    const healthy = shard.healthyNodeIds.includes(nodeId);
    const dot = createElement("span", healthy ? "healthy" : "critical", healthy ? "●" : "○");
    dot.title = `node ${nodeId}: ${healthy ? "caught up" : "behind or unreachable"}`;
    return dot;
  });
  return createElement("span", "", ...dots);
}

function getLoadFraction({ load, node }: NodeRow): number {
  return Math.min(1, load / Math.max(1, node.capacity));
}

function createCell(row: NodeRow): HTMLElement {
  const cell = createElement("i", row.severity);
  cell.dataset.nodeId = String(row.node.nodeId);
  cell.title = `${getRoleName(row.node)} ${row.node.nodeId}: ${row.state}, load ${row.load}`;
  if (row.severity === "healthy") cell.style.opacity = (0.22 + 0.78 * getLoadFraction(row)).toFixed(2);
  return cell;
}

function createTableRow(row: NodeRow): HTMLElement {
  const loadBar = createElement("span", "load-bar", formatCount(row.load));
  loadBar.style.setProperty("--load", `${Math.round(getLoadFraction(row) * 100)}%`);
  const leastHealthy = row.shards.toSorted((a, b) => a.healthyNodeIds.length - b.healthyNodeIds.length)[0];
  const state = createElement("span", row.severity, row.state);
  const gatewayCells = [String(row.node.nodeId), state, "gateway", formatCount(row.sessionCount), "", "", "", ""];
  const nodeCells = [
    String(row.node.nodeId),
    state,
    loadBar,
    formatCount(row.sessionCount),
    String(row.shards.filter((shard) => shard.area.length > 0).length),
    leastHealthy ? createReplicaDots(leastHealthy) : "",
    row.tickMs.toFixed(1),
    row.skewMs.toFixed(1),
  ];
  const drainButton = row.state === "down" ? "" : createElement("button", "", row.draining ? "Undrain" : "Drain");
  const cells = [...(getRoleName(row.node) === "node" ? nodeCells : gatewayCells), drainButton];
  const element = createElement("tr", "", ...cells.map((cell) => createElement("td", "", cell)));
  element.dataset.nodeId = String(row.node.nodeId);
  element.title = `${row.node.zone && `zone ${row.node.zone}, `}failure domain ${row.node.failureDomain}, capacity ${row.node.capacity}`;
  return element;
}
