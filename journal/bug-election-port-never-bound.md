# A ZooKeeper member never bound an election port that was briefly in use

**Found by** the operations tester, a model.

**Symptom.** The node stayed ready and logged one line. After two other nodes failed, three members ran without a quorum, so no gateway could start.

**Cause.** ZooKeeper gives up after three attempts and asks for the process to exit. The node only logged such requests, and the member ran on without its listener.

**Fix.** Every exit request stops the member, which then restarts as after any other failure.

**Rejected.** `zookeeper.electionPortBindRetry=0` would cover this request alone.

**Test.** `EmbeddedZooKeeperTest.memberBindsElectionPortThatWasInUseAtItsStart`, which failed without the fix.
