# A node that missed a rules jar halted until a file was copied by hand

## How it showed

The audit met it with seed 5303. The rules tester, a model, reproduced it with a node that was down for the whole life of one jar.

## Cause

The leader's log has entries that name that jar, and a node archived only the jars that it was started with.

## Fix

The node fetches the jar from another node's admin port, verifies its hash and stores it. Its world thread waits meanwhile, for at most
two minutes, and the node then halts with the file's name. Sending a snapshot instead was rejected by reasoning: the leader's snapshot
can precede those entries too.

## Test

`RulesArchiveTest.missingJarIsFetchedVerifiedAndStored`. The tester's script passes on real nodes.
