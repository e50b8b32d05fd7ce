# cluster down through a symbolic link stopped nothing

## How it showed

The backup tester, a model, ran `up` and `down` through different paths to one directory. `down` printed `Stopped 0 nodes.` and exited
with 0.

## Cause

A process was recognised by the text of the path among its arguments.

## Fix

The two paths are compared as files. Resolving the path at `up` alone would miss servers that an earlier release has started.

## Test

`ClusterCommandTest.downStopsServersThroughSymbolicLink`, and the tester's script.
