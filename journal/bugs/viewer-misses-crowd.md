# The viewer missed the densest crowd

## Symptom

The web tester, a model, put a crowd of 40 and two strangers in one region. A new avatar started, and the T key landed, between the strangers, 3 km from the crowd.

## Cause

`findCrowdBounds` took the largest occupied rectangle, which is usually the sparsest, since no rectangle had a count.

## Fix

Each region reports its densest crowd. The [players' map](map-reveals-positions.md) has only the densest of all, and the console starts from the rectangle that contains it.

## Test

`CrowdFinderTest` has the tester's layout. The console's case in `cluster-model.test.ts` failed without the fix.

## Cost

As for the players' map.
