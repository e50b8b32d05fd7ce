/** Creates an element. String children become text nodes, so they are never parsed as markup. */
export function createElement<Tag extends keyof HTMLElementTagNameMap>(
  tag: Tag,
  className: string,
  ...children: (Node | string)[]
): HTMLElementTagNameMap[Tag] {
  const element = document.createElement(tag);
  if (className) element.className = className;
  element.append(...children);
  return element;
}

export function createButton(label: string, onClick: () => void): HTMLButtonElement {
  const button = createElement("button", "", label);
  button.type = "button";
  bindSingleClick(button, onClick);
  return button;
}

/** Ignores the second click of a double click, which would repeat an action or hit a button that has just moved there. */
export function bindSingleClick(button: HTMLElement, onClick: () => unknown): void {
  button.addEventListener("click", (event) => event.detail < 2 && onClick());
}

export function getElement<T extends HTMLElement = HTMLElement>(id: string): T {
  const element = document.getElementById(id);
  if (!element) throw new Error(`page has no element with id=${id}`);
  return element as T;
}

/** Replaces the children only if the markup differs, which preserves focus and a click in progress. */
export function updateChildren(parent: HTMLElement, children: HTMLElement[]): void {
  const unchanged =
    parent.childNodes.length === children.length &&
    children.every((child, index) => child.isEqualNode(parent.childNodes[index] ?? null));
  if (!unchanged) parent.replaceChildren(...children);
}

/** Sizes and clears the canvas, and returns a context that draws in CSS pixels. */
export function prepareCanvas(canvas: HTMLCanvasElement): CanvasRenderingContext2D {
  canvas.width = Math.round(canvas.clientWidth * devicePixelRatio);
  canvas.height = Math.round(canvas.clientHeight * devicePixelRatio);
  const context = canvas.getContext("2d");
  if (!context) throw new Error("browser has no 2D canvas context");
  context.scale(devicePixelRatio, devicePixelRatio);
  return context;
}

const numberFormat = new Intl.NumberFormat("en", { maximumFractionDigits: 0 });

export function formatCount(value: number): string {
  return numberFormat.format(value);
}

export function getErrorMessage(error: unknown): string {
  return error instanceof Error ? error.message : String(error);
}
