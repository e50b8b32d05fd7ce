import type { AdminApi, Settings } from "../common/cluster-api.js";
import { bindSingleClick, getElement, getErrorMessage } from "../common/dom.js";
import type { NodeRow } from "./cluster-model.js";

/** Edits the cluster's settings as JSON. A rejected text stays in the editor. */
export class SettingsDialog {
  private readonly dialog = getElement<HTMLDialogElement>("settings");
  private readonly editor = getElement<HTMLTextAreaElement>("settings-text");
  private loadedText = "";
  private version = 0;
  private nodes: NodeRow[] = [];

  constructor(createApi: () => AdminApi) {
    const readSettings = () => this.showResult(createApi().fetchSettings(), "");
    bindSingleClick(getElement("open-settings"), () => {
      this.dialog.showModal();
      if (this.editor.value === this.loadedText) void readSettings();
    });
    bindSingleClick(getElement("settings-reload"), readSettings);
    bindSingleClick(getElement("settings-close"), () => this.dialog.close());
    this.dialog.addEventListener("submit", (event) => {
      event.preventDefault();
      if (!this.editor.readOnly) void this.showResult(createApi().changeSettings(this.editor.value), "Saved.");
    });
  }

  updateProgress(nodes: NodeRow[]): void {
    this.nodes = nodes;
    const count = nodes.filter((row) => (row.settingsVersion ?? -1) >= this.version).length;
    getElement("settings-progress").textContent =
      `Version ${this.version} is in effect on ${count} of ${nodes.length} nodes`;
  }

  private async showResult(request: Promise<Settings>, successText: string): Promise<void> {
    const message = getElement("settings-message");
    Object.assign(message, { className: "muted", textContent: "Waiting for the cluster…" });
    this.editor.readOnly = true;
    try {
      const settings = await request;
      this.editor.value = this.loadedText = JSON.stringify(settings, null, 2);
      this.version = settings.version;
      this.updateProgress(this.nodes);
      Object.assign(message, { className: "healthy", textContent: successText });
    } catch (error) {
      Object.assign(message, { className: "critical", textContent: getErrorMessage(error) });
    }
    this.editor.readOnly = false;
  }
}
