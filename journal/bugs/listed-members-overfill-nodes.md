# Offline members were admitted without room for them

**Found by** the history tester, a model, on real processes; the last row by a model that read the code. All are gaps in the admission of
[a growing party](growing-party-exceeds-capacity.md). The tests are in `PartyAdmissionTest`.

| Symptom | Cause | Fix | Test |
| --- | --- | --- | --- |
| A restart of all nodes admitted every waiting party: 332 avatars of 250 | A home shard had a leader before the regions, so the nodes advertised no avatars | Admission without a login waits until every shard has had its leader for 1 s. Until then a login also counts the avatars that the regions last advertised | `restartOfFullClusterAdmitsNoListedMembers` |
| Four home shards each admitted a party: 277 of 250 | Each may admit one group beyond its share | Near the limit a shard advertises such a group first, and the lowest shard wins a conflict | `homeShardsDoNotGrantSameFreeCapacity` |
| A party of 24 stayed on four owners | Its new members needed only the cluster's quota, and every node held another party of 32 | A large party grows without a login only if a node has room for all of it. Otherwise its logins need a reservation | `refusesFriendsWhosePartyFitsOnNoNode` |
| 35 offline members of an in-world group became stragglers when an invited avatar joined | Only parties stored unadmitted members | In-world groups store them too | `joiningOfflineWorldGroupDoesNotOverfillNodes` |

**Cost.** With several home shards, a group near the limit waits 300 ms more, and each shard admits about one such group a second. Nothing is admitted without a login while a shard is
unavailable. A shard's advertisement has one more field.

Absent members of large groups held no room on a node; [that fix](group-cannot-gather-on-full-node.md) came later.
