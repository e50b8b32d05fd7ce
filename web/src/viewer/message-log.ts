import { createElement, getElement } from "../common/dom.js";

const MAX_LINE_COUNT = 100;

/** Adds a line above the chat field. */
export function appendLog(className: string, ...content: (string | Node)[]): void {
  const log = getElement("log");
  log.prepend(createElement("li", className, ...content));
  if (log.childElementCount > MAX_LINE_COUNT) log.lastElementChild?.remove();
}
