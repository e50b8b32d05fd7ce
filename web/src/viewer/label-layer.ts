import { type EntityView, isSharedObject, type ThrongClient } from "../client/index.js";
import { createElement } from "../common/dom.js";
import type { Highlights } from "./entity-layer.js";
import type { Stage } from "./stage.js";

const SPEECH_DURATION_MS = 4_000;
const MAX_LABEL_COUNT = 60;

/** Draws names, speech and staleness marks above first-tier avatars. */
export class LabelLayer {
  private readonly speeches = new WeakMap<EntityView, { text: string; endMs: number }>();
  private readonly labels = Array.from({ length: MAX_LABEL_COUNT }, () => createElement("span", ""));

  constructor(
    private readonly stage: Stage,
    container: HTMLElement,
    private readonly isSpeaking: (avatarId: number) => boolean,
  ) {
    container.replaceChildren(...this.labels);
  }

  showSpeech(entity: EntityView, text: string, nowMs: number): void {
    this.speeches.set(entity, { text, endMs: nowMs + SPEECH_DURATION_MS });
  }

  update(client: ThrongClient, highlights: Highlights, nowMs: number): void {
    let labelCount = 0;
    for (const entity of client.getEntities()) {
      const content = entity.tier === "FIRST" && this.getContent(entity, highlights, nowMs);
      const pixel = content && this.stage.toScreen(client.getPose(entity), entity.performer ? 3.8 : 2.1);
      const label = this.labels[labelCount];
      if (!pixel || !label) continue;
      [label.className, label.textContent] = content;
      label.style.translate = `${pixel.x}px ${pixel.y}px`;
      labelCount++;
    }
    this.labels.forEach((label, index) => (label.hidden = index >= labelCount));
  }

  private getContent(
    entity: EntityView,
    { ownAvatar, targetId }: Highlights,
    nowMs: number,
  ): [className: string, text: string] | undefined {
    const speech = this.speeches.get(entity);
    if (entity.stale) return ["warning", "stale"];
    if (speech && nowMs < speech.endMs) return ["speech", speech.text];
    if (this.isSpeaking(entity.id)) return ["speech", `#${entity.id} is talking`];
    if (entity === ownAvatar) return ["", "you"];
    if (entity.groupId !== 0 && entity.groupId === ownAvatar.groupId) return ["healthy", `#${entity.id}`];
    if (isSharedObject(entity.id)) return ["speech", new TextDecoder().decode(entity.customState) || "object"];
    if (entity.id === targetId) return ["warning", entity.itemId === 0 ? `#${entity.id}` : `item ${entity.itemId}`];
    return undefined;
  }
}
