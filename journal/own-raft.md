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
