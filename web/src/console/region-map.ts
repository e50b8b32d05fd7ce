import type { Rectangle } from "../common/cluster-api.js";
import { formatCount, prepareCanvas } from "../common/dom.js";
import { contains, expand, findCrowdBounds, getHue, type Shard } from "../common/regions.js";
import { getReplicaSeverity } from "./cluster-model.js";
import { MapViewport, WORLD_BOUNDS } from "./map-viewport.js";

const DENSITY_COLORS = ["#232a66", "#3f3390", "#6a38a0", "#9a3c99", "#c94a80", "#ec6a5e", "#fb9b4e", "#ffd479"];
const MIN_DENSITY = 0.0001;
const MAX_DENSITY = 4;
const BORDER_COLORS = { healthy: "#c3cdf5aa", warning: "#ffc25c", critical: "#ff6b81" };
const MIN_CROWD_PIXELS = 3;
const CLICK_TOLERANCE_PIXELS = 4;

export interface RegionMapListener {
  onSelect(shardId: number | undefined): void;
  onFollowChange(following: boolean): void;
}

/** The zoomable map of the split tree's leaves over crowd density. */
export class RegionMap {
  private readonly viewport = new MapViewport();
  private shards: Shard[] = [];
  private selectedShardId: number | undefined;
  private following = true;
  private drawPending = false;

  constructor(
    private readonly canvas: HTMLCanvasElement,
    private readonly listener: RegionMapListener,
  ) {
    new ResizeObserver(() => this.requestDraw()).observe(canvas);
    let draggedPixels = 0;
    canvas.addEventListener("pointerdown", (event) => {
      draggedPixels = 0;
      canvas.setPointerCapture(event.pointerId);
    });
    canvas.addEventListener("pointermove", (event) => {
      if (!canvas.hasPointerCapture(event.pointerId)) return;
      draggedPixels += Math.hypot(event.movementX, event.movementY);
      if (draggedPixels < CLICK_TOLERANCE_PIXELS) return;
      this.viewport.panBy(event.movementX, event.movementY);
      this.setFollowing(false);
    });
    canvas.addEventListener("click", (event) => {
      if (draggedPixels >= CLICK_TOLERANCE_PIXELS) return;
      const { x, y } = this.viewport.toWorld(event.offsetX, event.offsetY);
      listener.onSelect(this.shards.find((shard) => shard.area.some((leaf) => contains(leaf, x, y)))?.shardId);
    });
    canvas.addEventListener("wheel", (event) => {
      event.preventDefault();
      this.viewport.zoomAt(event.offsetX, event.offsetY, Math.exp(-event.deltaY / 300));
      this.setFollowing(false);
    });
  }

  update(shards: Shard[], selectedShardId: number | undefined): void {
    this.shards = shards.toSorted((left, right) => left.density - right.density);
    this.selectedShardId = selectedShardId;
    this.requestDraw();
  }

  /** While following, each draw fits the densest crowd. */
  setFollowing(following: boolean): void {
    this.following = following;
    this.listener.onFollowChange(following);
    this.requestDraw();
  }

  showBounds(bounds: Rectangle): void {
    this.viewport.fitBounds(bounds);
    this.setFollowing(false);
  }

  private requestDraw(): void {
    if (this.drawPending) return;
    this.drawPending = true;
    requestAnimationFrame(() => {
      this.drawPending = false;
      this.draw();
    });
  }

  private draw(): void {
    const { canvas, viewport } = this;
    const context = prepareCanvas(canvas);
    viewport.width = canvas.clientWidth;
    viewport.height = canvas.clientHeight;
    if (this.following) {
      const crowd = findCrowdBounds(this.shards);
      viewport.fitBounds(crowd ? expand(crowd, 1_000 + (crowd.maxX - crowd.minX) / 10) : WORLD_BOUNDS);
    }
    for (const shard of this.shards) {
      context.fillStyle = shard.unavailable ? "#6e1423" : `hsl(${getHue(shard.leaderNodeId)} 28% 12%)`;
      this.listVisible(shard.area).forEach((pixels) => context.fillRect(...pixels));
    }
    for (const shard of this.shards.filter((candidate) => candidate.avatarCount > 0)) {
      context.fillStyle = getDensityColor(shard.density);
      for (const [left, top, width, height] of this.listVisible(shard.occupied)) {
        context.fillRect(left, top, Math.max(MIN_CROWD_PIXELS, width), Math.max(MIN_CROWD_PIXELS, height));
      }
    }
    this.shards.forEach((shard) => this.drawBorders(context, shard));
    for (const shard of this.shards) {
      // An unavailable region reports no counts for its leaves.
      shard.area.forEach((bounds, index) => this.drawLabel(context, shard, bounds, shard.leaves[index]?.avatarCount));
    }
    this.drawLegend(context);
  }

  private listVisible(rectangles: Rectangle[]): [number, number, number, number][] {
    return rectangles.map((bounds) => this.viewport.toPixels(bounds)).filter((pixels) => pixels !== undefined);
  }

  private drawBorders(context: CanvasRenderingContext2D, shard: Shard): void {
    const selected = shard.shardId === this.selectedShardId;
    context.strokeStyle = selected ? "#fff" : BORDER_COLORS[getReplicaSeverity(shard)];
    for (const pixels of this.listVisible(shard.area)) {
      // Thin borders keep small leaves from hiding the density under them.
      context.lineWidth = selected ? 3 : Math.min(1, Math.min(pixels[2], pixels[3]) / 60);
      context.strokeRect(...pixels);
    }
  }

  private drawLabel(context: CanvasRenderingContext2D, shard: Shard, bounds: Rectangle, avatarCount?: number): void {
    const pixels = this.viewport.toPixels(bounds);
    if (!pixels || pixels[2] < 110 || pixels[3] < 52) return;
    const x = pixels[0] + pixels[2] / 2;
    const y = pixels[1] + pixels[3] / 2;
    context.fillStyle = "#0a0c14c4";
    context.beginPath();
    context.roundRect(x - 51, y - 20, 102, 40, 6);
    context.fill();
    context.textAlign = "center";
    context.fillStyle = "#e6e9f5";
    context.font = "600 12px system-ui, sans-serif";
    context.fillText(`${avatarCount === undefined ? "?" : formatCount(avatarCount)} avatars`, x, y - 3, 94);
    context.fillStyle = "#b4bbd6";
    context.font = "10px system-ui, sans-serif";
    context.fillText(
      `r${shard.shardId} · ${shard.unavailable ? "unavailable" : `node ${shard.leaderNodeId}`}`,
      x,
      y + 12,
      94,
    );
  }

  private drawLegend(context: CanvasRenderingContext2D): void {
    const top = this.viewport.height - 50;
    context.fillStyle = "#0a0c14d9";
    context.beginPath();
    context.roundRect(10, top, 330, 40, 6);
    context.fill();
    DENSITY_COLORS.forEach((color, index) => {
      context.fillStyle = color;
      context.fillRect(20 + index * 22, top + 9, 22, 7);
    });
    const barMetres = 10 ** Math.floor(Math.log10(1.1 / this.viewport.scale));
    context.fillStyle = "#b4bbd6";
    context.fillRect(218, top + 12, barMetres * 100 * this.viewport.scale, 2);
    context.font = "10px system-ui, sans-serif";
    context.textAlign = "left";
    context.fillText(`${MIN_DENSITY} to ${MAX_DENSITY} avatars per m² (log)`, 20, top + 31);
    context.fillText(barMetres >= 1000 ? `${barMetres / 1000} km` : `${barMetres} m`, 218, top + 31);
  }
}

function getDensityColor(density: number): string {
  const fraction = Math.log(density / MIN_DENSITY) / Math.log(MAX_DENSITY / MIN_DENSITY);
  const index = Math.floor(fraction * DENSITY_COLORS.length);
  return DENSITY_COLORS[Math.max(0, Math.min(DENSITY_COLORS.length - 1, index))]!;
}
