import { WORLD_SIZE } from "../client/limits.js";
import type { AdminApi, Rectangle } from "../common/cluster-api.js";

const WORLD: Rectangle = { minX: 0, minY: 0, maxX: WORLD_SIZE, maxY: WORLD_SIZE };

/** A choice of the whole world or one of its access areas. */
export class AreaSelect {
  constructor(private readonly select: HTMLSelectElement) {}

  async loadAreas(api: AdminApi): Promise<void> {
    const { accessAreas } = await api.fetchSettings();
    const { value } = this.select;
    const options = [{ name: "The whole world", ...WORLD }, ...accessAreas].map(
      ({ name, minX, minY, maxX, maxY }) => new Option(name, JSON.stringify({ minX, minY, maxX, maxY })),
    );
    this.select.replaceChildren(...options);
    if (options.some((option) => option.value === value)) this.select.value = value;
  }

  getBounds(): Rectangle {
    return this.select.value ? (JSON.parse(this.select.value) as Rectangle) : WORLD;
  }
}
