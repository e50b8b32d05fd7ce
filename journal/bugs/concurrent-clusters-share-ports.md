# Local clusters that started together took the same ports

**Found by** the CI, in `ClusterCommandTest.downStopsServersThroughSymbolicLink`.

**Symptom.** `throng node: --peer-port: cannot bind /127.0.0.1:17623: Address already in use`, and the start failed. Two `throng cluster up` or `throng run` commands could do the same.

**Cause.** The launcher chose a random range in which every port could be bound, and its nodes bound them seconds later, after their warm-up. Until then the range looked free to every other launcher.
So did the ports of a stopped node, and those of a server that was added later. The log does not say who held the port; the overlap of two tests' ranges is the explanation that was reproduced.

**Fix.** `LoopbackPorts` allocates aligned blocks of eight ports, and listens on the last port of each, which no server uses, until the process exits. A launcher takes those listeners before it probes any other port.
It also reserves blocks for four more nodes and four more gateways. The server's tests had their own copy of the search, and now use this one.

Releasing the blocks when a cluster closes was rejected: a test that restarts its world would lose them in between.

**Test.** `LoopbackPortsTest.neverAllocatesReservedBlockWhosePortsAreNotBoundYet`, which fails without the listeners. In a network namespace with 320 candidate ports,
two concurrent `cluster up` commands chose overlapping ranges in 4 of 16 trials before the fix, and in none of 16 after it.

**Cost.** One socket for each server, and eight more. After `cluster up` has returned, only the running servers hold their ports.
