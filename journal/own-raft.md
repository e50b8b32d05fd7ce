# Our own Raft instead of MicroRaft

## Problem

The design chose MicroRaft 0.9 with adapters, provided that it could meet the restart rule: a node that returns with an
old or empty disk is caught up, and neither votes nor counts until then.

## Evidence

MicroRaft assumes, as Raft does, that a disk never forgets. Its leader never lowers a follower's match index:
`AppendEntriesFailureResponseHandler.updateNextIndex` refuses to step below it, and the success handler ignores a lower
index. `experiments/microraft-restart/run` restarts one of five nodes without its log, after 10 entries:

```
60 s after the restart: leader applied 1210 entries, restarted follower 0
with two other followers isolated: 0 of 100 entries committed in 5 s
```

Read in the source, not run: `VoteResponseHandler` elects on the first majority, so a responder cannot veto; and four
voters commit on two.

## Options

| Option | Cost |
| --- | --- |
| Depose the leader whenever a follower restarts, which resets the match index | A rolling restart makes an election in every shard for every member |
| Give each restart a new endpoint | Add, promote and remove for every replica at every restart, and a separate mechanism for power cuts |
| Rewrite and withhold messages in the transport | The adapter then decides who is elected and what commits, against private state. Neither this nor the two above was built |
| Write Raft with the rule in it | Election, replication and membership code that is ours to verify |

We took the last. The WAL, batching and the simulator were ours to write in any case. The risk of a new consensus
implementation is met by the fault campaign in `replication-faults.md`.

## Choices within it

- **Heartbeats stay per shard**, in one batch per peer. A node-level failure detector would save a few bytes, but needs
  a second protocol for quiescing and waking shards. With 20 idle shards on five nodes, a test shows exactly one batch
  per peer and 50 ms, under 128 bytes on average.
- **No `votedFor`.** A replica votes only while raising its term. A rolled-back leader thus cannot win its old term again.
- **Nonces are per replica**, not per process. A replica that is removed and added again within one run has forgotten
  its votes, and an old leader's snapshot would otherwise count it at once.
- **Any replica may campaign**, learners too. A learner can hold the longest log while the others already need its vote.
- **The follower reports whether it counts.** The leader then needs no rule for when the follower has made that durable.

## The exact rules in 0.4.0

### Normal path

1. The leader sends an entry to the followers and writes it to its own WAL in parallel. Up to 1 MiB per follower is in flight.
2. Each follower acknowledges after its fsync. The third copy commits the entry; the leader's need not be among them.
3. The next append carries the commit index. Followers apply about every third tick, or from 4 entries on, in the [background window](../docs/architecture.md#a-nodes-tick), or at once if they campaign or are 16 entries behind.

A node sends one batch per peer and poll. Every 50 ms it adds a heartbeat for each follower that has had no append for 20 ms, so idle shards write nothing and share their messages.
A heartbeat exposes a lost append. Its answer does not wait for the disk, so a slow disk causes no election.

### Threads

The world thread proposes, applies, and changes roles, terms and memberships. Between its polls and while a state machine works, the I/O thread `node-io` (`RaftIo`) holds the lock.
It stores and acknowledges a known leader's appends, counts acknowledgements, and sends heartbeats that are 15 ms late (`raftLateHeartbeats`). Any other message waits for the world thread, with all later ones.

The I/O thread stops 150 ms after the world thread's last poll or applied entry, and after 350 ms of one poll. So a stall of 250 ms causes no election, and a hung world thread is replaced within about 300 ms.

### Failover

| Rule | Detail |
| --- | --- |
| A follower starts a pre-vote | After 150 ms without its leader, plus 20 ms per rank. A failed vote doubles the timeout, up to 2.4 s. A node's own stalls do not count |
| Rank | It rotates with the shard, so a dead node's shards scatter. Restarted and draining replicas rank last. So does one with an fsync of 75 ms or more, which also waits half of that latency, up to 500 ms |
| A replica denies a pre-vote | While it has heard its leader within 100 ms |
| A leader resigns | After 200 ms without a quorum, or its own stall of 4 s. Its pre-vote tells the followers to campaign |
| Transfer | The leader refuses proposals for up to 50 ms, lets the last one commit, and tells the target to campaign. A draining node transfers at its next heartbeat, unless its region is still handing avatars off |
| Slow targets | One is chosen only if there is no other, and a slow preferred leader only by a slow node. A node is slow while its disk is, and for 1 s after a replica was over 32 entries behind |

The option `failure-timeout-ms` replaces the 150 ms. The 100 and 200 ms stay one heartbeat below and above it, and the 75 ms half of it. A node's own lateness [extends them](starved-nodes.md#the-exact-rules).

### The restart rule

A disk that looks intact may be an old copy, which has forgotten votes and acknowledgements. So every start of a replica has a new random nonce, and the membership names one nonce per member.

| Standing | Meaning | Votes | Counts toward commit |
| --- | --- | --- | --- |
| Counted | Its log holds a committed membership that names its nonce | Yes | Yes |
| Restarted | It counted in an earlier run | Only in a recovery election | No |
| Empty | It has no replica, or has never counted | Can only deny a recovery election | No |

**Rejoin.** A leader that sees a new nonce forgets that follower's progress, catches it up, and appends a membership with the nonce, which the others commit.

**Recovery election.** If no quorum of counted voters responds, as after a power cut, restarted replicas vote from disk. A plain majority would let one rolled-back and two lagging
replicas lose a committed entry, so the candidate needs the vote of every responder, and one of these:

- All five respond from disks that have counted. After a power cut this takes one ordinary election.
- A quorum of such replicas has each been without a leader for the grace period of 5 s, and none has had a pre-vote from a replica with a newer log. If such a replica can send but not receive, the shard waits for it to heal or fall silent.

The winner's first entry names its voters' nonces, and they count as soon as they store it.

**Two processes with one node identifier.** Only the nonce in the candidate's membership counts, and a replica that stores a membership with another nonce for its node draws a new one.
A superseded process therefore counts as one rolled-back node. A disk that is [known to be a copy](../docs/runbook.md#a-copied-data-directory) never counts toward the quorum after the grace period.

**New shards.** A `ShardDefinition` names five boot nonces, so replaying it after a restart creates nothing. Only a founder whose directory recorded that nonce creates its missing initial replicas, as restarted ones,
and it sends nothing until `node.json` records that all are fsynced. The world uses a new shard once all five replicas have been healthy, since a missing one counts as wiped.

### Membership changes

A voter is healthy if it counts, responds, lags by at most 16 entries, and has not gone 2 s without storing something that it lacks. Only one voter per failure domain is listed as healthy.
Each batch names its sender's domain, so `failure-domain` may change at a restart. A shard in fewer than three domains serves nothing, but still changes its membership.

A voter, the leader included, is replaced after 20 s of silence or without storing, and at once if it shares a domain or is being decommissioned. The leader chooses a live node in a free domain that
[zones](../docs/zones.md#placement) allow, preferably one with which it shares a shard. Without a candidate, the voter stays. `setPreferredLeader` swaps a node in by the same steps. A healthy home shard, or region of a cluster with zones, also moves a follower to a node with at least two fewer such replicas.

1. Add the node as a learner, and send it a snapshot in parts of 256 KiB, at most one per 4 ms per node. It reports the progress of its write, which may take any time.
2. Promote it once it is counted and caught up. A learner without progress for 5 s, in a used domain or being decommissioned is removed instead.
3. Remove the replaced voter, after a transfer if it leads. It learns that from its next pre-vote, and deletes itself.

There are never four voters. Between steps 2 and 3, six voters commit on four, so the loss of three stops the shard until one returns.

### Limits

| What | Limit | When reached |
| --- | --- | --- |
| Entry | 8 MiB | `propose` throws |
| Applied entries in memory, per replica | 2 MiB; 16 MiB while a follower catches up | The follower gets a snapshot |
| Uncommitted entries, per leader | 32 MiB | It resigns |
| Records that await the disk, per node | 32 MiB | Its followers store nothing more and its leaders resign |
| WAL, per node | About 9 segments, and up to 8 spares | Checkpoints release the oldest |
