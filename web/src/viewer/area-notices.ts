import { type AccessArea, isAreaClosed, type ThrongClient } from "../client/index.js";
import { appendLog } from "./message-log.js";

/** A player this near to a closed area is told why it is closed. */
const NOTICE_DISTANCE = 50;

/** Tells the player of the areas that it enters or runs into. */
export class AreaNotices {
  private previousTexts = new Set<string>();

  update(client: ThrongClient): void {
    const { position, roles } = client.getState()!;
    const describeArea = (area: AccessArea): string[] => {
      const { x, y } = position;
      const distance = Math.max(area.minX - x, x - area.maxX, area.minY - y, y - area.maxY);
      if (!isAreaClosed(area, roles)) {
        const forbidden = area.exemptRoles.some((role) => roles.includes(role)) ? [] : area.forbiddenActions;
        return distance <= 0 && forbidden.length > 0 ? [`${area.name}: no ${forbidden.join(", ").toLowerCase()}`] : [];
      }
      if (distance <= 0) return [`${area.name} is closed to you. Walk to its nearest edge, or teleport.`];
      return distance <= NOTICE_DISTANCE && !area.wall
        ? [`${area.name} is only for: ${area.requiredRoles.join(", ")}`]
        : [];
    };
    const texts = new Set(client.getAccessAreas().flatMap(describeArea));
    for (const text of texts) if (!this.previousTexts.has(text)) appendLog("muted", text);
    this.previousTexts = texts;
  }
}
