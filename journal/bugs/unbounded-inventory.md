# Grants could enlarge one inventory beyond the message limits

**Found by** a fixer, a model, while looking for the mistake of [the oversized handoff](pending-calls-exceed-entry-limit.md) elsewhere.

**Symptom.** The counts are calculated for random item identifiers, which take up to 8 bytes each. No real cluster was filled beyond the new limit.

| Items of one avatar | Limit | Effect |
| --- | --- | --- |
| About 350,000, in a handoff with pending custom actions that saw two inventories | Log entry, 8 MiB | Each leader of the target halts |
| About 520,000 | Gateway message, 4 MiB | The client rejects `Attached`, so the avatar cannot log in |
| About 1,050,000, in any handoff, login, logout or home split | Log entry, 8 MiB | Each leader of the target halts |

**Cause.** The item's home shard acknowledged a grant without knowing the inventory, so it had to fit. An avatar travels as one message.

**Fix.** From world format 5 on, the home shard stores the grant as pending and offers it to the avatar. The avatar's owner accepts it below 65,536 items, and
the admin API answers only after the home shard has committed that outcome. A full inventory is 512 KiB, an eighth of the smallest limit.

A refused item can be granted later, to any avatar. Its row counts the refusals, and a request takes effect only with the current count, so a delayed copy cannot
grant an item after its refusal. Grants of earlier formats were acknowledged, and still always fit.

**Rejected.** Returning an acknowledged grant would revoke it. Sending an avatar in parts would not help the login, since the released client protocol has the inventory in one message.
A query before the grant would let concurrent grants exceed the limit.

**The same mistake elsewhere.** Reading found no other unlimited part of an avatar. Trades, invitations, results, ended sessions, pending rules calls and custom state have maximums, and roster changes and chat notices expire.
Pickups and gifts stop at 256 items, and returned offers exceed a limit by 96 at most. Ground objects are [unlimited in a region](object-transfer-elections.md), but travel singly.
The messages that a home shard parks for an avatar grow only while the report of its handoff is delayed.

**Tests.** `ItemGrantTest` fills an inventory through five simulated nodes, logs in with it, and restarts each node during grants. `LargeInventoryTest` covers concurrent grants, delayed copies and
a grant that spans the upgrade. `RandomInterleavingTest` sends the new grants through home splits.
Five real nodes accepted 65,528 of 65,600 concurrent grants and refused 72. After a kill of all five, the avatar logged in with every accepted item, and a refused item was granted after a drop.

**Cost.** The promise that grants always fit now ends at 65,536 items. A grant takes two or three more commits, and gets a 503 while the avatar's shards are unavailable. A refused item keeps a row.

**Still open.** An avatar that an earlier release has filled beyond the table's counts is unchanged, since its grants were acknowledged (the two expected failures of `LargeInventoryTest`).
