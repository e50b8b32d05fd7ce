# The checker could report a right refusal

**Found by** a model that read the code. No run showed it.

**Cause.** `AdmissionCheck` compared only the online avatars with the capacity, although absent members hold some. It also knew only a party's first list, so it reported the refusal of
members that were added in a full cluster.

**Fix.** `PartyRegistry` follows each party's list. At a login's refusal, the absent members of other groups count, unless the peak of online avatars may already include them. Of the refused party
only the offline members count, which is stricter than before. Added members may be refused together until one of them is admitted, or the cluster has been under 70% full with them.

**Test.** `GroupTest` has right and wrong refusals for both rules, from `absentMembersCountAtRefusalOfLogin` on.

**Cost.** A history has no `iat`, so the list of the latest login counts. Added members count as absent until their party is refused, although they may hold no capacity yet.

## Corrections after a review

The groups tester, a model, reviewed the rules. Each correction has a test in `GroupTest` that fails without it.

| Error | Correction | Test |
| --- | --- | --- |
| Refused added members excused the refusal of another login | They do not count as absent for 60 s | `refusedAddedMembersDoNotCountAtRefusalOfOtherLogin` |
| After a token with an older, shorter list, an admitted member counted as added, so its refusal passed | A member is added only if no login has listed it since the party came inside | `rejectsRefusalOfMemberThatOlderTokenOmits` |
| The refusal of a large party that cannot be packed beside the others was reported | It passes if the other large groups are enough, in number and in members, to block every node | `acceptsRefusalOfLargePartyOnlyIfOtherLargePartiesLeaveItNoNode` |

A member that one token removes and a later one lists again counts as a straggler, which is stricter than the server. The bots never change a list.

## The rule for large parties was too wide

The placement tester, a model, found by reading that the last correction let wrong refusals pass on nodes with a capacity below 200.

| Error | Correction | Test |
| --- | --- | --- |
| The rule assumed the worst placement: on five nodes of 50, five parties of 13 excused the refusal of a party of 50 | `GroupPlacement` packs the groups by best fit decreasing, without the servers' code. A complete placement proves the refusal wrong | `rejectsRefusalOfLargePartyThatCanBePackedWithOthers` |
| Groups that were never inside together were added up | Each second of the login is judged alone | `onlyConcurrentLargePartiesExcuseRefusal` |
| The same excuse kept added members unadmitted, which skipped the whole-group rule | Follows from the two above | `addedMembersOfLargePartyAreStragglersIfItCanBePacked` |

## Groups that were not inside excused a refusal

A model found these by reading.

| Error | Correction | Test |
| --- | --- | --- |
| A group counted until 2 s after its logout | It counts for 500 ms, in which the logout reaches its home shard, and for 2 s only during a failure | `largePartyExcusesRefusalOnlyUntilItsHomeShardKnowsOfLogout` |
| A party counted 1 s before its first login, during a member's earlier session without the party, and for 60 s after a refused login | It counts from the start of a login that names it and is not refused, or from a member's join. The groups are packed every 100 ms | `largePartyThatIsAdmittedLaterExcusesNoRefusal` |

Groups of every home shard still count. P6 allows a refusal if other large groups leave no node, and their reservations fill nodes whichever shard has admitted them.
A placement that best fit decreasing misses is not found.
