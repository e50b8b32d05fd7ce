# The documents promised less than the requirements

**Found by** a comparison of the documents with the requirements and the contract, by a model. It listed 24 differences.

**Cause.** A failed run was often answered by a limit on some page, and the README did not show it as a fault.

**Fix.** Each difference was fixed, became a known issue in the README, or kept its place as a limit with its reason.
No test covers the documents; the known issues name their own tests.

| Difference | Outcome |
| --- | --- |
| 1. The full-size job | The README says that it has never passed, and quotes no latency from a failed run |
| 2. Second-tier staleness and latency | The contract's tiers. The checker's gap is a known issue |
| 3, 13, 16, 24. The checker's excuses and unverified faults | Narrowed; the rest is a known issue (`OpenExcusesTest`) |
| 4. Rebuilt copies | Limit: five replicas need five failure domains |
| 5. Rules that diverge or stop replicas | Fixed: the log holds each outcome, and child JVMs run the rules |
| 6. Pins, objects and distant teleports | Limit: a downlink is finite, and a stranger's position is private |
| 7. The checker's tolerances | Known issue. The product's own periods are 750, 400 and 800 ms |
| 8. Second tiers fill under a budget | Known issue |
| 9. Resets by an overloaded gateway | Fixed (K1) |
| 10. The stale timer | 270 ms is a known issue. Marks above a round trip of 210 ms are a limit |
| 11. 4,096 unacknowledged inputs | Limit: memory is finite, and the refusal is explicit |
| 12, 14, 23. Recovery, slow links and long paths | Known issues. `LinkKnownIssuesTest` shows a slow link, a lossy link and a delay toward clients, and `SessionKnownIssuesTest` a path that needs two relays |
| 15. Sessions that end | An expired token is a limit. An avatar that expires in a long partition is restored, with a known issue |
| 17. Refusal at 85% | Known issue (`PlacementKnownIssuesTest.refusesNoLoginWhileNodesHaveRoom`). A group is no longer refused for its size while a node has room |
| 18. A refusal covers 1 s | Known issue |
| 19. Stragglers and local moves | Fixed: never refused, and a local move is up to 500 m. The checker's excuse is narrowed to the failed node's area |
| 20, 22. Oscillation and capacity | Known issues |
| 21. An emptied venue | Only the checker's reading of "emptied": 2% of the peak. Nodes that another crowd needs cannot be given back |
