import { RejectedError } from "../common/cluster-api.js";
import { createElement, formatCount, getElement, getErrorMessage } from "../common/dom.js";

export function readField(id: string): string {
  return getElement<HTMLInputElement>(id).value.trim();
}

/** Reads an identifier, also as the pages print it. `name` is for the error. */
export function readIdentifier(id: string, name: string): number {
  const value = Number(readField(id).replace("#", ""));
  if (!Number.isSafeInteger(value) || value < 1) throw new RejectedError(`${name} must be a positive integer.`);
  return value;
}

export function formatPosition({ x, y }: { x: number; y: number }): string {
  return `${formatCount(x / 100)} / ${formatCount(y / 100)} m`;
}

export function showDetails(list: HTMLElement, fields: [name: string, value: string][]): void {
  list.replaceChildren(
    ...fields.flatMap(([name, value]) => [createElement("dt", "muted", name), createElement("dd", "", value)]),
  );
}

/** Disables the controls while `sendRequest` runs, and reports its end in `message`. Returns whether the outcome is known. */
export async function runRequest(
  message: HTMLElement,
  controls: { disabled: boolean }[],
  sendRequest: () => Promise<unknown>,
  successText: string,
): Promise<boolean> {
  Object.assign(message, { className: "muted", textContent: "Waiting for the cluster…" });
  for (const control of controls) control.disabled = true;
  try {
    await sendRequest();
    Object.assign(message, { className: "healthy", textContent: successText });
    return true;
  } catch (error) {
    Object.assign(message, { className: "critical", textContent: getErrorMessage(error) });
    return error instanceof RejectedError;
  } finally {
    for (const control of controls) control.disabled = false;
  }
}
