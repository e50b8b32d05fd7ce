# Splitting home shards

## Problem

The founders fixed the number of home shards, so the documented deployment had one for ever. Moving rows is easy. The difficulty is order:
`Presence`, `Claim` and `Withdraw` rely on their channel's order, and a message that overtakes a login's handoff is parked until the avatar next moves.
A split changes both the receiver and the sender of such messages. Regions also route within replicated state, so they cannot use gossip.

## Options

| Option | Result |
| --- | --- |
| Many fixed shards from the start | Not built. Five nodes would run 128 Raft groups, and stored worlds would still need a split |
| The parent forwards for ever (7bd5841) | Keeps order, but all channel traffic still passes through the first shard, and the range has no owner during a barrier |
| Forwarding, then a barrier per source | Not built. Each source holds messages while a marker travels a tree that can split again |
| Order-independent group messages | Not built. It needs sequence numbers per member, and every later message would have to be so too |
| Reject and redirect | Chosen |

A channel's outbox is replicated at its source, so a parent need not forward: it stops at the first foreign message. Everything up to its high-water mark was
applied before the fence, and nothing foreign after it ever will be, so the parent keeps no state per source. Moved messages leave tombstones, since renumbering
would let a delayed batch apply one twice.

Activating the child only after the parent's outboxes drain can deadlock on paper, when two parents have messages for each other's moved halves. So the child receives
at once and holds back only what it sends, per target.

At most one shard per node replaces a rebalancer: a cluster that grows splits further, and the children start on the new nodes.

## Results

`docs/home-shards.md` has the figures. Of campaign seeds 1000 to 1159, 156 had splits, 867 in all, with 13,624 redirects. 159 passed.

`RECOVERY` seed 1119 missed P5 with 543 ms, and passes without splits. Its trace shows no home shard involved, and the last split was 9 s earlier. A node
became slow while it led two regions, and handed avatars from one to the other in the fault's first ticks, a case that
[remains open](slow-leader-and-gateway.md#what-remains). Discarding a source's grants when its commits turn slow may close it; that was not tried.

Two results of `HomeGrowthTest` were at first the test's own errors. The grown cluster seemed 9 ms slower, because the crowd sent at another phase of the
tick. Logins took 2.5 s during growth, because they were sent through nodes that had not joined yet.
