# The console showed no node down after a power cut

Found by the web tester, a model. An added node that had not returned after a power cut was in neither the console nor `unreachableNodes`.

## Cause and fix

The list of nodes came from the founders, ZooKeeper's ephemeral entries and live gossip. Nodes now store it in `peers.json`, and every server also lists the stopped nodes of its directory.

## Tests and cost

`PeerStoreTest`; `DecommissionTest` shows on real processes that a restarted node loads the file. A full restart no longer clears a lost node from the list; only a decommission of its identifier does.
