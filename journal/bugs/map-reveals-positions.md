# The players' map revealed positions

## Symptom

The input tester, a model, read a stranger's exact position, 48 km away, from `/api/map` with a login token.

## Cause

The map copied the operators' `occupied` boxes, each of whose edges is an avatar's coordinate.

## Fix

The map has one square for the whole world: the densest with at least 10 avatars, on a fixed grid of 20 m or more (`CrowdFinder`). One for each region would have revealed a party that teleports to an empty region.

## Test

`WorldMapsTest` failed without the fix. `CrowdFinderTest` covers the threshold and the grid.

## Cost

In a world without such a crowd, the viewer starts at the centre. A region counts its avatars by cell for each status.
