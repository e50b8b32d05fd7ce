# Moving avatars between live regions

## Problem

A split moves thousands of avatars that each send 20 inputs a second. None may be lost or delayed by 500 ms, and no tick may overrun.

## Options

The sources are those of the design's survey; the papers were read in abstract only.

| Option | Source | Verdict |
| --- | --- | --- |
| Freeze, copy, restart | Second Life; 1 to 2 s a crossing | Visible, and timers do the job of version numbers |
| Move ownership first and pull state on demand | Rocksteady, Zephyr, Squall | It pays when most data is cold. Every avatar is touched every tick |
| Copy in rounds, then switch | Albatross | Every round would find every avatar dirty |
| Fork the region's log at the cut | Range splits in Raft databases | Free for the split itself, but the child starts on the parent's nodes and must still move. Crossings need a handoff anyway |
| **Ordinary handoffs, paced by credit** | | One mechanism, which is exercised all the time. As in RIFL, the results of recent actions travel with the entity |

A target grants at most 200 seats a tick and a source releases about 300, so 1,500 avatars move in under half a second.

Leadership transfer moves a whole region with no handoff, but only to a replica. It is used for drains, and when a node has several regions and a
replica has room. Its avatars count as repartition moves, since their sessions follow.

## Figures

`simulation/crowd-run scenarios/flash-mob.json 24 1 3000`, with thread CPU time added to the harness: the most that any node computed in 50 ms of
the surge was 14 ms, without stream encoding. The worst 50 ms of the whole run, 35 ms, came with the first split and its cold code. The cut planner now runs
once at start, and it plans on a sample of at most 4,096 points.

## Failures

- **An overloaded node could not shed load.** A grant was valid for 160 ms from the request, and was read in the next tick. With longer ticks every
  grant expired unused. Found by reading the code after a real cluster left logins unanswered; a grant now lasts 550 ms.
- **A node whose four replicas drained with it had no successor.** It now names one, which replication swaps in.
- **A follower never reached its group.** Only the request of a unit's lowest member counted, and that member had no session.
- Expected, but not found: that the regions of two dead ring neighbours would pile up on one node. The election rank rotates with the shard, and
  in a cluster that was 63% full the splits had finished within a second.
