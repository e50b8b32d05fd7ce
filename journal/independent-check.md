# The independent check

## Problem

The product's checker, bots and client were written with the servers, and share their authors' assumptions and their decoders. A wrong
assumption would pass in all of them. `audit/` was written by a separate model that read the contract, `docs/`, the published test vectors
and `--help`, and none of the source. [audit/README.md](../audit/README.md) lists each promise and its rule.

## Design

| Choice | Alternative | Why |
| --- | --- | --- |
| Record wire bytes, and decode them again to check | Record what the client concluded | A rule can be corrected and the same record judged again, which happened for most rules below. It costs about 1 MB/s for 150 avatars |
| All clients in one process | Several processes | One clock, so staleness and latency need no alignment. The limit is about 150 avatars per core |
| Judge every update, in two passes | Sample | 17 million updates take about 20 s. The first version took 112 s: versions built by object spread had slow V8 shapes |
| Recompute final inventories from action results | Count items | Counting misses a rejected trade that took effect, or an accepted one that did not |
| Pick up every unheld item at the end | Trust the view | It proves that ground objects still exist, and it exposed the pickup bug without faults |

## Runs

Twenty-one runs finished, with 5 to 7 nodes, TLS, and 60 to 250 avatars. The nodes and the audit shared three CPUs of a busy 32-core AMD
EPYC virtual machine. Seeds 2, 9 and 12 were aborted by the audit's own starvation, an outdated view format and an invalid option. Seed 15
filled the cluster, and seed 17 used `record` against `throng cluster up`. The last five ran on the latest commit at their start:

```sh
THRONG_NODE_JAVA_OPTIONS=-XX:TieredStopAtLevel=1 node audit/dist/audit.cjs local DIRECTORY --throng ./throng --seed SEED OPTIONS
```

| Seed | Commit | Options | Safety violations | Longest input delay | Longest recovery | Worst-window p99 |
| --- | --- | --- | --- | --- | --- | --- |
| 20 (void) | 317e9cd | `--avatars 140 --plan kill+wipe,all` | 0 | 1,104 ms | 605 ms | 580 ms |
| 21 | 2cc17d7 | `--avatars 100 --plan 4` | 0 | 557 ms | 920 ms | 334 ms |
| 22 | 5d7e1f2 | `--avatars 100 --plan rollback+wipe,all,pause+kill` | 0 | 761 ms | 641 ms | 363 ms |
| 23 | 8e65e4a | `--avatars 70 --nodes 6 --plan pause+pause,partition,partitionOneWay+pause,clockSkew,partition+pause` | 0, after a rule was corrected | 178 ms | 382 ms | 120 ms |
| 24 | ef888a5 | `--avatars 80 --nodes 6 --plan wipe+rollback,all` | 0 | 881 ms | 487 ms | 646 ms |

Together they compared 54 million updates, recomputed 993,000 inputs and audited 4,856 items, through 5,440 handoffs and 44 node failures.

None of the five passed: each missed the latency goal, and the four that restarted nodes also missed P5's 500 ms and overran ticks. The late
inputs that were examined came while a JVM was starting on the same three CPUs. That suggests starvation, but these runs cannot prove the
deadlines either way. Two runs with 60 avatars and no restarts, seeds 16 and 17, passed every rule; seed 16 had a longest recovery of 378 ms
and a worst-window p99 of 92 ms.

## Findings in the product

| Seed | Finding | Outcome |
| --- | --- | --- |
| 3, 4, 5 | A pickup of an existing object in reach, even in the actor's own region, was `NOT_FOUND` when it was resent just after a migration or a restart | Fixed; not seen since |
| 1 | The documented staleness timer let its clock offset creep by 1/64, so after 10 s without reading it showed versions 300 ms old unmarked | Already being fixed; none with the new timer |
| 1, 3, 4 | Crowd summaries were 1.3 s apart after a migration | Already being fixed |
| 6, 8, 18, 20, 24 | A crowd summary lacked a party of 48 that was in handoff | A region reported only its latest frame's departures, so a handoff of more than a tick was in no answer. It now reports 2 s of them, which count until the target reports their frame. Reproduced in `ViewTiersTest`; the audit has not been repeated |
| 8, 18 | A group stood together for 8 s with two owners, because its lowest member in a region was disconnected | Fixed. Each view now asks for every member, since a disconnected one has no view |
| 14 | After 34 s away, a resume kept a picked-up object, marked stale, for 20 s instead of resetting | Fixed; not seen since, but it was rare |
| 22 | After two nodes failed, a new roster reached one member 6 s after the join, so the new member was missing from its view for 155 ms | Seen once, and unexplained. In 60 seeds of `RosterDeliveryTest` (two wiped nodes, teleporting members) no member was more than 100 ms behind the first |
| 6 | Healing a 25 s partition stalled every region for 700 to 980 ms | Not reproduced on six quiet CPUs, in seed 16, or in 10 simulated runs with a 25 s partition and pause (the longest input delay at healing was 104 ms; `HealingTest` keeps one). Reading found no path by which a returning node stops a healthy leader. The nodes shared three CPUs and one disk, which the simulator does not model. That is the likely cause, but unproven |

## Findings in the documents

The client logged in and decoded every frame on its first run. `docs/protocol.md` lacked the starter items, the escrow of offered items, what
most statuses mean, the inventory limit, and close code 4003 after a logout during a switch. It was wrong that an avatar earns 21 inputs a
second: it earns distance (measured: 21 a second at 125 cm, 42 at 60 cm, over 90 at 10 cm). It said that a group teleport moves the members
standing with the actor, but standing together is measured from the lowest-id online member.

## The audit's own mistakes

- Its first client failed over after a fixed 50 ms and opened TLS connections without limit. On three shared CPUs that starved its own thread for
  minutes (seed 2). It now has the documented adaptive timeouts and at most four handshakes per address.
- It skipped any input delay that overlapped a stall of its own process, which hid a whole failover (seed 17). It now deducts only the stall.
- These reports were wrong, and each rule now states the promise exactly: a pickup of an object that a teleport had left far behind; a neighbour
  missing for 200 ms after a teleport; a second-tier avatar that had left the 100 m range; two owners that were one region's old and new leader; a
  member left behind by an actor 44 m from the lowest-id member; an expired avatar missing from views; a mark set while the timer had already
  expired; inputs behind the backlog of a 58 s absence; and a push from 15 m
  further away than any version showed, in the middle of a backlog (seed 23).
