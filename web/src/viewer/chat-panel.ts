import { MAX_CHAT_BYTES, type ThrongClient } from "../client/index.js";
import { createButton, createElement, getElement } from "../common/dom.js";
import { appendLog } from "./message-log.js";
import type { Player } from "./player.js";
import { StoredValue } from "./stored-value.js";

const MAX_UNCONFIRMED_COUNT = 100;

interface Message {
  groupOnly: boolean;
  text: string;
}

/** The chat. What a player has typed stays, also through a reload, until the server confirms it or the player discards it. */
export class ChatPanel {
  private readonly input = getElement<HTMLInputElement>("chat-text");
  private readonly audience = getElement<HTMLSelectElement>("chat-audience");
  private readonly draft: StoredValue<Message>;
  private readonly unconfirmed: StoredValue<Message[]>;
  /** An unconfirmed message without a state is from an earlier session, which ended before its result. */
  private readonly states = new WeakMap<Message, "Sending" | "Not sent">();

  constructor(
    client: ThrongClient,
    private readonly player: Player,
  ) {
    const { avatarId } = client.getState()!;
    this.draft = new StoredValue("draft", avatarId, { groupOnly: false, text: "" });
    this.unconfirmed = new StoredValue<Message[]>("unconfirmed", avatarId, []);
    this.audience.value = this.draft.getValue().groupOnly ? "group" : "nearby";
    this.input.value = this.draft.getValue().text;
    getElement("chat").addEventListener("input", () => this.draft.setValue(this.readDraft()));
    getElement("chat").addEventListener("submit", (event) => {
      event.preventDefault();
      this.submitDraft();
    });
    const appendChat = (className: string, speakerId: number, text: string) =>
      appendLog(className, createElement("b", "", `#${speakerId} `), text);
    client.addListener({
      onUpdate: ({ id }, events) =>
        events.forEach((event) => event.type === "Chatted" && appendChat("", id, event.text)),
      onGroupChat: ({ id }, { text }) => appendChat("healthy", id, text),
      onGroupChatGap: () => appendLog("warning", "Some messages of your group were missed."),
    });
    this.renderOutbox();
  }

  private readDraft(): Message {
    return { groupOnly: this.audience.value === "group", text: this.input.value };
  }

  private submitDraft(): void {
    const message = this.readDraft();
    const { read } = new TextEncoder().encodeInto(message.text, new Uint8Array(MAX_CHAT_BYTES));
    const excessCount = [...message.text.slice(read)].length;
    if (excessCount > 0)
      return appendLog("warning", `The message is too long. Shorten it by ${excessCount} characters.`);
    this.input.value = "";
    this.draft.setValue(this.readDraft());
    this.input.blur();
    if (message.text.trim() !== "") void this.sendMessage(message);
  }

  private async sendMessage(message: Message): Promise<void> {
    this.states.set(message, "Sending");
    this.setUnconfirmed([...this.listOthers(message), message].slice(-MAX_UNCONFIRMED_COUNT));
    const sent = await this.player.performAction({ type: "Chat", ...message });
    this.states.set(message, "Not sent");
    this.setUnconfirmed(sent ? this.listOthers(message) : this.unconfirmed.getValue());
  }

  private listOthers(message: Message): Message[] {
    return this.unconfirmed.getValue().filter((other) => other !== message);
  }

  private setUnconfirmed(messages: Message[]): void {
    this.unconfirmed.setValue(messages);
    this.renderOutbox();
  }

  private renderOutbox(): void {
    const rows = this.unconfirmed.getValue().map((message) => {
      const state = this.states.get(message) ?? "Possibly not sent";
      const label = createElement("span", "", `${state}: ${message.text}`);
      if (state === "Sending") return createElement("li", "row muted", label);
      const resend = createButton("Send again", () => this.sendMessage(message));
      const discard = createButton("Discard", () => this.setUnconfirmed(this.listOthers(message)));
      return createElement("li", "row warning", label, resend, discard);
    });
    getElement("outbox").replaceChildren(...rows);
  }
}
