/** A value of one avatar that survives a reload of its tab. */
export class StoredValue<T> {
  private readonly key: string;
  private value: T;

  constructor(name: string, avatarId: number, initialValue: T) {
    this.key = `throng.${name}.${avatarId}`;
    this.value = (JSON.parse(sessionStorage.getItem(this.key) ?? "null") as T | null) ?? initialValue;
  }

  getValue(): T {
    return this.value;
  }

  setValue(value: T): void {
    this.value = value;
    sessionStorage.setItem(this.key, JSON.stringify(value));
  }
}
