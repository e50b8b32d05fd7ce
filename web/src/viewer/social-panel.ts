import { isSharedObject, MAX_AVATAR_ID, MAX_PIN_COUNT, type ThrongClient } from "../client/index.js";
import { bindSingleClick, createButton, getElement, updateChildren } from "../common/dom.js";
import { ClickGuard } from "./click-guard.js";
import { appendLog } from "./message-log.js";
import type { Player } from "./player.js";
import { RequestPanel } from "./request-panel.js";

const PUSH_DISTANCE = 150;

/** The group, the inventory, and actions on the selected entity. */
export class SocialPanel {
  private readonly targetInput = getElement<HTMLInputElement>("target");
  private readonly toggle = getElement("social-toggle");
  private readonly pinnedIds = new Set<number>();
  private readonly clickGuard = new ClickGuard();
  private readonly requests: RequestPanel;
  private selectedItemId = 0;

  constructor(
    private readonly client: ThrongClient,
    private readonly player: Player,
  ) {
    this.requests = new RequestPanel(client, player);
    this.bindTargetButton("invite", (targetId) => this.inviteAvatar(targetId));
    this.bindTargetButton("offer", (targetId) =>
      player.performAction({ type: "OfferTrade", targetId, itemId: this.takeSelectedItemId(), requestedItemId: 0 }),
    );
    this.bindTargetButton("push", (targetId) => this.pushAvatar(targetId));
    this.bindTargetButton("pickup", (targetId) => player.performAction({ type: "Pickup", targetId }));
    this.bindTargetButton("use", (targetId) =>
      player.performAction({
        type: "UseObject",
        targetId,
        itemId: this.takeSelectedItemId(),
        payload: new Uint8Array(),
      }),
    );
    this.bindTargetButton("block", (avatarId) =>
      player.performAction({ type: "Block", avatarId, blocked: !client.getState()!.blockedIds.includes(avatarId) }),
    );
    this.bindTargetButton("pin", (targetId) => this.togglePin(targetId));
    bindSingleClick(getElement("drop"), () =>
      player.performAction({ type: "Drop", itemId: this.takeSelectedItemId() }),
    );
    bindSingleClick(getElement("leave-group"), () => player.performAction({ type: "LeaveGroup" }));
    this.toggle.addEventListener("click", () => this.setOpen(this.toggle.ariaPressed !== "true"));
  }

  /** Returns the selected entity, or 0. The field accepts an identifier as the page prints it. */
  getTargetId(): number {
    const targetId = Number(/^\s*#?\s*(\d+)\s*$/.exec(this.targetInput.value)?.[1]);
    return Number.isSafeInteger(targetId) ? targetId : 0;
  }

  setTargetId(entityId: number | undefined): void {
    this.targetInput.value = String(entityId ?? "");
    this.setOpen(entityId !== undefined);
  }

  render(): void {
    const state = this.client.getState()!;
    if (!state.itemIds.includes(this.selectedItemId)) this.selectedItemId = 0;
    const items = state.itemIds.map((itemId) => {
      const button = createButton(String(itemId), () => (this.selectedItemId = itemId));
      button.ariaPressed = String(itemId === this.selectedItemId);
      return button;
    });
    updateChildren(getElement("items"), items);
    const members = state.roster.memberIds.map((id) => createButton(`#${id}`, () => this.setTargetId(id)));
    updateChildren(getElement("members"), members);
    getElement("use").hidden = !isSharedObject(this.getTargetId());
    getElement("block").ariaPressed = String(state.blockedIds.includes(this.getTargetId()));
    getElement("leave-group").hidden = state.roster.groupId === 0;
    getElement("pin").ariaPressed = String(this.pinnedIds.has(this.getTargetId()));
    const itemButtons = [getElement<HTMLButtonElement>("offer"), getElement<HTMLButtonElement>("drop")];
    this.clickGuard.updateButtons([...itemButtons, ...this.requests.render(this.selectedItemId)]);
    if (this.selectedItemId === 0) itemButtons.forEach((button) => (button.disabled = true));
  }

  /** The panel is always open on a wide screen. */
  private setOpen(open: boolean): void {
    this.toggle.ariaPressed = String(open);
  }

  private takeSelectedItemId(): number {
    const itemId = this.selectedItemId;
    this.selectedItemId = 0;
    this.render();
    return itemId;
  }

  private bindTargetButton(id: string, onClick: (targetId: number) => unknown): void {
    const button = getElement(id);
    bindSingleClick(button, () => {
      if (this.getTargetId() !== 0) onClick(this.getTargetId());
      else
        appendLog(
          "warning",
          `${button.textContent}: select ${id === "pickup" || id === "use" ? "an object" : "an avatar"} first`,
        );
    });
  }

  private async inviteAvatar(targetId: number): Promise<void> {
    const { client, player } = this;
    if (client.getState()?.roster.groupId === 0 && !(await player.performAction({ type: "CreateGroup" }))) return;
    if (await player.performAction({ type: "InviteToGroup", targetId })) appendLog("muted", `Invited #${targetId}`);
  }

  private pushAvatar(targetId: number): void {
    const own = this.client.getState()?.position;
    const target = this.client.findEntity(targetId);
    const angle = own && target ? Math.atan2(target.y - own.y, target.x - own.x) : 0;
    const dx = Math.round(PUSH_DISTANCE * Math.cos(angle));
    const dy = Math.round(PUSH_DISTANCE * Math.sin(angle));
    void this.player.performAction({ type: "Push", targetId, dx, dy });
  }

  private togglePin(avatarId: number): void {
    const pinned = !this.pinnedIds.has(avatarId);
    if (avatarId > MAX_AVATAR_ID) return appendLog("warning", "Pin: select an avatar first");
    if (pinned && this.pinnedIds.size === MAX_PIN_COUNT)
      return appendLog("warning", `Pin: you can pin at most ${MAX_PIN_COUNT} avatars`);
    this.client.setPinned(avatarId, pinned);
    if (pinned) this.pinnedIds.add(avatarId);
    else this.pinnedIds.delete(avatarId);
  }
}
