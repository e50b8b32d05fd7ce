import type { EntityEvent, ThrongClient, Trade } from "../client/index.js";
import { createButton, createElement, getElement, updateChildren } from "../common/dom.js";
import { appendLog } from "./message-log.js";
import type { Player } from "./player.js";
import { STATUS_TEXTS } from "./player-text.js";
import { StoredValue } from "./stored-value.js";

const MAX_INVITATION_COUNT = 5;

interface Invitation {
  groupId: number;
  inviterId: number;
}

/** The open invitations and trades, and the log lines of their outcomes. */
export class RequestPanel {
  private readonly list = getElement("requests");
  /** The server keeps an invitation for later sessions, but reports it only once. */
  private readonly invitations: StoredValue<Invitation[]>;
  private readonly ownId: number;

  constructor(
    private readonly client: ThrongClient,
    private readonly player: Player,
  ) {
    this.ownId = client.getState()!.avatarId;
    this.invitations = new StoredValue<Invitation[]>("invitations", this.ownId, []);
    client.addListener({
      onUpdate: (_, events) => events.forEach((event, index) => this.onEvent(event, events[index - 1])),
    });
  }

  /** Returns the buttons that can give an item away or change the group. */
  render(selectedItemId: number): HTMLButtonElement[] {
    const { roster, openTrades } = this.client.getState()!;
    const listGuardedButtons = () => [...this.list.querySelectorAll<HTMLButtonElement>(".guarded")];
    // A row is kept only if it equals the new one.
    listGuardedButtons().forEach((button) => (button.disabled = false));
    updateChildren(this.list, [
      ...this.invitations
        .getValue()
        .filter(({ groupId }) => groupId !== roster.groupId)
        .map((invitation) => this.createInvitationRow(invitation, roster.groupId !== 0)),
      ...openTrades.map((trade) => this.createTradeRow(trade, selectedItemId)),
    ]);
    return listGuardedButtons();
  }

  private onEvent(event: EntityEvent, previous: EntityEvent | undefined): void {
    if (event.type === "Invited") {
      this.invitations.setValue([...this.listOtherInvitations(event.groupId), event].slice(-MAX_INVITATION_COUNT));
    } else if (event.type === "TradeClosed" && event.status === "OK") {
      appendLog(
        "muted",
        `Trade completed: you received ${previous?.type === "ItemAdded" ? previous.itemId : "nothing"}`,
      );
    } else if (event.type === "TradeClosed" && event.offererId !== this.ownId) {
      appendLog("muted", `Offer of #${event.offererId}: ${STATUS_TEXTS[event.status]}`);
    }
  }

  private listOtherInvitations(groupId: number): Invitation[] {
    return this.invitations.getValue().filter((invitation) => invitation.groupId !== groupId);
  }

  private createInvitationRow({ groupId, inviterId }: Invitation, inGroup: boolean): HTMLElement {
    const dismiss = () => this.invitations.setValue(this.listOtherInvitations(groupId));
    const join = async () => {
      if (inGroup && !(await this.player.performAction({ type: "LeaveGroup" }))) return;
      if (await this.player.performAction({ type: "JoinGroup", groupId })) dismiss();
    };
    const buttons = [
      createGuardedButton(inGroup ? "Leave my group and join" : "Join group", join),
      createButton("Dismiss", dismiss),
    ];
    return createRequestRow(`${groupId}`, `#${inviterId} invites you`, buttons);
  }

  private createTradeRow(
    { offererId, offerSequence, receiverId, itemId, requestedItemId }: Trade,
    selectedItemId: number,
  ): HTMLElement {
    const key = `${offererId}:${offerSequence}`;
    if (offererId === this.ownId) {
      const cancel = () => this.player.performAction({ type: "CancelTrade", targetId: receiverId, offerSequence });
      return createRequestRow(key, `You offer ${itemId} to #${receiverId}`, [createButton("Cancel", cancel)]);
    }
    const accept = (givenItemId: number) =>
      this.player.performAction({ type: "AcceptTrade", offererId, offerSequence, itemId: givenItemId });
    const decline = () => this.player.performAction({ type: "DeclineTrade", offererId, offerSequence });
    const buttons = [createGuardedButton("Accept", () => accept(requestedItemId)), createButton("Decline", decline)];
    if (requestedItemId === 0 && selectedItemId !== 0)
      buttons.push(createGuardedButton(`Swap for ${selectedItemId}`, () => accept(selectedItemId)));
    return createRequestRow(key, `#${offererId} offers ${itemId} for ${requestedItemId || "nothing"}`, buttons);
  }
}

function createGuardedButton(label: string, onClick: () => void): HTMLButtonElement {
  return Object.assign(createButton(label, onClick), { className: "guarded" });
}

/** `key` makes the markup of distinct requests differ, so that a row never keeps another request's handlers. */
function createRequestRow(key: string, text: string, buttons: HTMLElement[]): HTMLElement {
  const row = createElement("li", "card row", createElement("span", "", text), ...buttons);
  row.dataset.key = key;
  return row;
}
