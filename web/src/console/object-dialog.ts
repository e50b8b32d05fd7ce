import { type AdminApi, NotFoundError, type ObjectDescription, RejectedError } from "../common/cluster-api.js";
import { bindSingleClick, formatCount, getElement } from "../common/dom.js";
import { AreaListing } from "./area-listing.js";
import { formatPosition, readField, readIdentifier, runRequest, showDetails } from "./dialog-parts.js";

/** Lists and finds shared objects, and creates, stocks or removes one. Each of these requests is safe to repeat. */
export class ObjectDialog {
  private readonly dialog = getElement<HTMLDialogElement>("object");
  private readonly creation = getElement<HTMLFieldSetElement>("object-creation");
  private readonly controls = getElement<HTMLFieldSetElement>("object-controls");
  /** The identifier of the last search, on which the buttons act. */
  private objectId = 0;

  constructor(private readonly createApi: () => AdminApi) {
    const listing = new AreaListing("object", "in all", (area, afterId) => createApi().listObjects(area, afterId));
    bindSingleClick(getElement("open-object"), () => {
      this.dialog.showModal();
      listing.loadAreas(createApi());
    });
    bindSingleClick(getElement("object-close"), () => this.dialog.close());
    this.dialog.addEventListener("submit", (event) => {
      event.preventDefault();
      if (!this.controls.disabled) this.showResult(() => this.findObject(), "");
    });
    bindSingleClick(getElement("object-create"), () => this.showResult(() => this.createObject(), "Created."));
    bindSingleClick(getElement("object-grant"), () => this.showResult(() => this.grantItem(), "Added."));
    bindSingleClick(getElement("object-remove"), () => {
      if (confirm(`Remove object ${this.objectId}? Its identifier cannot be used again.`))
        this.showResult(() => this.removeObject(), "Removed.");
    });
  }

  private async findObject(): Promise<void> {
    this.creation.hidden = this.controls.hidden = true;
    this.objectId = readIdentifier("object-id", "The object's identifier");
    try {
      this.showObject(await this.createApi().fetchObject(this.objectId));
    } catch (error) {
      this.creation.hidden = !(error instanceof NotFoundError);
      throw error;
    }
  }

  private async createObject(): Promise<void> {
    const position = { x: readCentimetres("x"), y: readCentimetres("y"), z: 0 };
    const state = btoa(String.fromCharCode(...new TextEncoder().encode(readField("object-state"))));
    const timerMs = Math.round(Number(readField("object-timer")) * 1_000);
    this.showObject(await this.createApi().createObject(this.objectId, position, state, timerMs));
  }

  private async grantItem(): Promise<void> {
    await this.createApi().grantItem(this.objectId, readIdentifier("object-item", "The item"));
    this.showObject(await this.createApi().fetchObject(this.objectId));
  }

  private async removeObject(): Promise<void> {
    const recipientId = readField("object-recipient") ? readIdentifier("object-recipient", "The recipient") : undefined;
    await this.createApi().removeObject(this.objectId, recipientId);
    this.controls.hidden = true;
  }

  private showResult(sendRequest: () => Promise<void>, successText: string): void {
    void runRequest(getElement("object-message"), [this.creation, this.controls], sendRequest, successText);
  }

  private showObject({ objectId, position, state, itemIds, timerMs }: ObjectDescription): void {
    this.creation.hidden = true;
    this.controls.hidden = false;
    showDetails(getElement("object-details"), [
      [`#${objectId}`, formatPosition(position)],
      ["State", formatState(state)],
      ["Timer", timerMs > 0 ? `in ${formatCount(timerMs / 1_000)} s` : "none"],
      [`${formatCount(itemIds.length)} items`, itemIds.join(", ")],
    ]);
  }
}

function readCentimetres(axis: "x" | "y"): number {
  const metres = getElement<HTMLInputElement>(`object-${axis}`).valueAsNumber;
  if (Number.isNaN(metres)) throw new RejectedError(`${axis} must be a number of metres.`);
  return Math.round(metres * 100);
}

/** Returns the state as text, or as Base64 if it has other bytes. */
function formatState(base64: string): string {
  const text = new TextDecoder().decode(Uint8Array.from(atob(base64), (character) => character.charCodeAt(0)));
  return /[\p{Cc}\uFFFD]/u.test(text) ? `Base64 ${base64}` : text;
}
