/** A token that a link carries in its URL fragment, which a browser never sends to a server. */
export class FragmentToken {
  constructor(private readonly parameterName: string) {}

  /** Moves the token from the fragment into the tab's session storage, and returns the stored token or "". */
  load(): string {
    const token = new URLSearchParams(location.hash.slice(1)).get(this.parameterName);
    if (token !== null) {
      this.store(token);
      history.replaceState(null, "", location.pathname + location.search);
    }
    return sessionStorage.getItem(`throng.${this.parameterName}`) ?? "";
  }

  store(token: string): void {
    sessionStorage.setItem(`throng.${this.parameterName}`, token);
  }
}
