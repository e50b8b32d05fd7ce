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

## The exact rules in 0.4.0

A home shard owns the offline avatars, [groups](../docs/home-shards.md#group-streams) and granted items of a range of identifiers, and knows the regions of its online avatars. A range is
the identifiers whose hash is `index` modulo `modulus`. A new cluster has one home shard per four founders beyond eight, from 1 to 64. No node then holds more than two of their replicas.

A quiet home shard commits within 10 ms of a request. One that averages over an entry a tick commits twice a tick, in the [background window](../docs/architecture.md#a-nodes-tick). Login requests yield to the tick and to all other messages. A shard queues 65,536 logins, and counts further requests as `loginRequestsDropped`; gateways repeat them.

A home shard's leader moves only if its node drains, is avoided, or also leads another home shard or a crowd that many gateways subscribe to.

### When a shard splits

A split doubles the modulus and gives one half to a new shard, on nodes with few home replicas. Shards never merge.

| Reason | Condition |
| --- | --- |
| The cluster has grown | `modulus` is below the count for a new cluster of the available nodes |
| The accounts have grown | The shard stores more than `home-split-bytes` (16 MiB), and twice its `modulus` is at most the number of available nodes |

`throng cluster status` prints a line for each home shard. In `/api/status` and `/api/cluster`, each has
`storage: {index, modulus, avatarCount, byteCount, splitting}`. The counters are `homeSplits` and `homeRedirects`.

### The protocol

An identifier has at most one owner. The messages from one shard and its descendants about one identifier arrive exactly once and in order.
Every step is replicated state, so any leader continues a split.

1. **Define.** The parent commits the child's members, and waits until the child is in service. If a member fails first, it defines another
   candidate. An unused candidate remains as an idle shard with `modulus` 0. A candidate prefers the node in its identifier as its leader, until every node has had a failed one.
2. **Copy.** At most once a tick, the parent scans about 256 KiB and sends the child its rows, and up to 1,024 that have changed since, in messages of about 256 KiB. It serves the whole
   range meanwhile. Each step waits until all of the parent's messages are acknowledged, so an unavailable shard can postpone the split.
   If the child is unavailable for 60 s, the parent aborts the copy and defines another candidate.
3. **Fence.** One commit sends the last changes and the range. The parent now ignores requests and commands for that half. Gateways learn of the
   child by gossip and repeat them, as after a change of leader.
4. **Drain.** The child holds back its messages to any shard that has not acknowledged the parent's earlier ones.
5. **Purge.** The parent deletes the moved rows, slice by slice.

Each shard routes its channel messages by its own replicated map of home shards. A parent stops a channel at the first message for a range that it
has given away, and answers with its children and the last message that it applied. The source commits that redirect, which moves its later
messages to the children's channels. Nothing is forwarded.

### Limits

- A starting node reads all its checkpoints into the heap, and a new replica receives its whole snapshot there. By default ZGC keeps unused memory for five minutes.
- A checkpoint rewrites the whole shard, as often as every 12 s under constant load, and its garbage takes a node above 512 MB.
- Splitting a shard of 142 MB on those five nodes kept P1 to P6, but raised the worst window's p99 latency to 258 ms.
- Installing a snapshot holds the world thread for 10 to 19 ms at 28 MB, and 31 to 44 ms at 114 MB.
- A shard that loses its quorum during step 4 delays the child's messages to it until it recovers. If it is a home shard, that applies to all home shards.
- An abandoned child keeps its copied rows. A copy that 0.2.0 started cannot be aborted.
- The spill file shrinks only at a restart, and `du` does not show it. Up to 256 MiB or a quarter of it is unused; `-XX:+DisableExplicitGC` removes that bound.
