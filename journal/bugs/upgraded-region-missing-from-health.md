# A stopped region of an upgraded world was in no health signal

Found by the operations tester, a model. After an upgrade from 0.1.0 with three added nodes still down, a region with avatars could not commit, but `/health/cluster` was 200.

## Cause and fix

Nodes expected only the initial shards and those that had been sent a leaf, and format 2 had no leaves. A region now also advertises each region with which it has a channel and which
its leader's directory lacks. Channels are never deleted, so this needs no migration.

Two alternatives were rejected by reading. The children in `Format2Area` omit one that has returned its area but still has avatars. All channel peers would grow with the square of the node count.

## Tests and cost

`ShardHealthTest.missesRegionThatHasOnlyHadAnAreaOfFormat2`. An advertisement is longer only while shards are missing.
