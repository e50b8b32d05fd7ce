# A party could not gather on a full node

**Found by** the placement and history testers, both models, on real processes. Half a party logged in on a spawn point, 60 strangers filled that node, and the other half kept
other owners for as long as the run lasted. `withGroup` answered `OK` and left members behind. It also showed at 9569719, after one node's failure in a cluster that was 80% full,
and when five parties of 32 had taken every node before the stragglers of a party of 24.

**Cause.** Members gather on their anchor's node, which granted them reservations only up to its capacity. Nothing made room there.

| Case | Fix | Test in `PartyAdmissionTest` |
| --- | --- | --- |
| Other nodes have room | `OverflowPolicy` counts waiting members as excess. For them it hands off only ungrouped avatars and complete groups, since stragglers would follow a part of their own group. For 1 s, other reservations leave that room free | `partyGetsOneOwnerOnSpawnPointThatFillsAnchorNode` |
| Every node is full | After 1 s, `ReservationLedger` grants a gathering up to 50 avatars above the node's share. The overflow then fills the room that the members have left | `partyGetsOneOwnerWhileEverySurvivorIsFull` |
| Large groups take the node that absent members need | A home shard admits a large group only if all its large groups, with their absent members, can be packed on the nodes | `stragglersOfLargePartyGetOneOwnerAfterOtherLargePartiesHaveEntered`, `GroupPackingTest` |

**Rejected designs.** Moving the anchor does not help if every node is full. Granting at once would exceed the capacity in a cluster with room. A lasting reservation for absent
members would count as demand, and split regions around nobody.

**Cost.** Strangers are handed off to make room, and again once their position's owner has room. A node that cannot make room in 1 s exceeds its capacity until its overflow ends.
A large group can be refused for the absent members of others. No format changed.

**Still open.** Online avatars can form groups that no assignment fits: five of 32 and one of 24 on five nodes of 50. Nobody may be refused or evicted, so either a group stays divided
or a node exceeds its capacity. Now the node does (`partyThatOnlineAvatarsFormOverfillsNoNode`, an expected failure). The same can follow from large groups of different home shards,
since each packs only its own. Only a capacity below 200 has large groups.

Five parties of 30 that gather on one point at once, on five nodes of 50, need 3.75 s in the simulator instead of 2 s (`partiesThatNeedOneNodeEachGatherOnOnePointWithinTwoSeconds`, an expected
failure). The overfull node hands off lone anchors, whose members then wait 1 s again at the next node. Twenty parties of 8 need 1.5 s.
