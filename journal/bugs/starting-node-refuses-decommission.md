# A starting node refused a decommission for a false reason

**Found by** the operations tester, a model. A node that had just started answered `POST /api/decommission` with 409 and `failureDomainCount=0`, although five other nodes were up.

**Cause.** The count includes only nodes that have advertised themselves, and the node had received no gossip yet. A resumed decommission had the same text in `blockedReason`.

**Fix.** A shortage gives 503, and no `blockedReason`, while the node hears no peer, or in the first 10 s of its contact while a listed node has not advertised itself.

**Test.** `NodeRemovalTest.startingNodeReportsNoShortageOfFailureDomains`. On real processes, the answers of a starting sixth node were 409 and then 200 before, and are 503 and then 200 now.

**Cost.** A true shortage can give 503 for those 10 s. `throng decommission` waits for a node that is cut off, instead of reporting a shortage.
