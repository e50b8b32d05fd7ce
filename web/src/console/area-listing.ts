import type { AdminApi, AreaPage, Rectangle } from "../common/cluster-api.js";
import {
  bindSingleClick,
  createButton,
  createElement,
  formatCount,
  getElement,
  getErrorMessage,
} from "../common/dom.js";
import { AreaSelect } from "./area-select.js";

type PageSource = (area: Rectangle, afterId: number) => Promise<AreaPage>;

/** A dialog's list of the avatars or objects in an area, a page at a time. A click on a row searches for it. */
export class AreaListing {
  private readonly areaSelect: AreaSelect;
  private readonly list: HTMLElement;

  /** `prefix` starts the identifiers of the dialog's elements. `countSuffix` follows the number of rows. */
  constructor(
    private readonly prefix: "avatar" | "object",
    private readonly countSuffix: string,
    private readonly fetchPage: PageSource,
  ) {
    this.areaSelect = new AreaSelect(getElement(`${prefix}-area`));
    this.list = getElement(`${prefix}-listing`);
    bindSingleClick(getElement(`${prefix}-list`), () => this.showPage(this.areaSelect.getBounds(), 0, 0));
  }

  loadAreas(api: AdminApi): void {
    this.areaSelect.loadAreas(api).catch((error) => this.showError(error));
  }

  private async showPage(area: Rectangle, afterId: number, skippedCount: number): Promise<void> {
    try {
      const { ids, remainingCount, unavailableRegionIds } = await this.fetchPage(area, afterId);
      const listedCount = skippedCount + ids.length;
      const warning = unavailableRegionIds.length > 0 ? `, without regions ${unavailableRegionIds.join(", ")}` : "";
      const summary = `${formatCount(listedCount + remainingCount)} ${this.countSuffix}${warning}`;
      const nextPage =
        remainingCount > 0 ? [createButton("Next page", () => this.showPage(area, ids.at(-1)!, listedCount))] : [];
      const rows = ids.map((id) => createButton(`#${id}`, () => this.submitSearch(id)));
      this.list.replaceChildren(createElement("span", "muted", summary), ...nextPage, ...rows);
    } catch (error) {
      this.showError(error);
    }
  }

  private submitSearch(id: number): void {
    const input = getElement<HTMLInputElement>(`${this.prefix}-id`);
    input.value = String(id);
    input.form!.requestSubmit();
  }

  private showError(error: unknown): void {
    this.list.replaceChildren(createElement("span", "critical", getErrorMessage(error)));
  }
}
