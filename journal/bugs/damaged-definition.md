# One damaged bit in `definition.json` stopped every login

Found by the power tester, a model. With a founder's `nodeId` changed from 5 to 7 on one node, that node led the home shard with an empty range, and nothing logged an error.

## Cause and fix

The file had no checksum, and peers compared only `clusterId`, although replicated state depends on the founders. `definition.json` and `node.json` now have a checksum, and the
handshake has a hash of the definition. `node.json` holds that hash too, so a node with a damaged or missing definition takes the same one from ZooKeeper and no other.
A file of version 1 is checked for founders 1 to N, and rewritten.

## Tests and cost

`NodeIdentityTest` flips each bit of a definition; `PeerNetworkTest.refusesPeerWithOtherDefinition`. A node with a damaged definition needs ZooKeeper, and one with a damaged
`node.json` exits with status 2. Damage to a version 1 file that leaves it well formed is found only by the handshake; that node must be emptied.
