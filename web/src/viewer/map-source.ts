import { type Position, WORLD_SIZE } from "../client/index.js";
import { fetchWorldMap, type MapRegion } from "../common/cluster-api.js";
import { findCrowdBounds, getCentre } from "../common/regions.js";

/** The regions, from the server of this page. The session outlives that server, so the last answer stands in for it. */
export class MapSource {
  /** The latest map with a crowd. A map has none if the crowd's node was late to answer. */
  private crowdRegions: MapRegion[];

  constructor(
    private readonly loginToken: string,
    private regions: MapRegion[],
  ) {
    this.crowdRegions = regions;
  }

  async refreshRegions(): Promise<MapRegion[]> {
    const map = await fetchWorldMap(location.href, this.loginToken).catch(() => undefined);
    this.regions = map?.regions ?? this.regions;
    if (findCrowdBounds(this.regions)) this.crowdRegions = this.regions;
    return this.regions;
  }

  async fetchCrowdPosition(): Promise<Position> {
    await this.refreshRegions();
    return findCrowdPosition(this.crowdRegions);
  }
}

export function findCrowdPosition(regions: MapRegion[]): Position {
  const bounds = findCrowdBounds(regions);
  const centre = bounds ? getCentre(bounds) : { x: WORLD_SIZE / 2, y: WORLD_SIZE / 2 };
  const scatter = (value: number) => Math.max(0, Math.min(WORLD_SIZE, Math.round(value + (Math.random() - 0.5) * 600)));
  return { x: scatter(centre.x), y: scatter(centre.y), z: 0 };
}
