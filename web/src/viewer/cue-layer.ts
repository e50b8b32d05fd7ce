import type { ThrongClient } from "../client/index.js";
import { createElement, getElement, prepareCanvas, updateChildren } from "../common/dom.js";

const BURST_INTERVAL_MS = 400;
const BURST_DURATION_MS = 1_600;
const SPARK_COUNT = 48;

/** Shows the texts of the current cues, and draws those named `fireworks` from the cluster's time, so that all viewers agree. */
export class CueLayer {
  private readonly canvas = getElement<HTMLCanvasElement>("fireworks");

  update(client: ThrongClient): void {
    const cues = client.getCurrentCues();
    updateChildren(
      getElement("announcements"),
      cues.filter(({ text }) => text).map(({ text }) => createElement("p", "card", text)),
    );
    const fireworks = cues.find(({ name }) => name === "fireworks");
    this.canvas.hidden = !fireworks;
    if (fireworks) this.drawFireworks(client.findClusterTime()!.timeMs - fireworks.startTimeMs);
  }

  private drawFireworks(elapsedMs: number): void {
    const context = prepareCanvas(this.canvas);
    const { clientWidth: width, clientHeight: height } = this.canvas;
    const firstIndex = Math.max(0, Math.ceil((elapsedMs - BURST_DURATION_MS) / BURST_INTERVAL_MS));
    for (let index = firstIndex; index * BURST_INTERVAL_MS <= elapsedMs; index++) {
      const progress = (elapsedMs - index * BURST_INTERVAL_MS) / BURST_DURATION_MS;
      const centreX = width * (0.15 + ((index * 0.618 + 0.5) % 1) * 0.7);
      const centreY = height * (0.12 + ((index * 0.382) % 1) * 0.2 + 0.08 * progress ** 2);
      context.fillStyle = `hsl(${index * 67} 100% 70% / ${1 - progress})`;
      for (let sparkIndex = 0; sparkIndex < SPARK_COUNT; sparkIndex++) {
        const angle = (2 * Math.PI * sparkIndex) / SPARK_COUNT;
        const radius = Math.sqrt(progress) * Math.min(width, height) * (sparkIndex % 2 === 0 ? 0.2 : 0.13);
        context.fillRect(centreX + radius * Math.cos(angle), centreY + radius * Math.sin(angle), 4, 4);
      }
    }
  }
}
