# SIGTERM during the start gave status 143

Found by the operations tester, a model. A gateway that waited for ZooKeeper exited with 143 instead of 0.

## Cause and fix

The shutdown hook was added after the start. It is now added as soon as the options are valid.

## Tests and cost

`ServerStartTest.exitsWithStatus0OnSigterm` signals a process that is reading its credentials. While the JVM boots and parses its arguments, the status is still 143.
