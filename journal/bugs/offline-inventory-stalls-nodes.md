# Messages to an offline avatar with a large inventory stalled every node

**Found by** a tester of [the grant limit](unbounded-inventory.md), a model. 0.2.0 has the bug too.

**Symptom.** An avatar with 60,000 items logged out. 20 players who pushed its identifier 20 times a second stopped other players' acknowledgements for 3.3 s, and 500 concurrent grants for up to 2.4 s.

**Cause.** Every replica of its home shard decoded and stored the whole row for each message, even for one that an offline avatar ignores.

**Fix.** From world format 5 on, such a message does not read the row, and the grants of one entry share one copy. Earlier entries still rewrite the row, since a home split records that as a change.

**Test.** `OfflineInventoryTest` bounds the bytes that a message allocates. Both cases exceeded the bound ninefold without the fix.

**Limit.** An entry still copies the row once for each grantee, and once for each change of the avatar's group.
