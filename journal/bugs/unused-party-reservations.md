# Unused reservations of large parties refused single logins and delayed answers

It broke GRP-5 and GRP-7, and was a regression against 0.2.0.

**Found by** the placement tester, a model. On five nodes of capacity 50, one member of each of 10 parties of 43 logs in, logs out after 0.5 s, and repeats that
2 s later. Of 50 single logins 21 were refused, with at most 130 of 250 avatars online or absent. Parties were answered after up to 8.7 s, and with 6 parties one after 29 s.

| Cause | Fix |
| --- | --- |
| A group's reservation lasted 3 s, and its part of the `SessionQuota` 1 s, even if the group had left | Its home shard frees both when its last member leaves, with the new message `ReservationRelease`. The expiry covers a lost message |
| Advertisements omit reservations, so the next party saw a node with room, and held the quota while no region granted it | A large group asks a region first. If the quota is not available then, it releases the node, and asks again with the quota. It gives up the quota if no node has room |
| A search timed out only if no node advertised room | A node refuses a fallback for which it has no room, if the request or one of its reservations is a large group's. The search tries the next node at once, and times out if all have refused |
| For 1 s an admitted party counted twice: as absent members and as a reservation of the quota | A login that has waited 2 s counts a large group once |

**Failed attempts.**

- A release as a request with a count of 0 was rejected by reading: the party's next search could take its grant as its own.
- At first a party kept its node while it waited for the quota. Two parties of 50 inside and three waiting then filled every node, and up to 15 of 50 single logins were refused.
- At first only large groups were refused by a full fallback node. A single login then tried one random node every 300 ms, and was answered after more than 5 s.

**Tests.** In `PartyAdmissionTest`: `unusedReservationsOfLargePartiesRefuseNoSingleLogin`, `unusedReservationsOfLargePartiesDelayNoAnswerBeyondFiveSeconds`,
`partyThatHasLeftHoldsNoNode` and `visitsOfPartiesOfSeveralHomeShardsRefuseNoSingleLoginAndDelayNoAnswer`.

**Cost.** One message of peer protocol 8. A large group that has to wait for the quota can lose its node to another one. A login is now refused after 4 s if the reservations
of large groups fill every node that could take it, where it used to wait without a bound. From a `--node-capacity` of 200 no group is large, and only the release applies.
