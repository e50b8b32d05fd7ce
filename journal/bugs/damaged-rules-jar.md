# A bad read of one node's rules jar changed results

## How it showed

The power tester, a model, flipped one bit in the leader's archived jar, or failed one read of it. Three rejected actions took effect
after a failover. With an earlier jar, three acknowledged actions were undone.

## Cause

Classes were read from the disk at their first use, nothing verified them, and the resulting `NoClassDefFoundError` counted as a
rejection.

## Fix

A jar is read whole, checked against the hash in its name, and defined from memory. A damaged one is [fetched from another
node](missed-rules-jar.md). The runbook lets an operator overwrite an earlier jar with a corrected one, so a file also passes if
its hash names another jar of the archive. Checking only the entries' CRCs was rejected, since they do not cover file names.

## Test

`RulesArchiveTest.runningRulesDoNotReadTheDisk` and `damagedEarlierJarIsNotRun`, and both of the tester's scripts.
