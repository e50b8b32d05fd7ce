/** More than a full view, which a teleport replaces at once. Between one and two generations are retained. */
const GENERATION_SIZE = 1300;

/**
 * The last versions of the entities that left a view most recently. A gateway whose copy of such an entity is behind can
 * enter it again, and the application must not see it go back.
 */
export class DepartedVersions {
  private current = new Map<number, number>();
  private previous = new Map<number, number>();

  putVersion(entityId: number, version: number): void {
    if (this.current.size === GENERATION_SIZE) [this.previous, this.current] = [this.current, new Map()];
    this.current.set(entityId, version);
  }

  /** Returns the version at which the entity last left, or 0. */
  getVersion(entityId: number): number {
    return this.current.get(entityId) ?? this.previous.get(entityId) ?? 0;
  }
}
