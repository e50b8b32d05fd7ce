# World format 3 changed without a new version

Known from the history: the pinned digest of format 3 changed in e3a5cbf, e5d55fd and 57f9245, and peer protocol 6 changed too. Nothing refused such a directory or peer.

## Cause and fix

No file says which of those builds wrote it. Peer protocol 7 refuses all their processes. For their directories the only evidence is the leader's state hash in every 20th entry. An entry of format 3 that
replays to another hash now halts the node with that explanation, if the entry ran without a rules jar. A five-node world of f72f5d5 with two avatars was refused by all five nodes.

## What remains

With a rules jar the same difference can come from rules that are not deterministic, and such a world of 9569719 must still open. That is impossible if the replica matched its leader, or started empty,
and has called no rules since, so the node halts then too. After a call of the rules, or at the first hash after a checkpoint, no fix is possible: the leader's rules may have returned any state, so every
hash is one that 9569719 could have written. That case is logged as a divergence. A shard with no hashed entry
after its checkpoint is not checked. The refusal comes after `node.json` has been migrated, so the earlier build needs a backup to open the world again.

## Test and cost

`StateHashTest.refusesFormat3EntryThatReplaysToAnotherState`, its variant with a rules jar, and two cases that must still open.
`refusesFormat3InventoryDifferenceAfterCallOfRules` is an expected failure. No cost for a world that replays correctly.
