# Fault testing of replication

## Problem

The Raft implementation and its restart rule are ours, so only our own tests stand behind them. `FaultCampaignTest` runs
the real protocol and disk formats under seeded faults. Each seed replays only at the commit where it was found.

## Bugs found

| Found by | Symptom | Cause | Fix |
| --- | --- | --- | --- |
| Seed 15960, the only failure in 20,000 | **A committed entry was lost** with two failed nodes | The leader was isolated. A rolled-back candidate could not reach the last holder, so "every responder" meant itself and two lagging replicas | Each voter serves the grace period itself, and objects if it has heard of a newer log (`RecoveryWitness`) |
| Seeds 369, 1105, 1181, 1713, 2919 | No leader 10 s after healing | Each split vote restarted the 5 s grace period | The period runs from the last contact with a leader |
| Seeds 556, 1042, 1673 | The same | With round trips above the rank delay, equal backoffs made candidates collide in every term, and a recovery must be unanimous | A random backoff, and yielding to another's pre-vote once per term |
| `FailoverTest`, deaf leader | 863 ms | The 1 s allowance for creating replicas outlasted the first commit | It ends there: 275 ms |
| `FailoverTest`, lagging follower | 341 ms | A wrong guess: replicas that denied a stale candidate campaigned at once, all together | They keep their ranks: 176 ms. With a tie-break between pre-votes, the jitter case fell from 517 to 264 ms |
| `FailoverTest`, draining | 193 ms | The deposed leader campaigned against its own transfer | A voter denies pre-votes for 100 ms after granting a vote: 54 ms |
| Review, then a test | A voter with a hung disk was never replaced | It still answered heartbeats | Replacement depends on progress, not on responses |
| Review | A copy of a running node's directory could fail every start | Its checkpoint was older than its oldest segment | Entry records name the previous term; the replica is rebuilt |

The first row is a counterexample to the restart rule as designed: asking every responder is not enough when the failed
node is the one that asks. A first run of 10,000 seeds had passed without showing it.

After that fix, seeds 0 to 1,499 and 10,000 to 17,999 passed. The latter applied 46 million entries over all replicas,
with 160,000 ordinary and 69,000 recovery elections, 109,000 installed snapshots and 21,500 promotions.

## Planted bugs

Each was compiled alone, outside the repository, and run on seeds 0 to 299.

| Bug | Failing seeds |
| --- | --- |
| Commit on two copies | 300 |
| Acknowledge before the fsync | 298 |
| Vote without comparing logs | 173 |
| Count a restarted replica at once | 34 |
| Recover by a plain majority | 25 |
| Skip the grace period | 9 |
| Keep a follower's match index across its restart | 5 |
| Delete a segment before its checkpoint is durable | 1 |
| Vote twice in a term | 0; 4 of 1,200 |
| Let replicas that never counted form a quorum | 0; `RestartRuleTest` catches it |
| The witness ignores newer logs | 0; `RestartRuleTest` catches it |

Uniformly random faults were too weak. At first they caught "count at once" and "skip the grace period" on no seed, and
"plain majority" on one. The campaign now also commits on exactly three voters, and then fails two of those.

## Failover times

Simulated time from the fault until another node has committed as leader, over 200 seeds, with round trips of 0.2 to 1 ms and fsyncs of 0.2 to 2 ms.

| Fault | p50 | Maximum |
| --- | --- | --- |
| Leader killed | 132 ms | 155 ms |
| Leader and a follower killed | 137 ms | 175 ms |
| The same, with round trips up to 30 ms and fsyncs up to 15 ms | 216 ms | 267 ms |
| Leader killed while one follower lacks its last entry | 156 ms | 176 ms |
| Leader's world thread hangs | 247 ms | 270 ms |
| Leader stops receiving | 252 ms | 273 ms |
| Leadership transfer | 4 ms | 6 ms |

```
mvn -pl replication -am test -Dtest=FailoverTest -Dsurefire.failIfNoSpecifiedTests=false
mvn -pl replication -am test -Dtest=FaultCampaignTest -Dsurefire.failIfNoSpecifiedTests=false -DfirstSeed=0 -DseedCount=10000
```

The second command runs 5 to 9 hosts per seed through process, network and disk faults and membership changes. It checks each applied entry against the other replicas and against the bytes
fsynced in three domains, and requires progress after healing. The default is 60 seeds.
