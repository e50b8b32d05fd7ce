# cluster status passed a drained node

## How it showed

The operations tester, a model, drained a node. Its row said `drained`, and the exit status was 0.

## Cause

The exit status used a field that means only that no shard is unavailable.

## Fix

It uses the state that the row shows.

## Test

`ClusterCommandTest.statusFailsForDrainedNode`, and the tester's script.
