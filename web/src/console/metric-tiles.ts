import { createElement, formatCount, prepareCanvas } from "../common/dom.js";
import { type ClusterModel, getReplicaSeverity, type NodeRow, type Sample } from "./cluster-model.js";

interface Metric {
  key: keyof Sample;
  title: string;
  color: string;
  getDetail(model: ClusterModel): string;
}

const METRICS: Metric[] = [
  {
    key: "avatarCount",
    title: "Avatars",
    color: "#7c9cff",
    getDetail: ({ nodes }) =>
      `${formatCount(nodes.reduce((sum, row) => sum + (row.state === "down" ? 0 : row.node.capacity), 0))} capacity`,
  },
  {
    key: "regionCount",
    title: "Regions",
    color: "#c792ff",
    getDetail: (model) => `${model.sumCounter("splits")} splits, ${model.sumCounter("merges")} merges`,
  },
  {
    key: "upNodeCount",
    title: "Nodes up",
    color: "#43d9a3",
    getDetail: ({ nodes, gateways, shards }) =>
      `${countDown(nodes)} down, ` +
      (gateways.length > 0 ? `${countDown(gateways)} of ${gateways.length} gateways down, ` : "") +
      `${shards.filter((shard) => getReplicaSeverity(shard) !== "healthy").length} shards degraded`,
  },
  {
    key: "tickMs",
    title: "Slowest tick, ms",
    color: "#ffc25c",
    getDetail: (model) => `${formatCount(model.sumCounter("tickOverruns"))} over 50 ms`,
  },
  {
    key: "handoffsPerSecond",
    title: "Handoffs / s",
    color: "#4fd1f0",
    getDetail: (model) => `${formatCount(model.sumCounter("handoffs"))} total`,
  },
  {
    key: "refusalsPerSecond",
    title: "Refusals / s",
    color: "#ff6b81",
    getDetail: (model) =>
      `${formatCount(model.sumCounter("refusals"))} total, ${formatCount(model.queuedCount)} queued`,
  },
];

function countDown(rows: NodeRow[]): number {
  return rows.filter((row) => row.state === "down").length;
}

export function renderMetricTiles(container: HTMLElement, model: ClusterModel): void {
  container.replaceChildren(
    ...METRICS.map((metric) =>
      createElement(
        "div",
        "panel tile",
        createElement("h2", "", metric.title),
        createElement("strong", "", formatCount(model.samples.at(-1)?.[metric.key] ?? 0)),
        createElement("canvas", ""),
        createElement("span", "muted", metric.getDetail(model)),
      ),
    ),
  );
  container.querySelectorAll("canvas").forEach((canvas, index) => {
    const { key, color } = METRICS[index]!;
    drawSparkline(
      canvas,
      model.samples.map((sample) => sample[key]),
      color,
    );
  });
}

function drawSparkline(canvas: HTMLCanvasElement, values: number[], color: string): void {
  const context = prepareCanvas(canvas);
  const { clientWidth: width, clientHeight: height } = canvas;
  const maxValue = Math.max(1, ...values);
  values.forEach((value, index) =>
    context.lineTo((index / Math.max(1, values.length - 1)) * width, height - 1 - (value / maxValue) * (height - 4)),
  );
  context.strokeStyle = color;
  context.lineWidth = 1.5;
  context.stroke();
  context.lineTo(width, height);
  context.lineTo(0, height);
  context.fillStyle = `${color}26`;
  context.fill();
}
