import { type AdminApi, type CueRequest, RejectedError } from "../common/cluster-api.js";
import { bindSingleClick, createButton, createElement, getElement } from "../common/dom.js";
import { AreaSelect } from "./area-select.js";
import { runRequest } from "./dialog-parts.js";

/** Sends an announcement or cue to the world or to an access area, and cancels those that have not ended. */
export class CueDialog {
  private readonly dialog = getElement<HTMLDialogElement>("cue");
  private readonly areaSelect = new AreaSelect(getElement("cue-area"));
  private readonly sendButton = getElement<HTMLButtonElement>("cue-send");
  /** The request whose outcome is unknown. Repeating it reuses its identifier, so that it adds one cue. */
  private unanswered: { key: string; requestId: string } | undefined;

  constructor(private readonly createApi: () => AdminApi) {
    bindSingleClick(getElement("open-cue"), () => {
      this.dialog.showModal();
      void this.showResult(this.areaSelect.loadAreas(createApi()), "");
    });
    bindSingleClick(getElement("cue-close"), () => this.dialog.close());
    this.dialog.addEventListener("submit", (event) => {
      event.preventDefault();
      void this.showResult(this.sendCue(), "Sent.");
    });
  }

  private async sendCue(): Promise<void> {
    const getInput = (id: string) => getElement<HTMLInputElement>(id);
    const request: CueRequest = {
      ...this.areaSelect.getBounds(),
      name: getInput("cue-name").value,
      text: getInput("cue-text").value,
      delayMs: 1_000 * getInput("cue-delay").valueAsNumber,
      durationMs: 1_000 * getInput("cue-duration").valueAsNumber,
    };
    const key = JSON.stringify(request);
    if (this.unanswered?.key !== key)
      this.unanswered = { key, requestId: crypto.getRandomValues(new Uint32Array(4)).join("-") };
    try {
      await this.createApi().addCue(this.unanswered.requestId, request);
      this.unanswered = undefined;
    } catch (error) {
      if (error instanceof RejectedError) this.unanswered = undefined;
      throw error;
    }
  }

  private showResult(request: Promise<unknown>, successText: string): Promise<boolean> {
    return runRequest(
      getElement("cue-message"),
      [this.sendButton],
      () => request.then(() => this.listCues()),
      successText,
    );
  }

  private async listCues(): Promise<void> {
    const { cues } = await this.createApi().fetchCues();
    const rows = cues.map(({ id, name, text }) => {
      const cancel = createButton("Cancel", () => this.showResult(this.createApi().cancelCue(id), "Cancelled."));
      return createElement("p", "row", cancel, `${name}: ${text}`);
    });
    getElement("cue-list").replaceChildren(...rows);
  }
}
