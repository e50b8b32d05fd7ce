package dev.throng.gateway.mirror;

import java.util.List;
import java.util.stream.Stream;
import org.agrona.collections.Int2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/** The subscribed regions. The mirror's thread replaces both collections at each change, so any thread may read them. */
final class RegionTable {
    private volatile List<RegionMirror> regions = List.of();
    private volatile Int2ObjectHashMap<RegionMirror> regionsById = new Int2ObjectHashMap<>();

    List<RegionMirror> getAll() {
        return regions;
    }

    @Nullable
    RegionMirror find(int regionId) {
        return regionsById.get(regionId);
    }

    boolean contains(int regionId) {
        return find(regionId) != null;
    }

    void add(RegionMirror region) {
        replaceRegions(Stream.concat(regions.stream(), Stream.of(region)).toList());
    }

    void remove(RegionMirror region) {
        replaceRegions(regions.stream().filter(other -> other != region).toList());
    }

    private void replaceRegions(List<RegionMirror> newRegions) {
        var newRegionsById = new Int2ObjectHashMap<RegionMirror>();
        newRegions.forEach(region -> newRegionsById.put(region.regionId, region));
        regionsById = newRegionsById;
        regions = newRegions;
    }
}
