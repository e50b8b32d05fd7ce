# A restart without ZooKeeper needed particular founders

Found by the operations tester, a model. With node 3 as the only remaining founder, none of five restarted nodes became ready.

## Cause and fix

A node knew only the founders, gossiped only with its overlay, and suspected nobody while it heard nobody, so it never tried node 3. Nodes now start with the addresses in `peers.json`.
An overlay can still consist of stopped nodes, so an isolated node probes the others in turn, and exchanges heartbeats with any that it hears. Both can then suspect their silent peers.

## Tests and cost

`GossipTest.restartedNodesFindEachOtherThoughNoneIsInAnothersOverlay`. An isolated node sends ten more heartbeats a second.
