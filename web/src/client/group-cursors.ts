import type { ListenerSet } from "./listener.js";
import type { GatewayMessage, GroupCursor } from "./messages.js";
import type { EntityView } from "./view.js";

export type GroupMessage = GatewayMessage & { type: "GroupPosition" | "GroupChat" | "GroupEnded" };

/** A session's positions in its groups' streams. The gateway sets them, and each resume returns them. */
export class GroupCursors {
  private readonly cursorsByGroupId = new Map<number, GroupCursor>();

  constructor(
    private readonly events: ListenerSet,
    private readonly findEntity: (id: number) => EntityView | undefined,
  ) {}

  listCursors(): GroupCursor[] {
    return [...this.cursorsByGroupId.values()];
  }

  /** Call it for each attempt of the login. */
  clear(): void {
    this.cursorsByGroupId.clear();
  }

  onMessage(message: GroupMessage): void {
    if (message.type === "GroupChat") {
      const { groupId, sequence, speakerId, inputSequence, text } = message;
      const cursor = this.cursorsByGroupId.get(groupId);
      if (cursor) cursor.sequence = sequence;
      const speaker = this.findEntity(speakerId) ?? createAbsentSpeaker(speakerId, groupId);
      return this.events.emit("onGroupChat", speaker, { type: "Chatted", sequence: inputSequence, groupId, text });
    }
    const { groupId } = message.type === "GroupPosition" ? message.cursor : message;
    if (message.type === "GroupPosition") this.cursorsByGroupId.set(groupId, message.cursor);
    else this.cursorsByGroupId.delete(groupId);
    if (message.gap) this.events.emit("onGroupChatGap", groupId);
  }
}

function createAbsentSpeaker(id: number, groupId: number): EntityView {
  return {
    id,
    version: 0,
    ownerNodeId: 0,
    regionId: 0,
    x: 0,
    y: 0,
    z: 0,
    heading: 0,
    groupId,
    performer: false,
    itemId: 0,
    customState: new Uint8Array(),
    tier: "FIRST",
    stale: true,
  };
}
