# A gateway in a minority kept its clients

## Symptom

The history tester, a model, cut off two nodes and one dedicated gateway. Every shard still committed, but that gateway's clients had no acknowledgement for the whole partition.

## Cause

Echo replies from any two nodes counted as a connection to the cluster, although a commit needs three failure domains.

## Fix

A gateway counts as connected when it reaches nodes in three failure domains. Its own domain counts, so two failures elsewhere still leave three.

## Test

`InputProgressTest.clientsLeaveAGatewayThatIsCutOffWithTwoNodes` allows 10 unacknowledged inputs, and had 201 without the fix.

## Cost

A dedicated gateway without acknowledgements waits for the third reply instead of the second. One that is cut off with nodes of three domains still counts as connected, since shards can commit there.
