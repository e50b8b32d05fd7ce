# A power cut emptied a local cluster's manifest

## How it showed

The power tester, a model, cut the power of a file system on a loop device just after `cluster up`. `cluster.json` was empty, and the
world could not be resumed.

## Cause

The file was renamed into place without an fsync of it or of its directory.

## Fix

It is written with `DurableFiles`.

## Test

`ArchitectureTest.onlyClassesThatSyncRenameFiles`, and the tester's script.
