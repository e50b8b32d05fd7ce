# A founder that 0.2.0 decommissioned is listed as unreachable

Found by the operations tester, a model. After the upgrade, `/api/cluster` lists such a founder in `unreachableNodes`.

Release 0.2.0 kept removals in memory, and an upgrade stops every node. The remaining disks are then the same as if the founder had been lost and its replicas rebuilt, and a lost node must be listed.
No rule can give both answers, so it is not fixed. The procedure for a lost node removes it: start an empty node with its `node-id`, and decommission that.

**Test.** `NodeRemovalTest.removalOfFounderThatNoNodeHasStoredSurvivesRestartOfAllNodes`, an expected failure. Its simulated nodes store no removals, as in 0.2.0.
