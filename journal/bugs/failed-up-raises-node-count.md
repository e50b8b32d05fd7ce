# A failed cluster up made the world refuse its own node count

## How it showed

The backup tester, a model, started a world of five nodes with `--nodes 7` and an invalid jar. `--nodes 5` was then refused, with the
advice to delete the directory.

## Cause

The manifest is written before the start, and the next start trusted its count.

## Fix

A start needs the founders, and every node that has a replica directory. The error no longer advises deleting anything.

## Test

`ClusterCommandTest.failedStartWithMoreNodesLeavesTheNodeCount`, and the tester's script.
