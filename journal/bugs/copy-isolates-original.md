# A restored copy isolated the live original

Found by the restore tester, a model. The original had moved, and a copy with its own ensemble ran on its former addresses. At every start the original's nodes isolated themselves, and their log advised emptying their data directories.

## Cause

`RestoreDetector` asked addresses from the definition or an outdated `peers.json`, and its verdict was final. It also stopped the registry, which would have supplied the current addresses.

## Fix

Isolation lasts as long as its evidence. The registry keeps running, and an answer is discarded once its node is known at another address, or answers with the node's own world.
The log line says that the data is intact, and names the source of the evidence.

Counting only restores that share the node's ZooKeeper was rejected for a starting node: old nodes would serve after a restore that replaced all five members of an embedded ensemble.
So a copy on the addresses of two nodes that the original has lost still isolates a node of the original that starts, since a restore looks the same. That costs availability and no data.
Its expected failure is `RestoreDetectorTest.copyOnAddressesOfTwoLostNodesIsolatesNoStartingNode`.

## Tests and cost

`RestoreDetectorTest.discardsAnswerOfAddressThatPeerHasLeft` and `discardsAnswerOfPeerThatRunsOwnWorldAgain`. The moved original is unready until its ZooKeeper is up and the detector's next round, at most 10 s later.
An isolated node reads ZooKeeper once a second.
