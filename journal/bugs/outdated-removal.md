# An outdated removal hides a lost node

## How it showed

The tester of the operators' fixes, a model, reused a decommissioned node's identifier while node 5 was stopped, and restarted all
nodes but the new one. It was listed as removed, not as unreachable.

## Cause

`peers.json` has a sequence only for removals, so any stored removal outranks a stored peer.

## Fix

A node that sees a stored removal superseded stores the sequence of that advertisement, and gossips it after a restart as it would a
removal. The higher sequence wins. Storing every peer's sequence was rejected by reasoning: `SessionRenewal` reads a sequence above 0
as a sign that the node has run since the restart.

One running node must have seen both the removal and the reuse. Cost: lost nodes with reused identifiers count as recently missing for
15 minutes after a full restart, so three of them delay the expiry of sessions for that long.

## Test

`GossipTest.outdatedRemovalDoesNotHideLostNode` and `PeerStoreTest`. As an expected failure, the first gave no node any record of the
reuse, and so had the inputs of the test in which a stored removal must spread. It now gives one node that record.
