/** The keys with which a closed `select` changes its value: navigation keys, and any character but a space. */
const SELECTION_KEY = /^(Arrow.+|Page.+|Home|End|\S)$/u;

/**
 * Keeps the game's keys from operating the control that was used last. Enter opens the chat. Tab still reaches every
 * control: Enter or Space then presses a button, and Space opens a list.
 */
export function bindKeyboardFocus(chatInput: HTMLElement): void {
  addEventListener("mousedown", (event) => {
    if (!(event.target instanceof Element && event.target.closest("button"))) return;
    event.preventDefault();
    if (document.activeElement instanceof HTMLElement) document.activeElement.blur();
  });
  addEventListener("keydown", (event) => {
    const select = event.target instanceof HTMLSelectElement ? event.target : undefined;
    const isShortcut = event.key.length === 1 && (event.ctrlKey || event.metaKey || event.altKey);
    if (event.key === "Enter" && (select || event.target === document.body)) {
      event.preventDefault();
      chatInput.focus();
    } else if (select && SELECTION_KEY.test(event.key) && !isShortcut) {
      event.preventDefault();
      select.blur();
    }
  });
}
