/** A token that a link carries in its URL fragment, which a browser never sends to a server. */
export class FragmentToken {
  constructor(private readonly parameterName: string) {
    // A link that differs from the address only in its fragment does not load the page again.
    addEventListener("hashchange", () => this.findToken(location.hash) !== null && location.reload());
  }

  /** Moves the token from the fragment into the tab's session storage, and returns the stored token or "". */
  load(): string {
    const token = this.findToken(location.hash);
    if (token !== null) {
      this.store(token);
      history.replaceState(null, "", location.pathname + location.search);
    }
    return sessionStorage.getItem(`throng.${this.parameterName}`) ?? "";
  }

  /** `text` is a token, or a link that has one. */
  store(text: string): void {
    sessionStorage.setItem(`throng.${this.parameterName}`, (this.findToken(text) ?? text).trim());
  }

  private findToken(link: string): string | null {
    return new URLSearchParams(link.split("#")[1]).get(this.parameterName);
  }
}
