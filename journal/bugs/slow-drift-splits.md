# Repartitioning moved over 5% of a slowly drifting crowd

**Found by** a model, in virtual time: 200 avatars on five nodes of capacity 50, with a period of 200 s. Seeds 1 to 18 missed P7 eight times, with up to 14.5%.

**Cause.** Each late split that was traced came when the pin of a route timed out after 45 s of high load, although the node had carried a greater peak before or nearly so. The timeout is meant for a crowd that has stopped,
but a slow drift's peak lasts longer. An earlier change from 20 s to 45 s had only moved the limit. The detector of drifts also missed crowds below about 0.5 m/s.

**Fix.** A second sample of movement, over 10 s, detects slow drifts. The timeouts for high load do not run on a settled route while the crowd drifts. Seeds 1 to 24 then moved at most 3%.

**Tests.** `PlacementTest.slowlyOscillatingCrowdSettlesInNearlyFullCluster`, and `overloadedNodeSplitsAfterDriftStops` for the timeout's purpose.

**Cost.** More avatars wait outside their owner's area for room: the mean of the last period was up to 15 of 200 in 24 seeds, against up to 4 in 9 seeds before.

## Still open

- A node with stalls of 4 to 20 ms keeps a drifting crowd. Emptying it would move far more than 5% of the crowd, which `SlowNodeTest.cpuStealMovesNoOscillatingCrowdUntilItStops` forbids. No change was tried. The expected failure is `PlacementKnownIssuesTest.driftingCrowdLeavesNodeWithCpuSteal`.
- A crowd that stands for 120 s at each end of its route has 7.5% moved in a minute (`oscillatingCrowdThatStandsOnNearlyFullNodeSettles`, seed 4). With stops of 40 s, seeds 1 to 4 moved at most 1.5%.
- The [second hops](../placement-ablation.md#second-hops-not-solved) of a burst are unchanged.
