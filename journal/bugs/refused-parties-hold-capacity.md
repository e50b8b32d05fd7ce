# Refused large parties made the cluster refuse single logins

**Found by** the groups tester, a model, on real processes. Five parties of 26 were inside a cluster of five nodes of 50, which is 52%. Eight parties of 43 were refused and retried
after 2 s. Meanwhile 22 of 25 single logins were refused after 4 s, and a party's own refusal took up to 6.3 s.

**Cause.** Entries that could not be admitted held capacity.

- The check that large groups can be packed on the nodes (ae1182fd) ran after a region had granted the reservation. The refused party's reservation blocked that node for 3 s.
- A party that waited for a node renewed its part of the home shard's quota for 4 s. Two such parties and a third in the queue left no quota for anyone else. This part is older.

**Fix.** `ReservationSearch` runs the packing check before it takes the quota or a reservation. A large group for which no node advertises room holds no quota. It still asks the
region, since its demand causes the splits that make room, and takes the quota once a node has room or a region grants the request.

A group that is not large lacks a node only if every node is above 70%, where refusals are allowed. It keeps its quota while it waits.

**Test.** `PartyAdmissionTest.partiesThatFitOnNoNodeDoNotDelaySingleLogins`. Its four cases fail without the fix. On real processes, all 30 single logins of the two scripted cases then succeed.

**Cost.** A large group that waits for a node can lose the cluster's last capacity to later logins. Once a node has room, it may need another request and the announcement of 300 ms. No format changed.

**Failed attempt.** Applying the rule to every entry shifted the seeded runs at all capacities. `PartitioningTest.survivorsShareTheExcessOfOverfullCluster` then counted 1,995 of 2,000 avatars
at second 16, with no refusal and 2,000 in the seconds before and after. Its sample omits avatars that are in a handoff.
