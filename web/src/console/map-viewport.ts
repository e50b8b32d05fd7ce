import { WORLD_SIZE } from "../client/limits.js";
import type { Rectangle } from "../common/cluster-api.js";
import { getCentre } from "../common/regions.js";

export const WORLD_BOUNDS: Rectangle = { minX: 0, minY: 0, maxX: WORLD_SIZE, maxY: WORLD_SIZE };
const MIN_SCALE = 100 / WORLD_SIZE;
const MAX_SCALE = 1;

/** Maps world centimetres (y up) to CSS pixels (y down). */
export class MapViewport {
  width = 1;
  height = 1;
  /** Pixels per centimetre. */
  scale = MIN_SCALE;
  private centre = getCentre(WORLD_BOUNDS);

  fitBounds(bounds: Rectangle): void {
    this.centre = getCentre(bounds);
    this.setScale(0.92 * Math.min(this.width / (bounds.maxX - bounds.minX), this.height / (bounds.maxY - bounds.minY)));
  }

  panBy(dxPixels: number, dyPixels: number): void {
    this.centre = this.toWorld(this.width / 2 - dxPixels, this.height / 2 - dyPixels);
  }

  /** Zooms and keeps the world point under the given pixel fixed. */
  zoomAt(pixelX: number, pixelY: number, factor: number): void {
    this.panBy(this.width / 2 - pixelX, this.height / 2 - pixelY);
    this.setScale(this.scale * factor);
    this.panBy(pixelX - this.width / 2, pixelY - this.height / 2);
  }

  toWorld(pixelX: number, pixelY: number): { x: number; y: number } {
    return {
      x: this.centre.x + (pixelX - this.width / 2) / this.scale,
      y: this.centre.y - (pixelY - this.height / 2) / this.scale,
    };
  }

  /** Returns left, top, width and height, clipped to just outside the canvas, or undefined if nothing is visible. */
  toPixels(bounds: Rectangle): [number, number, number, number] | undefined {
    const left = Math.max(-4, (bounds.minX - this.centre.x) * this.scale + this.width / 2);
    const right = Math.min(this.width + 4, (bounds.maxX - this.centre.x) * this.scale + this.width / 2);
    const top = Math.max(-4, (this.centre.y - bounds.maxY) * this.scale + this.height / 2);
    const bottom = Math.min(this.height + 4, (this.centre.y - bounds.minY) * this.scale + this.height / 2);
    return right >= left && bottom >= top ? [left, top, right - left, bottom - top] : undefined;
  }

  private setScale(scale: number): void {
    this.scale = Math.min(MAX_SCALE, Math.max(MIN_SCALE, scale));
  }
}
