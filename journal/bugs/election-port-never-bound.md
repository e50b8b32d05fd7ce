# A ZooKeeper member never bound an election port that was briefly in use

**Found by** the operations tester, a model.

**Symptom.** The node stayed ready and logged one line. After two other nodes failed, three members ran without a quorum, so no gateway could start.

**Cause.** ZooKeeper gives up after three attempts and asks for the process to exit. The node only logged such requests, and the member ran on without its listener.

**Fix.** Every exit request stops the member, which then restarts as after any other failure.

**Test.** `EmbeddedZooKeeperTest.memberRestartsAfterExitRequest`.

## The fix restarted a member that worked

**Found by** the admission tester, a model. The member with the highest identifier opens all its election connections, so it needs no listener. While its port stayed in use it
restarted every 4 s, and a bare quorum was down in 46 of 60 samples.

**Fix.** `zookeeper.electionPortBindRetry=0`, which the first fix had rejected as too narrow: the member repeats the bind every second and keeps running. Its start logs the port if it is in use.
Other exit requests still restart the member.

**Test.** `EmbeddedZooKeeperTest.memberKeepsRunningUntilItsElectionPortIsFree`. It replaces a test that waited for the listener to give up.
