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

## Second check

Another model, which wrote neither the product nor the audit, ran the tightened rules and reviewed the changed tests. It read the product's
source for that review; its two corrections to the audit follow from the records and the documents.

### Runs

The nodes and the audit had 12 CPUs, with TLS, default JVM options, 7 nodes and 150 avatars unless the options say otherwise. Builds and other
test clusters shared two to four of those CPUs during parts of seeds 901 to 903 and 906, and rechecks one or two during the others.

| Seed | Commit | Options | Verdict | Longest input delay | Longest recovery | Worst-window p99 |
| --- | --- | --- | --- | --- | --- | --- |
| 901 | 6f3b5ce | `--plan kill+wipe,pause,partition` | pass | 147 ms | 303 ms | 92 ms |
| 902 | 6f3b5ce | `--plan rollback+wipe,all,pause+kill` | pass; the last fault fell in the outage's 20 s without deadlines | 117 ms | 312 ms | 89 ms |
| 903 | 6f3b5ce | `--plan partitionOneWay+pause,clockSkew,restart,kill+kill` | **fail**: the latency goal, and 55 wrong reports | 157 ms | 491 ms | 113 ms |
| 904 | 6f3b5ce | `--plan 4` | pass | 126 ms | 433 ms | 90 ms |
| 905 | 6f3b5ce | `--node-capacity 25` | did not start: the least capacity is 50 | | | |
| 906 | 6f3b5ce | `--seconds 170 --plan wipe+wipe,partitionOneWay,rollback,partition+kill` | fail: one wrong report; passes when the same record is checked again | 142 ms | 369 ms | 83 ms |
| 907 | 845aef0 | `--nodes 5 --plan kill+pause,rollback+rollback` | pass | 113 ms | 333 ms | 83 ms |
| 908 | 845aef0 | `--nodes 6 --node-capacity 50 --avatars 190 --plan pause+pause,partition+partition` | **fail**: 336 `needless-refusal` | 123 ms | 486 ms | 99 ms |

No run had a safety violation. Seed 903's worst window starts 1 s before two nodes were killed and restarted. CPU steal in it was under 1% and
does not explain the miss. Two starting JVMs and an unrelated simulation left as little as 11% of the CPUs idle, which may; that is unproven.

In seed 908 the party of 48 never got in, and 336 of 960 refused logins came while the cluster was under the documented 70% full; the first
reports give a load of 153 of 300. The cause, as the maintainers report it: a login may fill at most 95% of a node, and 48 exceeds 95% of a capacity of 50.

The audit was wrong twice, and each correction has a regression test:

- Seed 903 required a logged-out avatar in 55 views, because its fenced older session was absent and still open. A logout now ends the
  sessions with smaller epochs. The recheck dropped exactly those 55 of 344,382 requirements.
- Seed 906 required a first tier for an avatar whose backlog took it 12 m outward and back between two samples, 250 ms apart. It was promoted
  0.8 s after its return. A miss is now confirmed at every version of both avatars within the same interval.

### A data directory from an earlier build

Twenty-three avatars traded and moved on 5d4c002, and logged in again after `cluster down` and `cluster up` with 6f3b5ce. All 184 items, the
rosters and the positions were equal, unless the log held a group teleport by a member 49 m from another, with the lowest-id member between
them. Then the replay moved that other member by 75 m, and all five nodes reported a divergence: 3b0100a had changed who travels without a new
entry format. With 2e63b23, which keeps the old rule for old entries, the same test gives equal states and no divergence.

After a change of the rules jar, a wiped node caught up without the old jar, since it gets a new snapshot. By reading, two limits remain, both
recorded in [rules-versions.md](rules-versions.md): a node that missed a jar altogether can halt, and entries from before 7e7ac21 get the node's present jar.

### Changed tests

| Change | Judgement |
| --- | --- |
| `GroupCheck.findStandingWith`, 025bca9 | The exemption for an earlier teleport is sound. The one for faults was too wide: any failover excused members that it had not hit. Narrowed by 7307fa0 |
| `ageMs` in `session.test.ts`, 1ef3140 | Too weak: a constant 200 ms was within both ranges. Exact since 7c7179e |
| Over 3,500 moves in the 15,000-avatar split test, 3d75099 | The test moves 5,920 avatars and bounds handoffs per frame, so it does not prove P7's 15,000 in 50 ms ticks. It fails without the limit on seats (1,039 per frame, against 700). It and the drain test passed without the limit on releases, which f24f8e9 now tests |
| Waits that follow the client's timeouts, 989073f | As strict: the limits of 300 ms and 100 ms on input delay are unchanged, and apply for longer |
| `ObservationTable.prefetchSubjects` | Changes no verdict: it only reads, and nothing reads its checksum |

The three corrections were read, not run.

### Promises that the audit does not judge

[audit/README.md](../audit/README.md) lists them. This check added upgrades between builds, added nodes, and the product's client libraries with
their staleness timers. Merges are barely exercised: seeds 901 to 907 had one. Three copies on disk are judged only by what survives two wipes.

## Ten machines with TLS

The maintainers ran two recorders of 150 avatars for 230 s against 1f8084e, on 10 separate machines. The faults were a power loss on two machines,
a 10 s partition of two, two destroyed machines, and then a power loss on all eight.

| Seed | Verdict |
| --- | --- |
| 951 | **fail**: a worst-window p99 of 104 ms against 103 ms, at 17 s and before any fault; and one wrong report of `wrong-position` |
| 952 | pass |

The latency miss stands. The `wrong-position` was the audit's mistake. Avatar 9520131 sent its last input at about 8 s, and left every view after
68,109 ms, at the recomputed position. A new session sent `Login` at 69,495 ms, and the avatar appeared exactly at its `spawn`.
[protocol.md](../docs/protocol.md) promises both the expiry after 60 s and the spawn, but the audit knew only explicit logouts.

`findRespawn` now accepts a jump to a new login's `spawn`, but only 59.5 s or more after both the last applied input and the previous login.
The positions before and after the jump are still recomputed. Tests reject a jump after 59 s, a wrong position before the expiry, an error of 1 cm
at the spawn and a lost push after it. Seed 951 was judged from its trace; its full record was not checked again, so its recorded verdict is unchanged.

Two gaps remain: the audit does not compare the position with `spawn` after an explicit logout, and does not require that an avatar expires.

These changes were reviewed by reading:

| Change | Judgement |
| --- | --- |
| `History.isOnline`, 845aef0 | Sound. It drops only sessions that a greater epoch has fenced, and only once that session has sent `Logout` |
| `TierRules.isRequiredAtEveryVersion`, c1b9ee5 | Sound. It adds samples within the same window, and excuses a miss only if the requirement lapsed at one of them |
| `GroupCheck.isGatheringDue`, 7307fa0 | Stricter for faults on unrelated nodes. Slightly wider in two cases, both within the wording of guarantees.md: for 2 s after a clock skew hits the member or the lowest-id member, and after either starts to use a node that is still faulted. The owner check is unchanged |

## Separate machines again, at 8d2e5c1

Seed 951's record has no safety violation under the corrected rule. Seeds 973 and 974 then ran with the same plan: ten machines, TLS, power loss on two, a partition of two, two destroyed, and power loss on all.
Neither broke a safety rule. Both failed on deadlines:

| Finding | Status |
| --- | --- |
| Worst-window p99 of 108 and 118 ms, against 103; each window is one with a fault or its restart | Open |
| A group member was missing from one view, at 48 s, just after two nodes had restarted | The record was not kept. `GroupViewTest` found one cause of late members: one that was offline or not yet found at a selection waited up to 750 ms for the next. In 36 of 60 seeds a member was absent for over 750 ms; in none of 150 since it enters when found. The audit allows 1.5 s, so this explains its finding only together with a slow roster or search on the restarted nodes |
| Two logins took 6.3 and 8.7 s | Both clients began by alternating between the two partitioned gateways, and got in when the partition healed. The client took `Welcome`, which a partitioned gateway still sends, as an answer. So did the TypeScript client, and `docs/protocol.md` allowed that reading. All three now require `Pong`, as the Java client did |

## Release check, at 6225c93

A model that wrote neither the product nor the audit listed the promises of the contract, the README and `docs/` again, and checked them on the
release commit. No rule, limit or seed was changed, and no run was repeated.

### The audit on ten machines

Ten virtual machines of 4 cores ran one node each, with TLS and `--node-capacity 100`. Two more each ran one recorder of 150 avatars for 260 s, in the same
world. The round trip was 3 ms, so the latency goal is 103 ms.

| At | Fault | Nodes |
| --- | --- | --- |
| 36 s | Power loss, restarted after 10 s | 2, 9 |
| 81 s | Partition from peers and clients for 10 s | 3, 7 |
| 121 s | Machines destroyed; node 5 was a ZooKeeper member | 5, 8 |
| 181 s | Power loss, restarted after 5 s | all eight |

| Seed | Verdict | Worst-window p99 | Longest input delay | Longest recovery | Voice p99 | Updates compared | Items audited | Handoffs |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 4201 | pass | 79 ms | 135 ms | 357 ms | 62 ms | 65.1 million | 1,682 | 8,740 |
| 4202 | pass | 91 ms | 142 ms | 368 ms | 75 ms | 70.5 million | 1,646 | 8,107 |

Neither record has a finding, so the three findings at 8d2e5c1 did not recur. By the nodes' status, all 80 shards had five healthy replicas on the eight
remaining nodes 52 s after the destruction, and all 97 had at the end.

After a power loss, three embedded ZooKeeper members logged `No snapshot found, but there are log entries`. Each then discards its database, as designed,
and its node was registered again within 5 s. Three of the four surviving members had thus lost their database once, and no client saw an effect.

### The simulator campaign

8,192 new seeds passed and none failed, with 101,158,717 handoffs in 197 hours of virtual time. Each of 32 machines of 8 cores ran this in 4 to 12 minutes,
with `FIRST` a multiple of 1,000 from 2,000,000 to 2,031,000:

```sh
./throng simulate --seed FIRST --seeds 256 --workload TELEPORT,SURGE,TELEPORT,CROSSING,TELEPORT,OVERLOAD,TELEPORT,RECOVERY
```

The seeds had 209,233 splits, 61,998 merges and 424,478 elections after a loss of quorum, and the checker judged 31.1 million trades, 30.0 million pushes and
6.5 million items. In the 1,024 `RECOVERY` seeds, recovery p99 had a median of 280 ms and a maximum of 494 ms, which is 6 ms under the promise.

### The one-hour soak

Each seed ran on one virtual machine of 8 cores:

```sh
./throng run scenarios/soak.json --nodes 7 --node-capacity 200 --server-cpus 0-5 --tls --seed SEED
```

**Both runs are void**, because the bots fell behind. Neither broke a safety rule. The first rows give medians for the first, second and last third, without the warm-up.

| | Seed 4100 | Seed 4101 |
| --- | --- | --- |
| Heap after a young collection, MB | 79, 84, 85 | 89, 109, 127 |
| Its minimum per node and 5 minutes, MB | 64, 74, 79 | 62, 74, 77 |
| Largest resident size, MB | 419, 426, 426 | 421, 420, 424 |
| The seven disks in all, MB | 511, 514, 516 | 508, 512, 516 |
| Regions | 9, 9, 8 | 10, 11, 15 |
| Each second's p99, ms | 60, 59, 60 | 65, 66, 79 |
| CPU steal | 0, 0, 0%; at most 12% | 3, 3, 16%; at most 53% |
| Worst-window p99; the bots' worst-window lag | 366 ms; 323 ms | 988 ms; 911 ms |
| Worst recovery p99 of the 12 faults | 327 ms | 1,150 ms |
| Tick overruns | 0 | 35 |
| Missed deadlines | 2 of P7 | 1,237 of P5, 23 of P7 |

Resident memory and disk use level off in both, and heap, regions and p99 in seed 4100. In seed 4101 the heap after a young collection still rises, but that includes uncollected
old objects, and its minima change little after the first third. Its region count stayed at 14 to 16 for the last 20 minutes without falling back. Its p99 in the last third had a median of
61 ms in the seconds with at most 3% of steal.

| Finding | Analysis |
| --- | --- |
| Seed 4100, at 939 and 1,238 s: 2 of 5 nodes still served a venue that had been empty for 120 s; the limit is 1 | **A miss of P7 by the product**, since fixed ([parking.md](parking.md#parking-through-failures)). Steal was at most 1%. The count fell to 1 about 180 and 40 s later. `./throng simulate --scenario benchmarks/venue-after-partition.json --nodes 7 --node-capacity 200` reproduces it with seed 6, one of six tried. There the region around the venue had changed its leader, and the parked regions stayed on the former one. A trial that unparks them in that case got the venue to one node, but still after the 120 s, and was not adopted |
| Seed 4100 missed the latency goal around 145, 433 and 733 s | The bots' own lag was 191, 332 and 217 ms then, each time within 15 s of a fault. Seed 4101's bots lagged in the same three seconds, and no later fault did this in seed 4100. The causes were a burst of TLS handshakes and the growth of the bots' heap ([soak-lag.md](soak-lag.md)) |
| Seed 4101: inputs later than 500 ms, two recoveries with a p99 over 500 ms, and tick overruns | All came with a steal of 14 to 53%, so this run cannot judge those deadlines |

### Promises and evidence

[separate-machines.md](separate-machines.md) has the flash mob and the evacuation, the two runs with 15,000 avatars or more. No run broke a safety rule.

| Promise | Held | Missed or not checked |
| --- | --- | --- |
| P1: one owner and value; one avatar for two logins | Every run | |
| P2: nothing acknowledged is lost; items are conserved; copies are rebuilt | The audit, through real power losses and two destroyed machines; the campaign; the soaks; the evacuation | The flash mob's items were not audited |
| P3: order, tiers, summaries, chat and voice | The audit, the campaign and both soaks | Second-tier, summary and voice deadlines in both large runs |
| P4: stale marks | No unmarked stale avatar was reported | 4.0 and 12.7% were marked in the large runs, against 0.1% |
| P5: exactly once; 500 ms in a handoff and in recovery | The audit, the campaign and soak 4100 | Input delays of 4.8 and 5.4 s in the large runs; soak 4101 |
| P6: whole groups and timely answers | The audit, the campaign, both soaks and the evacuation | Four late answers in the flash mob |
| P7: stable partitioning | No overrun in the audit or soak 4100 | Merge-back twice in soak 4100; 101 and 13 overruns in the large runs. The drift limit was not checked |
| P8: 5 ms between neighbours | Every run; at most 1.4 ms in the soaks and large runs | |
| Latency goal | The audit, with 300 avatars | Both soaks and both large runs. The 60,000 field was not run |
| Documented close codes for invalid input; every message decodes | The audit | |
| Bounded growth | Memory and disks in both soaks | The region count of soak 4101 is inconclusive |
| Custom rules, backups, upgrades, the viewer and console, peer authentication | | Not checked |

## Operations, custom rules and access control, at 241d2bd

A model that wrote neither the product nor the earlier audit added what the previous table left unchecked: the [operations](../audit/README.md#faults)
`rolling`, `drain`, `add`, `remove`, `backup`, `rules` and `access`, game rules whose state the checker recomputes, and seven more invalid tokens. No run was repeated.

### Local runs

Six nodes with TLS, the audit's rules and 150 avatars shared 8 CPUs with the audit. Seeds 5303 and 5304 used the audit's load and checker with one-off steps.

| Seed | Commit | Steps | Findings | Worst-window p99 | Longest input delay |
| --- | --- | --- | --- | --- | --- |
| 5301 | a5b90d6 | `access,kill+wipe,rules,drain,backup,kill` | **The latency goal**, from 13 to 23 s. All 604 access decisions were right | 130 ms | 204 ms |
| 5302 | a5b90d6 | `add,rolling,remove,kill+kill,add,drain,wipe` | **An early expiry**, and one wrong report | 90 ms | 166 ms |
| 5303 | a5b90d6 | Node 5 started with another cluster's data directory, then with another jar, then after missing a jar | None. It stayed unready twice, and then halted and named the missing jar, as documented | 84 ms | 156 ms |
| 5304 | 0578065 | The three rolling restarts that replace the certificates, then `add` | **The latency goal**, from 231 s | 273 ms | 402 ms |

None lost or doubled anything, and all 2.3 million recomputed custom states matched. Seed 5301's window contains a `throng credentials` process that had a higher priority than the nodes;
commands now have the nodes' priority. In seed 5304's, a Maven build ran on the same CPUs by mistake. Neither cause is proven.

A last test restored a backup that was 22 s older than the cluster, under five running clients. Every new login had the backup's items and input number. The session that the
backup did not know ended at once. The four others got no version and no error until they expired 60 s later.

### The early expiry

In seed 5302 a disconnected avatar left 64 sampled views 58 s after its last input. Offers showed the same error: 5 of 693 that expired did so after 8.1 to 8.4 s instead of 10,
each after a handoff of the receiver.

An entry carries the time since the region's previous one, up to 2 s, and charges it to every avatar, including those that it installs. The first guess was that any handoff into an
empty region does this. Three tests built on it passed without a fix, because a seat request forces an entry first. But a new leader counts its election as a recent commit, so its first
entry can both end a long idle time and install avatars. Two more tests, which used logins, also passed without a fix, probably because attaching resets the idle time.

The leader now limits an entry to one tick if it delivers messages to an empty region. Replay is unchanged, so the entry format is too. `ExpiryTest` measures 59,066 ms without the change.

The wrong report was a probe that a draining gateway closed with 4008, as protocol.md says it does. The audit now accepts that one code, and only while a node drains. Checked again, the
record loses exactly that report. A second model reviewed this correction against protocol.md.

### Thirty nodes on ten machines

Ten virtual machines of 4 cores each ran three nodes and were one failure domain, with TLS, the audit's rules and `--node-capacity 100`. Two more each ran one recorder of 150 avatars for 280 s.
The least round trip was 2 ms, so the latency goal is 102 ms.

| At | Fault | Machines |
| --- | --- | --- |
| 36 s | Power loss, restarted after 10 s | 2, one with a ZooKeeper member |
| 97 s | Partition from peers and clients for 10 s | 2, one with a ZooKeeper member |
| 137 s | Machines destroyed | 2, one with a ZooKeeper member |
| 207 s | Power loss, restarted after 5 s | all 8 |

Two machines are six nodes, which the documented rules count as an outage without deadlines. Each record was therefore checked twice, as decided before the run: by those rules, and with
`failureDomains`, which keeps the deadlines through the first three faults.

| Seed | Counted | Verdict | Worst-window p99 | Overall p99 | Longest input delay | Longest recovery | Voice p99 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 5391 | nodes | **fail**: the latency goal | 151 ms | 90 ms | 159 ms | | 66 ms |
| 5391 | domains | **fail**: the latency goal | 124 ms | | 176 ms | 391 ms | 66 ms |
| 5392 | nodes | **fail**: the latency goal | 104 ms | 89 ms | 137 ms | | 73 ms |
| 5392 | domains | pass | 98 ms | | 172 ms | 387 ms | 73 ms |

**No rule of P1 to P8 was violated** in 128 million updates, 1.7 million inputs, 19,438 handoffs, 1.5 million custom states and 3,421 items. All 125 shards had replicas in five domains again 47 s after the
destruction, and every node was ready within 25 s of the last restart.

Three embedded ZooKeeper members again found log entries without a snapshot after a power loss; their nodes were registered within 5 s.

Seed 5391's worst seconds were the two before the first fault, with a p99 of 133 and 153 ms. One server's host took 42% of its CPU time in its last sample, from 29 to 34 s, which may be the cause. Seed 5392's
worst window has under 2 s of samples, before the outage begins. Single seconds exceeded 102 ms at other times too: three more in seed 5391 and eight in seed 5392, with at most 130 ms.

### Not checked

The pages in a browser, upgrades between builds, an external ZooKeeper, and whatever needs a large crowd: P7's limits, a full hotspot, the nearest 1,000 and the 60,000 field. Backups, jar changes,
rolling restarts and access control were checked on one machine only, and before the last commits.

## The soak at 241d2bd

Two machines of 8 cores each ran `soak.json --nodes 7 --node-capacity 200 --server-cpus 0-4 --tls`. A first attempt at the whole hour lost its machines, and its records with them, before it ended.
These runs have the same seeds, and only the first 2,400 s, with eight faults. Three figures are the thirds of a run.

| | Seed 5100 | Seed 5101 |
| --- | --- | --- |
| Verdict | fail | fail |
| Safety violations; late releases of a venue | 0; 0 | 0; 0 |
| Mean CPU steal | 0.4% | 11% |
| Median heap after a collection, MB | 74, 93, 95 | 83, 118, 115 |
| Largest resident size, MB | 439, 441, 441 | 440, 442, 448 |
| The seven disks in all, MB | 515, 517, 518 | 513, 518, 517 |
| Median of each second's p99, ms | 61, 60, 60 | 77, 74, 72 |
| Regions: median; maximum | 10, 13, 19; 14, 17, 30 | 11, 22, 20; 16, 31, 38 |
| Worst-window p99; recovery p99, ms | 127; 312 | 282; 851 |

| Open finding | What is known |
| --- | --- |
| Seed 5100, 2,176 to 2,177 s: five crowd summaries broke P3; the three that the report lists had 63 or 64 avatars too many | There was no fault and no steal. In those two seconds splits moved 215 avatars, at the end of a surge. The avatars may have been counted in both regions, which is not confirmed |
| The region count still rose in seed 5100, and both runs have more regions than at 6225c93 | Probably a cost of [parking through failures](parking.md#parking-through-failures): each change of leader holds a region's peak again, for 30 minutes if a crowd is within 1 km, and two of the venues are 500 m apart. Not confirmed |
| Seed 5100, 1,642 s: a p99 of 173 ms in one second | It came 7 s after the end of a power cut on two nodes, without steal. [soak-lag.md](soak-lag.md#what-remains) has a like spike after a partition |
| Seed 5101, 425 to 430 s: the worst window, one tick overrun and the slow recovery | Steal was 20 to 34% |

## Review of the audit's view rules

The 38 missing pins of seed 9 at 2ac8256 were the audit's error: it required pins at any distance. A second reviewer compared the replacement rules with the contract.

| Rule | Verdict |
| --- | --- |
| A pin is required within 500 m | As strict as the contract |
| A stranger may be shown up to 550 m | Too weak. It is now 500 m; the window of 1.5 s covers the lag |
| A missing neighbour whose next version is a teleport | Too weak: any teleport excused it, however short and however much later. It must now end out of range, and have been sent before the leave |
| Any open offer entitles the offerer | Too weak: it hid [that leak](position-leaks.md). `rejected-offer-was-open` is a safety rule |
| Restarted nodes count toward an outage for 10 s | Removed, as in the product's checker |
| An outage ends with its nodes | Too strict: it judged deadlines from 1 s after the first gateway had returned. It now lasts while more than two of its gateways are down |

Each run had `--nodes 5 --gateways 3 --avatars 100`, on five CPUs of a shared machine. Eight processes needed 35 to 45 s to restart there. None had a safety violation.

| Seed | Commit | Plan | Result | With the corrected end of an outage |
| --- | --- | --- | --- | --- |
| 7301 | 182ced1 | `kill:gateway,pause+kill,cutLink:gateway,partition+pause:gateway,wipe,slowNetwork` | pass | no outage |
| 7302 | 182ced1 | `6` | 8 missed deadlines after `all` | 3 late inputs of up to 2.7 s, and a recovery p99 of 2.6 s. The speed limit was draining backlogs of 690 inputs and more; outages had no credit yet |
| 7303 | 7ee8ebb | `all,partition+partitionOneWay:gateway,drain:gateway,rollback,slowCpu:gateway` | 183 missed deadlines after `all` | p99 of 128 ms in the 10 s from 63 s |
| 7304 | 7ee8ebb | `6` | 5 missed deadlines after `all` | p99 of 113 ms in the 10 s from 43 s, as a killed node returned |
| 7305 | 8a901bd | `6`, which drew `all` | | pass |
| 7306 | 8a901bd | `kill+kill:gateway,cutLink,partitionOneWay,slowCpu:gateway,rollback` | | pass |

The two latency misses were not diagnosed.

## After the redesign, at ed311eb6 and c6ac6117

A model that wrote none of the redesign reviewed the changed tests, and recorded clients under faults. No record shows a loss or a wrong answer; the last one below is incomplete.
Two or three clusters shared four CPUs at a machine load of 57 to 140, so **no deadline was judged**. All runs in the table but the upgrade used TLS.

| Run | Faults | Evidence | Safety |
| --- | --- | --- | --- |
| The audit, seed 3801: 6 nodes, embedded gateways, custom rules | `kill+pause,partition+wipe,all,partitionOneWay+kill,cutLink` | 23 million updates, 1,212 items, 26,243 chat deliveries | No violation |
| A copy of the audit, seed 3802: 6 nodes and 3 gateways in 3 zones; more group chat, joins, logouts and expiries; objects that expire after 3 s | Pairs aimed at home leaders, a wiped zone, and a zone's servers isolated | 215,040 chat deliveries; 1,897 of 2,696 drops returned, and 1,118 items at their exact holders; 12 chat gaps, each after an absence | No violation |
| A third recorder on the Java client: 5 nodes, UDP, a file system that loses unsynced writes | Two power cuts of all nodes, one with two wiped disks; one of two nodes | 2,193 items, 517 grants, home splits | No violation |
| 0.3.0 with 90 avatars, killed with 123 unanswered actions | The new build opened it, was killed, and opened it again; half the old sessions expired | 720 items, results, groups and new chat | No violation |
| The third recorder at c6ac6117: 6 nodes, 3 gateways, UDP | Eight faults, with packet loss, a cut link and a drain | 5,149 required chats, 3,118 items | **509 items unread**; no other violation |

In the last run the recorder lagged by up to 8 s, and closed before 173 of 281 final logins of offline grantees were answered. Those 173 hold exactly the 509 items that its checker reports as missing;
the other 108 had all their 642. The harness deletes the disks, so only a repetition can settle it. The cluster was also twice not healed within 60 s in that run.

Fifteen reproductions of earlier bugs in storage, power cuts, backups and group chat pass. A sixteenth gets both of its chats, but nearby chat overtakes group chat, which P3 now allows.

| Loosened test or rule | Outcome |
| --- | --- |
| `ViewTiersTest` accepted a crowd summary of 2 for 50 avatars during a slow handoff, and lost its tick phases and 60 ms of delay | A regression, and probably the cause of undercounts in both audit runs (43 and 47 of 70). The system was fixed and both tests were restored; no audit ran afterwards |
| `LogoutCatchUpTest` lost three of four privacy cases | Restored. They no longer require a member that joins or logs in during the catch-up before a logout to be shown |
| The audit excused a chat gap after any fault, and a gap excuses the missing chats | A fault now explains a gap only with a reset or a logout |
| The audit did not judge an item whose drop was 595 s old, or any missed pickup after 595 s, and required expired objects in views | Each object has its own expiry |
| Two tests of the checker's exemptions show a violation with a stall of 3 s instead of 600 ms | Restored |
| Both checkers accepted `EXPIRED` after an absence of 60 s | Fixed in `throng check`, open in the audit. The four such ends in the audit's runs followed a logout or a later login |

Traces explain the audit's other view findings by the audit itself: it counts an expired avatar as online, and dates a join or leave by the member's version, which an observer's roster can precede by 70 ms.
Its inputs that waited up to 7 s after an absence of 59.6 s advanced at the speed limit.

Not checked: deadlines, overload, area logins and pools, roles, access areas, commands, token keys, browsers, views of over 110 avatars (so few cells and hardly a second tier), UDP with zones, and the simulator's campaign.

The inconclusive run of the history checker was repeated at cebebc92 with the same arguments, on a machine with free CPUs. It had no violation, and the cluster healed after each fault.

## Review of changed tests since e5068432

A model that wrote none of the changes read the modified and deleted tests, the checker, the simulator's invariants and the benchmark scripts. No scenario file changed.

Three rules of the checker were too weak. `GroupTest` has a case for each, which failed before the correction.

| Rule | Correction |
| --- | --- |
| A kicked or banned bot only made P6 `unchecked`, so the run passed and was quotable, and the simulator reported nothing | A violation again. No history shows an operator's command |
| A queued member's group was checked only when its position changed | Also once a second, except during a failure |
| A login that had been queued could be closed as `REFUSED` after it was admitted | An eviction |

| Other change | Verdict |
| --- | --- |
| Polled sockets | Sound, but the arrival is calculated: the kernel's timestamp, an assumed 0.2 ms, and the measured decoding. The bot itself has the frame up to a tick later, and its read backlog no longer counts. A late input still does. Only the simulator has compared both methods, so a quoted latency must name this one |
| Fewer callbacks without a view audit | As strict. Every frame is decrypted and applied, and the recorder already discarded those callbacks. Acknowledgements, results, items and group chat are checked as before |
| Access areas | Weaker only within one version's travel of an area that is closed to the avatar, or of a floor or ceiling |
| Refusals are judged by the gateways' measured capacity | Sound: spare capacity comes from the servers' reports. The checker still subtracts a reserve of up to 25%, and only `GatewayOverloadTest` would notice a capacity that is too low |
| Two owners of a group must differ without interruption | Sound: both clients knew one owner between the samples |
| Starved gateways may slow second tiers and summaries | Sound by P6. Any other P3 finding fails, as does one over 1 s after the starvation |
| `LossyLinkTest` has 4 seeds instead of 39, and is no longer an expected failure | All 39 passed in this review. They take 3 minutes, so the test keeps 4 |
| A feed retention of 10 and 30 s in `BoundedGrowthTest` and `AbusiveClientTest` | Sound: the default exceeds the runs, and their limits are unchanged |
| A snapshot counts as a copy | As strict as P2: it must be fsynced, and cover the entry |
| Session capacities of 32 instead of 40 | As strict: the limit is still 120, and less capacity survives the fault |
| `FormatVersionTest` exempts `UseObject` | Sound, since it needs game rules. No recorded hash covers its replay |
| Deleted tests of restores, `JoinPolicy`, ZooKeeper's epochs and voice hosts | Their mechanisms are deleted. The search over all combinations of restored nodes has no successor, and only `DefinitionConflictTest`'s table covers a rollback of ZooKeeper to the replaced world |

Two findings were open at ed78d34c:

- `AbusiveClientTest` fails, because one input in 160 s misses a tick and takes 92 ms, against a limit of 75. Of seeds 1 to 10, three fail with the abusive clients and three without any.
  Network jitter beyond the margin of `BatchLeads` is the probable cause.
- Four patches in `experiments/planted-bugs` do not apply. `pick-up-object-twice` and `skip-input-deduplication` still did at e5068432.

## UDP, zones and the operator's features, from 7a43578f on

A model that wrote none of the product extended the audit from the documents: UDP with tickets, zones, the feed, online backups, deployments, extras for large views, and
[trials](../audit/README.md#trials) of commands, blocks, access areas, shared objects, cues and the queue. It read the product's source only to explain a finding, and to review tests.
The audit no longer accepts an expiry after an absence, and no longer takes an avatar for online before its restoration.

**No run shows a loss or a wrong answer.** All used TLS, on a virtual machine that other work shared. Runs with deadlines had 60 to 100 avatars, and 8 CPUs for 7 to 9 servers and the audit.

| Seed | Commit | Servers and load | Faults | Steal | Longest input delay; worst recovery p99; worst-window p99, ms |
| --- | --- | --- | --- | --- | --- |
| 4101 | 7a43578f | 6 nodes and 3 gateways in 3 zones; WebSocket | A zone killed, cut off and wiped; two pairs | 3% | 300; 326; 212 |
| 4103 | 7a43578f | The same; UDP without tickets; trials | Five faults of gateways and zones, and a cut link | 2% | 256; 985; 115 |
| 4108 | 05ffcfa1 | 7 nodes; both transports; trials | Seven, with three pairs, a slow CPU and a slow network | 6% | 451; 1,018; 275 |
| 4114 | d19e76a8 | 6 nodes and 3 gateways in 3 zones; both transports; trials | Nine, with a zone cut off and paused, and two pairs | 2% | 305; 364; 156 |
| 4116 | d19e76a8 | 5 nodes on 3 CPUs; both transports | Six, without a restart | 0% | 226; 401; 144 |
| 4117 | f9a03f27 | 5 nodes and 3 gateways; both transports; 1,100 extras | A paused node and gateway, and a killed pair | 8% | 205; 331; 146 |
| 4118 | dcc36bec | 6 nodes and 3 gateways in 3 zones; both transports; all trials | A zone cut off, and two pairs | 1% | 183; 310; 131 |
| 4119 | dcc36bec | 5 nodes on 3 CPUs; both transports | Four, with a pair | 1% | 214; 615; 132 |
| 4120 | dcc36bec | As 4118, on 11 CPUs | A paused pair, a cut link and a paused zone | 1% | 156; 1,065; 85 |

So the 500 ms of an input held in each, and so did the 2 s of a recovery. **Only seed 4120 met the latency goal in every window, and no run passed every rule.** The worst windows of seeds 4101, 4108 and 4114 came while a killed server's JVM started on the same CPUs, and those of 4103 and 4118 as a zone's partition healed.
Seeds 4114 and 4116 also had a second of about 200 ms at the end of a partition, which is the known issue of a returning node. Seeds 4117 and 4119 were not diagnosed, nor were the latter's recovery and its voice p99 of 191 ms.
Seed 4116 missed it only by one second, in which all players teleported to the last objects; its p99 over the whole run was 75 ms. Seeds 4108 and 4114 also exceeded P4's 0.1% of marks, with 0.10 and 0.13%, the latter all in one second.
Seed 4101 overran two ticks. The cue trial reported late cues in seeds 4103 and 4118. In the latter each cue had reached a client at once, and the trial had waited for a failed node's API, which it no longer does.
Seed 4103's recoveries were probably the audit's: its hellos had the wrong version byte, which the manual had left ambiguous, so it failed over by TLS. Those of seeds 4108 and 4120 are the second finding below. With under 100 hit avatars, the p99 is the worst one.

These runs were starved or void, and show only safety:

| Seed | Commit | What it adds | Evidence |
| --- | --- | --- | --- |
| 4102, 4103 again | 7a43578f | An online backup and a deployment during a partition, a wipe and a zone's pause | 140 restored avatars, 18,394 feed events, 214 resumes with tickets |
| 4106 | 7a43578f | Area logins: four gateways with 2,400 further bots | 229 area redirects. The gateways' measured capacity refused some logins after a fault |
| 4107 | 7a43578f | 1,100 extras | 130,256 avatars that were required in a first tier and 855,873 in a second; none was missing |
| 4109 | 7a43578f | Overload: five nodes and a busy loop on one CPU for 45 s | Inputs waited for up to 22 s |
| 4110 | 05ffcfa1 | Three kills of all nodes, in a backup and in a deployment too; a decommission; two wipes | 60 restored avatars |
| 4112 | 05ffcfa1 | Home splits, two backups and six pairs of faults | 127 splits of regions |
| 4113 | a2037edf | A restore of stopped nodes by a plan, access control, and an outage of 70 s | 59 sessions that were open at the restore; 755 access decisions, and one probe that timed out |
| 4111 | 431ee610 | Ten faults of nodes and gateways | 147 resumes with tickets |
| 4115 | 85b50508 | All trials, with home splits, a backup and four faults | 69 rounds of the trials |

Seed 4105, with 1,300 extras, blocked the audit for 90% of its time, and 66 final logins were not answered before it closed. Seed 4107 repeated it with fewer.

| Finding | Outcome |
| --- | --- |
| A change of the settings without a `version` got 409 when a cue came first | Fixed |
| A gateway that fails silently within 200 ms of a client's login or failover to it is left after 1 s | A known issue. The long timeout is what lets a slow downlink finish its resume |
| A queued login that its client has closed is still admitted for 5 s | A known issue |
| The audit required a chat in a session that the speaker's login had fenced | The audit's error, in seed 4109 |
| A cue's repeated request starts it again after a restart of the whole cluster | Expected: the restart cancels the cue |

### The leads of the first full-size run

| Lead | Result |
| --- | --- |
| Voice from outside the listener's roster | Not seen in any run above, nor in the full-size run of 7a43578f, whose rule allows for a late roster |
| Group chat that was missing at the end | Late, as far as can be shown. That full-size run had 434, all at the final audit, at which 4,221 actions had no result either. The rule also reports a chat as soon as a later one overtakes it, and did not before then. After the overload of seed 4109, the audit found no chat missing |
| P3 violations without a description | The report now counts each kind. Its other 36,086 were late second tiers, late summaries and resets |
| One dropped item that three earlier checks did not find | Probably their own blind spot, since they searched only the venues and the cells in which a client had seen an object. In seed 4103 an avatar dropped an item in the tick in which its whole party teleported away. Nobody saw the object for 37 s, and it was there. The audit now also visits the position of each drop |

Not checked: the latency goal with a CPU for each server, the order of the queue, the queue of teleports, conversions of the rules' state, token keys, pools, browsers, upgrades, and the loss of unsynced writes.

## The release check of 0.4.0

A model that wrote none of the product did this check.

### Promises and their checks

The list was compared again with the project's brief, the contract and the manual. [audit/README.md](../audit/README.md#promises-and-rules) has a rule for each of the brief's five promises, except for a full hotspot.
These promises have no rule in the audit:

| Promise | Checked by |
| --- | --- |
| P2: on disk in three failure domains; a power cut | The simulator's `DurableCopies`, the scripts in `power/` below, and the earlier runs on separate machines |
| P6: a full hotspot refuses whole groups, and only when no server could help | `throng check`, in the simulator's `OVERLOAD` seeds |
| P6: inputs and first tiers go first; every deadline holds 10 s after an overload | `GatewayOverloadTest`, in the simulator |
| P6: clients are told of slower second tiers | `SessionOverloadTest`. The audit's client obeys `Late`, but no rule requires it |
| P7: drift, split-merge-split, 15,000 avatars, merge-back; the split tree levels off | `throng check`, and the [soak](soak.md) |
| The main job's figures, and the 36 nodes of the field | [full-size/](full-size/attempts.md) |
| The queue's order, token keys, pools and area logins, redundancy reports, upgrades, the pages | The product's own tests only |

Two gaps in the audit are closed. `checker.test.ts` falsifies a record on each side of each limit.

| Rule | Before | Now |
| --- | --- | --- |
| A cue's content, its repeated request, and the agreement of clocks | Any failover excused a mismatch, and so did the warm-up | A safety rule, which only an outage excuses. Each clock is read with a round trip of at most 40 ms, the manual's condition |
| A cue arrives before its start; a queue's first position within 5 s | Any failover excused a wait of any length | Only the time within failovers and the audit's own stalls is deducted |
| 2 s (p99) after a zone's loss | It left out a client that was on a failed gateway at any time of its wait | A client counts by its gateway at the loss. One that logs in or returns to a partitioned gateway still has 5 s |

### Group chat under overload is late, not lost

Four overloaded runs reported missed group chats: 1,509 on one machine, and 6, 434 and 1,518 on many. Every one was reported at the final audit, which allows a chat 5 s and then disconnects.
Those records cannot tell a late chat from a lost one, so the overload was made to end before the audit.

Each of three runs at e85291da had 5 nodes, 2 gateways and 400 bots, with 30 chats a minute each, for 130 s. From 20 to 70 s, one kind of process was stopped for 96 ms of every 100, each on one CPU.
The checker's rule was unchanged; counters were added to `GroupChatAudit`.

| Starved | Chats owed and received | Received over 5 s after the speaker's confirmation | The longest such delay | Missed | Explicit gaps | Longest input delay |
| --- | --- | --- | --- | --- | --- | --- |
| Gateways | 141,047 | 46 | 19 s | 0 | 0 | 55 s |
| Nodes | 146,134 | 1,368 | 36 s | 0 | 0 | 52 s |
| Bots | 151,771 | 283 | 49 s | 0 | 0 | 53 s |

A final audit during the overload would have reported those of the third column that were then overdue. All arrived, also across 547 resets, and no safety rule was broken. All three runs are void for deadlines.
So `missed group chat` in a run's last seconds, beside unanswered actions, shows only that clients were behind. At any other time it shows a loss.
Not tested: one gateway that is over 30 s behind while the speakers' gateways are not. The manual allows an explicit gap there.

### The other leads of the first full-size run

| Lead | Evidence from twelve later runs on separate machines, four of them at full size |
| --- | --- |
| Voice from outside the roster | None in 18 million voice samples, nor in the three starved runs above. The rule now allows a roster to be 4 s late |
| P3 violations without a description | In each report, the counts of the described kinds add up to the P3 total |
| The dropped item | Settled above, by seed 4103. None of the twelve has a finding about an item |

### The reproductions of earlier bugs

All 109 scripts ran at e85291da, on real processes. They are kept outside the repository. The machine's load was 36 to 200, two or three clusters shared four CPUs or eight shared sixteen, the servers did not warm up,
and all but the first eleven had only the C1 compiler. **99 exited with 0 at once, and the other ten later.** Except for `group-chat-catch-up`, the others were repeated alone at ebae7ebd, with the default JVM options and warm-up.

| Script | First exit status, and its cause | Repeated |
| --- | --- | --- |
| `gateway/group-chat-catch-up` | 1: a member lacked a group chat. The script's filler had exhausted the speaker's rate limit, and it ignored the result. In 30 more rounds, all 16 chats with `OK` arrived, and none of 14 with `RATE_LIMITED` | 0, adapted |
| `web/viewer-misses-densest-crowd` | 1: T teleported to the world's centre. **Probably a bug:** by reading, a map for which the crowd's leader did not answer in time has no crowd, and replaced the viewer's last one. Changed in 56edd469 | 0, with that change |
| `leads/gateway-receives-nothing` | 1: the median recovery was 513 ms, against 500. It had also failed once at 4826a07c, with 676 ms | 0, with 429 ms |
| `storage/slow-disk-candidate` | 1: a gap of 5.5 s at a load of 175. It was 1.4 s before the fault | 0, with 201 ms |
| `storage/stalled-disk-leader` | 2: no leader of the region was reported during the setup | 0 |
| `storage/large-replica-never-rebuilt` | Not finished in 500 s | 0 |
| `history/straggler-teleport-refused` | 2: no round had two owners, a known weakness of its setup | 0 |
| `rules/failed-run-is-quotable` | 2: inconclusive, since the run also missed the latency goal | 0 |
| `rules/check-uses-first-round-trip` | 2: the bots were ready 16 s after their start time | 0 |
| `partition/ground-objects-stall-transfer` | 2: creating its objects took 136 s, and the region moved without a merge. Two earlier attempts were stopped unfinished | 2: the merge came before the setup had ended. Then 0 at 085f9a86, on nine CPUs |

Each adaptation was compared with its original. None weakens an assertion about a promise.

| Adaptation | Scripts | Judgement |
| --- | --- | --- |
| `warm-up-seconds=0` for `skip-warm-up` | Those of `deployment/`, `backup/`, `leads/` and `operations/` | The option was renamed |
| `Hello` has version 4 | The raw clients of `input/` and `leads/` | The protocol changed |
| `plan-restore`, and `restore --plan` | Every script that restores | The procedure changed. `restore-accepts-damaged-name` now also requires that the intact archive restores, so a refusal for another reason cannot pass |
| A nearby chat and a group chat may arrive in either order | `gateway/relogin-loses-chat` | P3 orders chat per audience. Each is still required exactly once |
| The group chat is repeated until its result is `OK` | `gateway/group-chat-catch-up` | A fault of the script; its assertions are unchanged |

The last adaptation is this check's own, and nobody else has reviewed it.

### The final check, at 085f9a86

```sh
audit/check-release.sh OUTPUT_DIRECTORY DISTRIBUTION_DIRECTORY 4401
```

It ran once, on the final product code, and took 534 s on 16 CPUs of a virtual machine with 1.3% steal. Each run had TLS, 120 avatars, half of the sessions on UDP, the audit's rules, the feed and all eight trials.
**Both runs passed every rule, with no missed deadline.**

| | Seed 4401 | Seed 4402 |
| --- | --- | --- |
| Servers | 6 nodes and 3 dedicated gateways in 3 zones | 7 nodes with embedded gateways |
| Faults | A zone killed; a paused node and a killed gateway; a zone cut off; a wipe and a one-way partition; a gateway's link cut for 25 s; a slow gateway | A kill and a wipe; a pause and a partition; a deployment with a slow network; a rollback; all nodes killed |
| p99; worst window | 74; 90 ms | 73; 84 ms |
| Longest input delay of an avatar that no fault hit | 158 ms | 168 ms |
| Worst recovery p99; longest recovery | 439; 440 ms | 465; 466 ms |
| Voice p99 | 72 ms | 78 ms |
| Updates compared; inputs recomputed | 27.8 million; 380,029 | 21.8 million; 324,397 |
| Items; group chat deliveries; feed events | 1,322; 17,726; 13,085 | 1,190; 17,727; 9,962 |
| Handoffs; resumes with tickets; answers in trials | 2,753; 209; 3,348 | 2,216; 130; 2,142 |

A third run, seed 4403, killed one of 6 nodes during an online backup, and then restored that backup. It had 7 CPUs, while other work ran on the machine. The 120 restored avatars and their feed were consistent, and it broke no safety rule.
**It missed the latency goal**, with 117 ms in the 10 s from 21 s, which hold the backup and the kill. That was not diagnosed.

The rehearsal at 7cbb820d ran both at once, on 8 CPUs each, with seeds 4301 and 4302. It broke no safety rule, but **both runs missed deadlines**. Its second run was stopped before it had read the feed of a restored backup.

| Miss in the rehearsal | What is known |
| --- | --- |
| Worst windows of 165 and 150 ms, and one tick overrun in each | All came within 10 s of the first kill, while the killed servers' JVMs started on the same CPUs |
| 0.18% of observations were marked stale, against 0.1% | Not diagnosed |
| Six second-tier updates were 760 ms late | The one that was traced skipped an update while its avatar teleported out of range and back, within 400 ms |

This load is small. The check says nothing about deadlines under a full crowd, and a local kill keeps unsynced writes.
