/** A seeded 32-bit linear congruential generator with a mixed output. */
export class Random {
  constructor(private state: number) {}

  /** Returns a number in [0, 1). */
  nextFraction(): number {
    this.state = (Math.imul(this.state, 1664525) + 1013904223) | 0;
    const mixed = Math.imul(this.state ^ (this.state >>> 16), 0x45d9f3b);
    return ((mixed ^ (mixed >>> 16)) >>> 0) / 2 ** 32;
  }

  /** Returns an integer in min..max, both included. */
  nextInteger(min: number, max: number): number {
    return min + Math.floor(this.nextFraction() * (max - min + 1));
  }

  nextBoolean(probability: number): boolean {
    return this.nextFraction() < probability;
  }

  pickElement<T>(elements: readonly T[]): T | undefined {
    return elements[this.nextInteger(0, elements.length - 1)];
  }

  /** Picks index i with a probability of about 1 / (i + 1). */
  pickZipfElement<T>(elements: readonly T[]): T | undefined {
    return elements[Math.floor((elements.length + 1) ** this.nextFraction()) - 1];
  }

  shuffleElements<T>(elements: readonly T[]): T[] {
    return elements
      .map((element) => ({ element, key: this.nextFraction() }))
      .sort((a, b) => a.key - b.key)
      .map(({ element }) => element);
  }

  createChild(): Random {
    return new Random(this.nextInteger(0, 2 ** 31));
  }
}
